package chronicle

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAStepIsGivenUpIfTheModelOwesItNothing(t *testing.T) {
	for _, history := range [][]*pb.Rollback{
		{{ToStep: 3, AtStep: 7}, {ToStep: 9, AtStep: 12}},
		{{ToStep: 5, AtStep: 7}, {ToStep: 2, AtStep: 12}},
		{{ToStep: 2, AtStep: 7}, {ToStep: 5, AtStep: 12}}, // the second takes back some of what the first gave up
		{{ToStep: 2, AtStep: 7}, {ToStep: 7, AtStep: 12}, {ToStep: 0, AtStep: 13}},
	} {
		applied := [][]uint64{nil} // by step: those that its model has had
		for step := uint64(1); step <= 15; step++ {
			applied = append(applied, append(slices.Clone(applied[step-1]), step))
			for _, back := range history {
				if back.AtStep == step {
					applied[step] = applied[back.ToStep]
				}
			}
		}
		for step := uint64(1); step <= 15; step++ {
			isAbort := slices.ContainsFunc(history, func(back *pb.Rollback) bool { return back.AtStep == step })
			if !isAbort && IsGivenUp(history, step) == slices.Contains(applied[15], step) {
				t.Errorf("after %v, step %d is given up: %v", history, step, IsGivenUp(history, step))
			}
		}
	}
}

func TestTheWeightOfStepsThatWerePrunedEarlierComesFromTheAccount(t *testing.T) {
	account := &pb.Account{LastStep: 9, Lines: []*pb.Account_Line{{Weight: 60}, {Weight: 30}}}
	var left []*pb.Receipt
	for step := range uint64(3) {
		left = append(left, &pb.Receipt{Step: 8 + step, Members: []*pb.Receipt_Member{{Weight: 10}}})
	}
	if weight := WeightBefore(account, left); weight != 70 {
		t.Errorf("seven steps of 10 weigh %v", weight)
	}
}

func TestAMillionStepsTake40MB(t *testing.T) {
	figures := &pb.Figures{Step: 1e6, AtMs: 2e12, Loss: new(float32(2)), Weight: 4e6, LearningRate: new(float32(1e-4)), Norm: 1, Workers: 640}
	if size := proto.Size(&pb.Chronicle{Steps: []*pb.Figures{figures}}); size > 40 {
		t.Errorf("a step takes %d bytes", size)
	}
}
