package pipeline_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAPeerThatClaimsGreatSpeedSwallowsNothing(t *testing.T) {
	testkit.KnownBug(t, "a-liar-can-bias-or-stop-a-stage", "microbatches are swallowed")
	s := uneven(t)
	liar := s.stages[0][3]
	liar.computeS = 1e8
	liar.lie = func(s *pb.Shift) { s.Load = &pb.Load{Open: true, Rate: 1e4, ServiceS: 1e-4, Down: 1e9} }
	if s.run(); slices.Min(s.finished()) < microbatches {
		t.Errorf("microbatches are swallowed: the stages finish %v", s.finished())
	}
}
