package series

import (
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestTheTableHasWhatTheModelHasHad(t *testing.T) {
	all := &pb.Chronicle{
		WeightBefore: 4e12, Rollbacks: []*pb.Rollback{{ToStep: 11, AtStep: 13}},
		Steps: []*pb.Figures{
			{Step: 10, Weight: 5, Workers: 1},
			{Step: 11, AtMs: 1500, Loss: new(float32(2.1)), Weight: 5, LearningRate: new(float32(3e-5)), Norm: 0.5, Workers: 2},
			{Step: 12, Loss: new(float32(99)), Weight: 5},
			{Step: 14, Loss: new(float32(0)), Weight: 7, LearningRate: new(float32(0)), Workers: 2, Microbatches: 1, PassedOver: 20_000_001},
		},
		HeldOut: []*pb.Exports_Loss{{Step: 4, Loss: 4}, {Step: 11, Loss: 3}, {Step: 12, Loss: 99}, {Step: 15, Loss: 1}},
	}
	const want = `step,time,loss,held_out_loss,tokens,total_tokens,learning_rate,gradient_norm,workers,passed_over
4,,,4,,,,,,
10,,,,5,4000000000005,,,1,
11,1970-01-01T00:00:01.500Z,2.1,3,5,4000000000010,3e-05,0.5,2,
14,,0,,7,4000000000017,0,,2,20000001
15,,,1,,,,,,
`
	var got strings.Builder
	if err := CSV(&got, all, "tokens"); err != nil || got.String() != want {
		t.Errorf("%v\n%s", err, &got)
	}
}
