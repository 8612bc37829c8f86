// Package wayback decides what a ledger that may be old goes on from: which of its witnesses' receipts, plans and copies
// count, and what is still lacking. It is pure. Package records has the table of what becomes of each kind of record.
package wayback

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// leap is more terms than a ledger can have lost without a witness having seen any.
const leap = 1 << 20

// NextEpoch is beyond any that the run can have had: by a leap, or a thousand for each millisecond since 1970.
func NextEpoch(known, clockMs uint64) uint64 { return max(known+leap, clockMs<<10) }

// IsInDoubt reports whether a ledger only listens. An earlier release noted nothing but what it lacks.
func IsInDoubt(c *pb.Credence) bool { return c.GetDoubt() != nil || c.GetLacks() != nil }

// Pardons are all that a credence knows of, in order.
func Pardons(c *pb.Credence) []*pb.Pardon {
	listed := c.GetPardons()
	if c.GetPardonedBelow() == 0 || len(listed) > 0 && listed[len(listed)-1].Epoch == c.PardonedBelow {
		return listed
	}
	return append(slices.Clip(listed), &pb.Pardon{Epoch: c.PardonedBelow, Plan: c.PardonedPlan, IsUnmarked: true})
}

// Pardoned is the credence after the organiser's word. An earlier word's doubts remain. A ledger that was shown to be old
// may have gone on unnoticed before that, and nothing says since when.
func Pardoned(before *pb.Credence, pardon *pb.Pardon) *pb.Credence {
	after := &pb.Credence{
		PardonedBelow: pardon.Epoch, PardonedPlan: pardon.Plan, DoubtfulFrom: cmp.Or(before.DoubtfulFrom, pardon.Epoch),
		Archives: before.Archives, Pardons: append(slices.Clip(Pardons(before)), pardon),
	}
	if before.Lacks != nil && !before.Doubt.GetIsRestored() {
		after.DoubtfulFrom = 1
	}
	return after
}

// LacksLastSteps reports whether the last pardon is an earlier release's, of which no steps have been noted since.
func LacksLastSteps(c *pb.Credence) bool {
	pardons := Pardons(c)
	return len(pardons) > 0 && pardons[len(pardons)-1].IsUnmarked && len(pardons[len(pardons)-1].LastSteps) == 0
}

// WithLastSteps notes, of each stage's last receipt or nil, those that such a pardon has kept. It is nil if later steps have followed all.
func WithLastSteps(c *pb.Credence, last []*pb.Receipt) *pb.Credence {
	c = proto.CloneOf(c)
	c.Pardons = Pardons(c)
	pardon := c.Pardons[len(c.Pardons)-1]
	for _, r := range last {
		if r != nil && r.Epoch < pardon.Epoch {
			pardon.LastSteps = append(pardon.LastSteps, r.Testimony())
		}
	}
	if pardon.LastSteps == nil {
		return nil
	}
	return c
}

// A verdict is what the pardons make of a step.
type verdict int

const (
	stands verdict = iota
	// unmarked is that of a step from before a pardon that noted none. It stands if a checkpoint names it, or a step that stands follows from it.
	unmarked
	givenUp
)

// judge needs no hashes. A branch that left a ledger's history has later epochs than that ledger's steps, or later steps.
func judge(pardons []*pb.Pardon, epoch uint64, stage uint32, step uint64) verdict {
	found := stands
	for _, pardon := range pardons {
		had := func(last *pb.Testimony) bool {
			return last.Mark.Stage == stage && step <= last.Mark.Step && epoch <= last.Epoch
		}
		// An earlier release kept only its last pardon, and one before that may have given up steps of other epochs.
		hadInItsEpoch := func(last *pb.Testimony) bool { return had(last) && epoch == last.Epoch }
		switch {
		case pardon.Epoch <= epoch:
		case pardon.IsUnmarked && !slices.ContainsFunc(pardon.LastSteps, hadInItsEpoch):
			found = unmarked
		case !slices.ContainsFunc(pardon.LastSteps, had):
			return givenUp
		}
	}
	return found
}

// IsGivenUp reports whether the organiser is known to have given up a receipt, which may be nil.
func IsGivenUp(c *pb.Credence, r *pb.Receipt) bool {
	return r != nil && judge(Pardons(c), r.Epoch, r.Stage, r.Step) == givenUp
}
