package view_test

import (
	"math"
	"testing"

	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestTheLossIsTheWeightedMeanOfThoseThatAreNumbers(t *testing.T) {
	receipt := &pb.Receipt{Members: []*pb.Receipt_Member{{Weight: 1}}}
	for loss, weight := range map[float64]float64{1: 3, 5: 1, 100: 0, math.NaN(): 1, math.Inf(-1): 1} {
		receipt.Members = append(receipt.Members, &pb.Receipt_Member{Weight: weight, Loss: new(float32(loss))})
	}
	if got := *view.Receipt(receipt).Loss; got != 2 {
		t.Errorf("got %v, want 2", got)
	}
}
