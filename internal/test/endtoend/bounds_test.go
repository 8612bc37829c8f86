package endtoend_test

import (
	"math"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/vector"
)

// All hand in the same vector, so that the average is at the bound too. The disk limit is the least that is allowed.
func TestClippedGradientsPassWithinTheLeastDisk(t *testing.T) {
	t.Parallel()
	for name, targetMs := range map[string]uint32{"no target": 0, "a target": 1000, "the coarsest bits": 1} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 2, func(s *pb.Settings) { s.TargetMs, s.Bounds = targetMs, &pb.Bounds{Norm: 1, Weight: 1} })
			vectors := int64(12)
			if targetMs == 0 {
				vectors = 8
			}
			s.add(4, func(c *peer.Config) { c.DiskBytes = vectors * values * vector.ValueBytes })
			s.settle()
			for step := uint64(1); step <= 10; step++ {
				clipped, squares := gradient(), 0.0
				for _, value := range clipped {
					squares += float64(value * value)
				}
				for i := range clipped {
					clipped[i] /= float32(math.Sqrt(squares))
				}
				var handIns []*handIn
				for _, v := range s.volunteers {
					handIns = append(handIns, s.handIn(v, step, clipped, 1))
				}
				s.wantCommit(handIns)
			}
		})
	}
}
