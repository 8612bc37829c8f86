package conductor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/probation"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/barrier"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// newSplitScript has the keys 1 and 2 in the first stage, and 3 to 5 in the second, which so counts one more. All are amid their microbatches.
func newSplitScript(t *testing.T) *script {
	s := newScript(t, slices.Repeat([]float32{fastLink}, 5)...)
	s.config.Settings.Stages, s.config.Settings.Pipeline = 2, &pb.Pipeline{Microbatches: 10}
	s.config.Plans[0].Stages = []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: []uint64{1, 2}}}}, {Groups: []*pb.Plan_Group{{Peers: []uint64{3, 4, 5}}}}}
	s.takeOver()
	for _, p := range s.peers {
		p.idle, p.shift = true, &pb.Shift{Plan: 1, Step: 1, Asked: true, Load: &pb.Load{Taken: 1, Held: 1, Open: true, Rate: 1, ServiceS: 1, Down: 1}}
	}
	s.play(time.Second, waiting)
	return s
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

func TestAStepAbortsIfItsStagesCountDifferentMicrobatchesThoughNobodyHasDied(t *testing.T) {
	pause := func(s *script, seat int) {
		s.peers[seat].dead = true
		s.play(5*time.Second, waiting)
		s.peers[seat].dead = false
		s.play(time.Second, waiting)
	}
	for name, c := range map[string]struct {
		strike    func(*script)
		sentenced []uint64 // or else it commits
	}{
		"a cut path":                     {func(s *script) { s.peers[0].shift.LostAt = 3 }, []uint64{1, 3}},
		"a cut path and a new leader":    {func(s *script) { s.peers[0].shift.LostAt = 3; s.takeOver() }, []uint64{1, 3}},
		"a paused receiver":              {func(s *script) { pause(s, 2); s.peers[0].shift.LostAt = 3 }, []uint64{3}},
		"a paused sender":                {func(s *script) { pause(s, 0); s.peers[0].shift.LostAt, s.peers[0].shift.Lost = 3, 1 }, []uint64{1}},
		"an interrupted trainer":         {func(s *script) { s.peers[1].shift.LostAt = 2 }, []uint64{2}},
		"a gradient that is thrown away": {func(s *script) { s.peers[1].shift.Settled, s.peers[1].weightless = 1, true }, []uint64{2}},
		"a loss that no stage counts":    {func(s *script) { s.peers[0].shift.LostAt, s.peers[4].weightless = 3, true }, nil},
		"weights that differ anyway":     {func(*script) {}, nil},
		"a restart":                      {func(s *script) { s.peers[0].shift.LostAt, s.peers[2].restarts = 3, 1 }, nil},
		"an interrupted trainer, with overlap": {func(s *script) {
			s.peers[1].shift.LostAt, s.settings.Pipeline.Overlap = 2, true
		}, nil},
		"a refusal that leaves a peer nothing": {func(s *script) {
			s.peers[1].shift.Settled, s.peers[1].weightless, s.peers[2].shift.Refused = 1, true, true
		}, nil},
		"a death besides": {func(s *script) {
			s.peers[0].shift.LostAt, s.peers[1].dead = 3, true
		}, nil},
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

func TestAKeyThatAlwaysClaimsALossAbortsFewSteps(t *testing.T) {
	for _, othersProbation := range []int{0, probation.Steps} {
		s, aborts := newSplitScript(t), 0
		s.volunteers[2].conduct.Left = othersProbation
		for step := uint64(1); step <= 18; step++ {
			for _, p := range s.peers {
				p.idle, p.shift.Step = true, step
			}
			s.peers[0].shift.LostAt, s.outcome = 3+step%3, nil
			s.play(time.Second, waiting)
			receipts := s.finishStep()
			if s.Stored(s.now, receipts...); receipts[0].Aborted != "" {
				aborts++
			}
		}
		if aborts > 4 {
			t.Errorf("%d of 18 steps abort, beside a peer with %d steps of probation", aborts, othersProbation)
		}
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
		s.peers[4].dead = true
		if r := s.finishStep()[1]; strings.Contains(r.Aborted, "nobody could check") != othersShow || (r.Aborted != "") != othersShow {
			t.Errorf("the others send sketches: %v, and the step ends with %q", othersShow, r.Aborted)
		}
	}
}

func TestAPausedPeerCostsAPipelineWithoutRepeatsNoStep(t *testing.T) {
	testkit.KnownBug(t, "a-pause-aborts-a-pipelines-step", "the step is aborted")
	s := newSplitScript(t)
	s.peers[2].dead = true
	s.play(5*time.Second, waiting)
	s.peers[2].dead, s.peers[0].shift.LostAt = false, 3
	s.play(time.Second, waiting)
	if r := s.finishStep()[0]; r.Aborted != "" {
		t.Error("the step is aborted:", r.Aborted)
	}
}
