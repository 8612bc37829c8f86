// Package chronicle boils each step's receipts down to a few figures, which the ledger keeps for the whole run. It is pure.
//
// A step's figures never change once all its receipts are there. A rewind deletes none: readers leave out the steps that it has given up.
package chronicle

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/ledger/holes"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Extend adds the steps of the first stage's receipts that the chronicle has not had. In a pipeline, the other
// stages' receipts follow in their order, and may lack some. Such a step stays in a hole, and is added again.
func Extend(c *pb.Chronicle, first []*pb.Receipt, others ...[]*pb.Receipt) {
	byStep := map[uint64][]*pb.Receipt{}
	for _, receipt := range slices.Concat(others...) {
		byStep[receipt.Step] = append(byStep[receipt.Step], receipt)
	}
	for _, receipt := range first {
		rest, isNew := holes.After(c.Holes, c.LastStep, receipt)
		if !isNew {
			continue
		}
		if receipt.Aborted == "" && len(byStep[receipt.Step]) < len(others) {
			rest = holes.Despite(c.Holes, c.LastStep, receipt)
		}
		isLast, passedOver := receipt.Step > c.LastStep, receipt.Intake.GetSkipped()+receipt.Intake.GetLost()
		if c.Holes = rest; isLast {
			c.LastStep, c.Rollbacks, c.PassedOver = receipt.Step, receipt.Rollbacks, passedOver
		}
		if receipt.Aborted != "" {
			continue
		}
		figures, course := figuresOf(append([]*pb.Receipt{receipt}, byStep[receipt.Step]...))
		if receipt.Intake != nil {
			figures.Microbatches, figures.Lost, figures.PassedOver = receipt.Microbatches, receipt.LostMicrobatches, passedOver
		}
		if c.Steps = append(c.Steps, figures); isLast {
			c.WeightLeft = course.WeightLeft
		}
	}
}

// figuresOf takes the course from the first stage that has one.
func figuresOf(stages []*pb.Receipt) (*pb.Figures, *pb.Course) {
	first, course := stages[0], &pb.Course{}
	figures := &pb.Figures{Step: first.Step, AtMs: first.AtMs, Weight: first.Totals().Weight, Norm: cmp.Or(float32(first.Norm), first.ResultNorm)}
	for _, receipt := range slices.Backward(stages) {
		if loss := receipt.Totals().Loss; loss != nil {
			figures.Loss = new(float32(*loss))
		}
		course = cmp.Or(receipt.Course, course)
		for _, member := range receipt.Members {
			if member.Weight > 0 {
				figures.Workers++
			}
		}
	}
	if rate := course.LearningRate; rate != nil {
		figures.LearningRate = new(*rate * float32(cmp.Or(first.LearningRateFactor, 1)))
	}
	return figures, course
}

// WeightBefore is that of the steps which a stage's account has, and its oldest receipts do not.
func WeightBefore(account *pb.Account, receipts []*pb.Receipt) (weight float64) {
	if len(receipts) == 0 || receipts[0].Step <= 1 {
		return 0
	}
	for _, line := range account.GetLines() {
		weight += line.Weight
	}
	for _, receipt := range receipts {
		if receipt.Step <= account.GetLastStep() {
			weight -= receipt.Totals().Weight
		}
	}
	return max(0, weight)
}

// IsGivenUp says whether the model after all these rollbacks owes nothing to a step.
func IsGivenUp(rollbacks []*pb.Rollback, step uint64) bool {
	reached := uint64(math.MaxUint64) // on the way back from the present
	for _, back := range slices.Backward(rollbacks) {
		switch {
		case back.AtStep > reached: // it was itself given up
		case step > back.AtStep:
			return false
		case step > back.ToStep:
			return true
		default:
			reached = back.ToStep
		}
	}
	return false
}

// WithHeldOut returns the kept losses with an archive's, or the very slice if those add nothing.
func WithHeldOut(kept, reported []*pb.Exports_Loss) []*pb.Exports_Loss {
	byStep, isChanged := map[uint64]*pb.Exports_Loss{}, false
	for _, loss := range kept {
		byStep[loss.Step] = loss
	}
	for _, loss := range reported {
		isFinite := math.Abs(float64(loss.Loss)) <= math.MaxFloat32 // JSON has no NaN or infinity
		if old := byStep[loss.Step]; isFinite && (old == nil || old.Loss != loss.Loss) {
			byStep[loss.Step], isChanged = loss, true
		}
	}
	if !isChanged {
		return kept
	}
	return slices.SortedFunc(maps.Values(byStep), func(a, b *pb.Exports_Loss) int { return cmp.Compare(a.Step, b.Step) })
}
