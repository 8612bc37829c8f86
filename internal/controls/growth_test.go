package controls

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAGrowingBatchRepeatsAndSkipsNoMicrobatch(t *testing.T) {
	run := &pb.Settings{Pipeline: &pb.Pipeline{Microbatches: 9, Growth: []*pb.Pipeline_Phase{{LastStep: 2, Microbatches: 1}, {LastStep: 5, Microbatches: 4}}}}
	counts := []uint32{1, 1, 4, 4, 4, 9, 9, 9}
	for setAt := uint64(1); setAt <= 9; setAt++ { // the step from which the organiser has set 3
		plan, before := &pb.Plan{FirstStep: 1}, uint64(0)
		for i, count := range counts {
			step := uint64(i + 1)
			if step >= setAt {
				next := &pb.Plan{FirstStep: step, Controls: &pb.Controls{Microbatches: 3}}
				next.Surplus = Surplus(run, plan, next)
				plan, count = next, 3
			}
			own := PipelineAt(run, func(uint64) *pb.Plan { return plan }, nil, step)
			if own.Microbatches != count || MicrobatchesBefore(own, step) != before || MicrobatchesBefore(own, step+1) != before+uint64(count) {
				t.Errorf("with a change at step %d, step %d has %v, and not %d after %d", setAt, step, own, count, before)
			}
			before += uint64(count)
		}
	}
	if CheckGrowth(run.Pipeline) != nil {
		t.Error("a sound growth is refused")
	}
	for _, phase := range []*pb.Pipeline_Phase{{LastStep: 2, Microbatches: 4}, {LastStep: 5, Microbatches: 1}, {LastStep: 5, Microbatches: 9}} {
		if run.Pipeline.Growth[1] = phase; CheckGrowth(run.Pipeline) == nil {
			t.Errorf("%v is taken", run.Pipeline.Growth)
		}
	}
}
