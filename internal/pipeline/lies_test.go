package pipeline_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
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
	testkit.KnownBug(t, "liar-swallows-microbatches", "the others finished")
	s := uneven(t)
	liar := s.stages[0][3]
	liar.computeS = 1e8
	liar.lie = func(s *pb.Shift) { s.Load = &pb.Load{Open: true, Rate: 1e4, ServiceS: 1e-4, Down: 1e9} }
	if s.run(); slices.Min(s.finished()) < microbatches/2 {
		t.Errorf("the others finished %v", s.finished())
	}
}
