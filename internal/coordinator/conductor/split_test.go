package conductor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/probation"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/pipeline/barrier"
	"github.com/commonweal/swarmweave/internal/vector"
)

// newSplitScript has the keys 1 and 2 in the first stage, and 3 to 5 in the second. All are amid their microbatches.
func newSplitScript(t *testing.T) *script {
	s := newScript(t, slices.Repeat([]float32{fastLink}, 5)...)
	s.config.Settings.Stages, s.config.Settings.Pipeline = 2, &pb.Pipeline{Microbatches: 10}
	s.config.Plans[0].Stages = []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: []uint64{1, 2}}}}, {Groups: []*pb.Plan_Group{{Peers: []uint64{3, 4, 5}}}}}
	s.takeOver()
	for _, p := range s.peers {
		p.idle, p.shift = true, &pb.Shift{Plan: 1, Step: 1, Asked: true, Load: &pb.Load{Taken: 1, Held: 1, Open: true, Rate: 1, ServiceS: 1, Down: 1}}
	}
	s.shareOut([]int{0, 1, 2, 3, 4}, []int{5, 6, 7, 8, 9}, []int{0, 3, 6, 9}, []int{1, 4, 7}, []int{2, 5, 8})
	s.play(time.Second, waiting)
	return s
}

func (s *script) shareOut(shares ...[]int) {
	for seat, numbers := range shares {
		s.peers[seat].sums(numbers...)
	}
}

// sums has the peer name some microbatches, and weigh each as 1.
func (p *scriptedPeer) sums(numbers ...int) {
	var set vector.Set
	for _, number := range numbers {
		set.Add(number)
	}
	p.shift.Sum = &pb.Sum{Backward: pipeline.Gaps(set), HasWeight: len(numbers) > 0}
	p.extraWeight, p.weightless = float64(len(numbers)-1), len(numbers) == 0
}

// finishStep has all hand in, and returns the receipts that pass the barrier.
func (s *script) finishStep() (receipts []*pb.Receipt) {
	b := barrier.New(s.config.Settings, make([]*pb.Receipt, 2))
	s.drained = func(out Output) {
		b.Withdraw(out.Withdrawn...)
		for _, verdict := range out.Receipts {
			receipts = b.Pass(verdict)
		}
	}
	for _, p := range s.peers {
		p.idle, p.handedInAt = false, time.Time{}
	}
	for end := s.now.Add(3 * scriptedHardEnd); receipts == nil && s.now.Before(end); {
		s.outcome = nil
		s.play(paceEvery, func(seat int) *pb.Progress {
			progress := s.holding(seat)
			progress.Tag = s.stages[min(seat/2, 1)].round.Tag()
			return progress
		})
	}
	if receipts == nil {
		s.Fatal("the step does not end")
	}
	return receipts
}

func TestAStepAbortsIfItsStagesCountDifferentMicrobatches(t *testing.T) {
	pause := func(s *script, seat int) {
		s.peers[seat].dead = true
		s.play(5*time.Second, waiting)
		s.peers[seat].dead = false
		s.play(time.Second, waiting)
	}
	cut := func(s *script) {
		s.peers[0].sums(1, 2, 3, 4)
		s.peers[0].shift.LostAt = 3
	}
	for name, c := range map[string]struct {
		strike    func(*script)
		sentenced []uint64 // or else it commits
	}{
		"no fault":                        {func(*script) {}, nil},
		"a cut path":                      {cut, []uint64{1, 3}},
		"a cut path and a new leader":     {func(s *script) { cut(s); s.takeOver() }, []uint64{1, 3}},
		"as many, but others":             {func(s *script) { cut(s); s.peers[4].sums(2, 5) }, []uint64{1, 3}},
		"a paused receiver":               {func(s *script) { pause(s, 2); cut(s) }, []uint64{3}},
		"a paused sender":                 {func(s *script) { pause(s, 0); cut(s); s.peers[0].shift.Lost = 1 }, []uint64{1}},
		"an interrupted trainer":          {func(s *script) { s.peers[1].sums(9); s.peers[1].shift.LostAt = 2 }, []uint64{2}},
		"a gradient that is thrown away":  {func(s *script) { s.peers[1].weightless = true }, []uint64{2}},
		"a loss that no stage counts":     {func(s *script) { cut(s); s.peers[2].sums(3, 6, 9) }, nil},
		"half the batch":                  {func(s *script) { s.shareOut([]int{0, 1, 2, 3, 4}, nil, []int{0, 3}, []int{1, 4}, []int{2}) }, nil},
		"less than half":                  {func(s *script) { cut(s); s.shareOut([]int{1, 2, 3, 4}, nil, []int{3}, []int{1, 4}, []int{2}) }, []uint64{1, 3}},
		"a restart":                       {func(s *script) { s.peers[2].sums(9); s.peers[2].restarts = 1 }, []uint64{3}},
		"a death":                         {func(s *script) { s.peers[4].dead = true }, []uint64{5}},
		"one counted twice in each stage": {func(s *script) { s.peers[1].sums(4, 5, 6, 7, 8, 9); s.peers[4].sums(2, 4, 5, 8) }, []uint64{1, 2}},
		"one left out without a word":     {func(s *script) { s.peers[1].extraWeight-- }, []uint64{2}},
		"a peer that has only held-out ones": {func(s *script) {
			s.peers[4].weightless, s.peers[4].shift.Sum.HasWeight = true, false
			s.peers[0].extraWeight, s.peers[1].extraWeight = 3, 2
		}, nil},
		"a ring whose losses are others": {func(s *script) {
			cut(s)
			s.peers[2].sums(3, 6, 9)
			s.settings.Pipeline.Ring, s.peers[0].shift.Sum.Losses = true, make([]uint32, 9)
		}, []uint64{1, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplitScript(t)
			c.strike(s)
			receipts := s.finishStep()
			var sentenced []uint64
			for _, r := range receipts {
				if (r.Aborted != "") != (c.sentenced != nil) {
					t.Errorf("stage %d ends with %q", r.Stage, r.Aborted)
				}
				for _, conduct := range r.Conducts {
					sentenced = append(sentenced, conduct.Id)
				}
			}
			if !slices.Equal(sentenced, c.sentenced) {
				t.Errorf("%v are put on probation", sentenced)
			}
		})
	}
}

func TestAKeyThatAlwaysSpoilsTheBatchAbortsFewSteps(t *testing.T) {
	for name, lie := range map[string]func(*scriptedPeer){
		"it blames a neighbour":  func(p *scriptedPeer) { p.sums(1); p.shift.LostAt = 3 },
		"it owns up":             func(p *scriptedPeer) { p.sums(1); p.shift.LostAt = 1 },
		"it names none":          func(p *scriptedPeer) { p.shift.Sum = nil },
		"it inflates its weight": func(p *scriptedPeer) { p.extraWeight = 99 },
	} {
		for _, othersProbation := range []int{0, probation.Steps} {
			s, aborts := newSplitScript(t), 0
			s.volunteers[2].conduct.Left = othersProbation
			for step := uint64(1); step <= 18; step++ {
				s.beginHonestly(step)
				liar := s.peers[0]
				lie(liar)
				receipts := s.finishStep()
				liar.shift.LostAt = 0 // it takes its word back after the verdict
				s.Hear(s.now, Arrival{ID: 1, Report: liar.report(s.now, s.holding(0))})
				if s.Stored(s.now, receipts...); receipts[0].Aborted != "" {
					aborts++
				}
			}
			if aborts == 0 || aborts > 4 {
				t.Errorf("%s: %d of 18 steps abort, beside a peer with %d steps of probation", name, aborts, othersProbation)
			}
		}
	}
}

// beginHonestly gives all of a step's microbatches to each stage's first peer that is not on probation. The first key claims them anyway.
func (s *script) beginHonestly(step uint64) {
	for _, p := range s.peers {
		p.sums()
		p.idle, p.shift.Step, s.outcome = true, step, nil
	}
	s.play(time.Second, waiting)
	var workers []uint64
	for _, stage := range s.stages {
		workers = append(workers, those(stage.seats, func(seat *seat) bool { return !seat.wasExcused() })[0].id)
	}
	for _, id := range append(workers, 1) {
		s.peers[id-1].sums(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	}
	s.peers[4].shift.Sightings = []*pb.Sighting{{Id: workers[0], Microbatches: 10}}
	s.peers[1].shift.Sightings = []*pb.Sighting{{Id: workers[1], Microbatches: 10, Backward: true}}
}

func TestADeadMembersMicrobatchesReachTheNextLeader(t *testing.T) {
	s := newSplitScript(t)
	for _, p := range s.peers {
		p.idle = false
	}
	s.stage.dealer().Close(0)
	s.play(2*time.Second, func(seat int) *pb.Progress {
		progress := s.holding(seat)
		progress.Tag, progress.OnDisk = s.stages[min(seat/2, 1)].round.Tag(), false
		return progress
	})
	s.peers[4].dead = true
	s.takeOver()
	s.play(2*time.Second, waiting)
	if sum := s.stages[1].seatOf[5].stint().SumOf(7); !slices.Equal(sum.GetBackward(), s.peers[4].shift.Sum.Backward) {
		t.Errorf("the new leader has the sum %v, from the record %v", sum, s.config.Record)
	}
}

func TestAStepAbortsIfAReplicaDiesWithMicrobatchesAndHasShownNoSketch(t *testing.T) {
	for _, othersShow := range []bool{false, true} {
		s := newSplitScript(t)
		for _, p := range s.peers {
			if othersShow {
				p.sketch = sketchOf(1)
			}
		}
		s.peers[3].sums(1, 2, 4, 5, 7, 8)
		s.peers[4].dead = true
		if r := s.finishStep()[1]; strings.Contains(r.Aborted, "nobody could check") != othersShow || (r.Aborted != "") != othersShow {
			t.Errorf("the others send sketches: %v, and the step ends with %q", othersShow, r.Aborted)
		}
	}
}
