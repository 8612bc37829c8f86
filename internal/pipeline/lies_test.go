package pipeline_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestNoPeersWordEndsTheOthersMicrobatches(t *testing.T) {
	for name, lie := range map[string]func(*pb.Shift){
		"that the step is closed": func(s *pb.Shift) { s.Closed = true },
		"that it has taken all":   func(s *pb.Shift) { s.Load.Taken = microbatches },
		"that it has settled all": func(s *pb.Shift) { s.Settled = microbatches },
		"that it holds very many": func(s *pb.Shift) { s.Load.Held = 1 << 30 },
	} {
		for stage := range 3 {
			for _, count := range []uint32{6, microbatches} { // so few are all dealt at once
				t.Run(fmt.Sprint(name, " in stage ", stage, " of ", count), func(t *testing.T) {
					s := even(t, &pb.Pipeline{Microbatches: count, ActivationBytes: 1000}, 3, peer{up: 1e7, down: 1e7, computeS: 0.3})
					s.stages[stage][2].lie = lie
					if tookS := s.run(); slices.Min(s.finished()) != int(count) || tookS > 45 {
						t.Errorf("the stages finished %v in %.0f s", s.finished(), tookS)
					}
				})
			}
		}
	}
}

func TestACountThatGrowsForEverDoesNotHoldAnInheritedStep(t *testing.T) {
	s := even(t, &pb.Pipeline{Microbatches: 4, ActivationBytes: 1000}, 1, peer{up: 1e7, down: 1e7, computeS: 0.1})
	s.replaceDealer(7)
	taken := uint32(0)
	s.stages[0][0].lie = func(shift *pb.Shift) {
		taken++
		shift.RecentComputeS, shift.Load.Taken, shift.Load.Held, shift.Closed = 1e6, taken, 1, false
	}
	s.run()
}

func TestAPeerThatClaimsGreatSpeedCannotSwallowTheStep(t *testing.T) {
	s := uneven(t)
	liar := s.stages[0][3]
	liar.computeS = 1e8
	liar.lie = func(s *pb.Shift) { s.Load = &pb.Load{Open: true, Rate: 1e4, ServiceS: 1e-4, Down: 1e9} }
	if s.run(); slices.Min(s.finished()) < microbatches/2 {
		t.Errorf("the others finished %v", s.finished())
	}
}

func TestNoStageLetsALiarSwallowTheStep(t *testing.T) {
	quick := func() *pb.Load { return &pb.Load{Open: true, Rate: 1e4, ServiceS: 1e-4, Down: 1e9} }
	for name, c := range map[string]struct {
		shift func(*pb.Shift)
		note  func(*pb.Note)
	}{
		"keeps them":             {},
		"says that all are done": {shift: func(s *pb.Shift) { s.Load.Taken = microbatches }},
		"says that it has them":  {shift: func(s *pb.Shift) { s.Load.Taken, s.Load.Held = microbatches, microbatches }},
		"says that all are lost": {note: func(n *pb.Note) { n.Lost, n.Arrived = n.Arrived, nil }},
		"hands them back":        {note: func(n *pb.Note) { n.Returned, n.Arrived = n.Arrived, nil }},
	} {
		for stage := range 3 {
			s := uneven(t)
			liar := s.stages[stage][3]
			liar.computeS = 1e8
			liar.lie = func(s *pb.Shift) {
				if s.Load, s.Senders = quick(), nil; c.shift != nil {
					c.shift(s)
				}
			}
			liar.garble = func(payload []byte) []byte {
				note := &pb.Note{}
				testkit.Check(t, proto.Unmarshal(payload, note))
				note.Arrived, note.Returned = append(note.Arrived, note.Returned...), nil
				if note.Load = quick(); c.note != nil {
					c.note(note)
				}
				payload, _ = proto.Marshal(note)
				return payload
			}
			if tookS := s.run(); slices.Min(s.finished()) < microbatches/2 {
				t.Errorf("if a peer of stage %d %s, the others finish %v in %.0f s", stage, name, s.finished(), tookS)
			}
		}
	}
}

func TestAPeerThatClaimsToBeQuickAndFullKeepsNoOtherIdle(t *testing.T) {
	s := even(t, &pb.Pipeline{Microbatches: 24, ActivationBytes: 1000}, 3, peer{up: 1e7, down: 1e7, computeS: 9})
	s.stages[0][2].lie = func(s *pb.Shift) { s.Load = &pb.Load{Open: true, Rate: 100, ServiceS: 0.01, Down: 1e9, Queued: 202} }
	if s.run(); slices.Min(s.finished()) != 24 {
		t.Errorf("the others finished %v", s.finished())
	}
}

func TestALiarThatAsksFirstDoesNotTakeTheWholeStep(t *testing.T) {
	for _, held := range []uint32{0, microbatches} {
		s := uneven(t)
		for _, p := range s.stages[0][:3] {
			p.trainerAt = s.now.Add(3 * time.Second)
		}
		liar := s.stages[0][3]
		liar.computeS = 1e8
		liar.lie = func(s *pb.Shift) {
			s.Load = &pb.Load{Open: true, Rate: 1e4, ServiceS: 1e-4, Down: 1e9, Taken: microbatches, Held: held}
		}
		if tookS := s.run(); slices.Min(s.finished()) < microbatches/2 {
			t.Errorf("if it says that it holds %d, the others finish %v in %.0f s", held, s.finished(), tookS)
		}
	}
}

func TestAWitnessThatDeniesWhatItGotStopsNothing(t *testing.T) {
	s := uneven(t)
	s.stages[1][0].lie = func(s *pb.Shift) { s.Senders = nil }
	s.wantAll(45)
}

// The quick peer of the first stage seems to owe what the witness has had, and the other is fifty times as slow.
func TestAWitnessThatDiesOrDeniesDoesNotLeaveTheStepToASlowPeer(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*peer)
		least int
		mostS float64
	}{
		"dies":   {func(p *peer) { p.dead = true }, 160, 30},
		"denies": {func(p *peer) { p.lie = func(s *pb.Shift) { s.Senders = nil } }, microbatches, 70},
	} {
		taking := func(computeS float64) *peer { return &peer{up: 1e7, down: 1e7, computeS: computeS} }
		s := newSwarm(t, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 1000}, [][]*peer{{taking(0.1), taking(5)}, {taking(0.01), taking(0.05)}})
		s.repeats = true
		s.after(3*time.Second, func() { c.fault(s.stages[1][0]) })
		if tookS := s.run(); slices.Min(s.finished()) < c.least || tookS > c.mostS {
			t.Errorf("if it %s, the stages finish %v in %.0f s", name, s.finished(), tookS)
		}
	}
}

// The liar draws microbatches by its notes, tells the dealer that it is very slow, and now and then that it has settled one.
func TestALiarThatDripsHoldsAStepForTenDeadlinesInAll(t *testing.T) {
	s := uneven(t)
	liar, began := s.stages[1][3], s.now
	liar.computeS = 1e8
	liar.lie = func(shift *pb.Shift) {
		drips := uint32(s.now.Sub(began) / (4 * deadline))
		shift.RecentComputeS, shift.Settled, shift.Load.Held = 1e6, drips, 100
	}
	liar.garble = func(payload []byte) []byte {
		note := &pb.Note{}
		testkit.Check(t, proto.Unmarshal(payload, note))
		note.Arrived, note.Returned, note.Load = append(note.Arrived, note.Returned...), nil, &pb.Load{Open: true, Rate: 1e4, ServiceS: 1e-4, Down: 1e9}
		payload, _ = proto.Marshal(note)
		return payload
	}
	if tookS := s.run(); tookS > 20*deadline.Seconds() {
		t.Errorf("the step took %.0f s", tookS)
	}
}

// No other peer has been timed yet, as in a run's first step, and the trainers of the last stage never come.
func TestOnePeersWordForItsSpeedIsNotTakenForThatOfTheUntimed(t *testing.T) {
	s := even(t, &pb.Pipeline{Microbatches: 24, ActivationBytes: 1000}, 3, peer{up: 1e7, down: 1e7, computeS: 0.3})
	for _, p := range slices.Concat(s.stages...) {
		p.station = station.New(p.id, p.life)
		if p.stage > 0 {
			p.trainerAt = s.now.Add(time.Hour)
		}
	}
	s.stages[0][0].lie = func(shift *pb.Shift) { shift.ComputeS = 1e9 }
	if tookS := s.run(); tookS > 4*deadline.Seconds() {
		t.Errorf("the step took %.0f s", tookS)
	}
}

func TestAShunnedNeighbourIsTheLastResort(t *testing.T) {
	for _, isAlone := range []bool{false, true} {
		one := peer{up: 1e7, down: 1e7, computeS: 0.1}
		s := newSwarm(t, &pb.Pipeline{Microbatches: 6, ActivationBytes: 1000, EqualMicrobatches: true}, [][]*peer{{new(one)}, {new(one), new(one)}})
		shunned := s.stages[1][0]
		s.shunned, s.stages[1][1].excused = []uint64{shunned.id}, isAlone
		if s.run(); slices.Min(s.finished()) != 6 || (shunned.finished > 0) != isAlone {
			t.Errorf("alone %v: it has finished %d of %v", isAlone, shunned.finished, s.finished())
		}
	}
}
