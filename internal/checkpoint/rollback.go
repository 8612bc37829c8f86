package checkpoint

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Rollbacks are those of one stage, in order. No two overlap.
//
// An archive copies a result only after its commit. If all who hold that result are lost first, nobody can ever
// reach the stage's state. The stage may then roll back, as it does in a rewind: its next step aborts, and that receipt says which earlier
// state is the stage's again. No receipt changes, and steps go on being counted. Only the organiser decides that.
type Rollbacks []*pb.Rollback

// With returns the rollbacks after one more. It replaces those that it undoes.
func (r Rollbacks) With(added *pb.Rollback) Rollbacks {
	return append(slices.DeleteFunc(slices.Clone(r), func(old *pb.Rollback) bool { return old.ToStep >= added.ToStep }), added)
}

// Undid reports whether a step was given up, so that the state after it leads nowhere.
func (r Rollbacks) Undid(step uint64) bool {
	return slices.ContainsFunc(r, func(b *pb.Rollback) bool { return b.ToStep < step && step < b.AtStep })
}

// Kept is the last step up to one that was not given up.
func (r Rollbacks) Kept(step uint64) uint64 {
	for _, b := range r {
		if step < b.AtStep {
			step = min(step, b.ToStep)
		}
	}
	return step
}

// Next returns the step whose receipt is applied to the state after this one.
func (r Rollbacks) Next(step uint64) uint64 {
	if i := slices.IndexFunc(r, func(b *pb.Rollback) bool { return b.ToStep == step }); i >= 0 {
		return r[i].AtStep
	}
	return step + 1
}

// Results is how many results lead from the state after one step to that after another, at most.
func (r Rollbacks) Results(from, to uint64) uint64 {
	results := max(from, to) - from
	for _, b := range r {
		if from <= b.ToStep && b.AtStep <= to {
			results -= b.AtStep - b.ToStep
		}
	}
	return results
}
