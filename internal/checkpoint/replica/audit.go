package replica

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// An archive whose computations keep differing from each other objects after so many replays all the same.
const mostAuditReplays = 2

// An audit is an archive's comparison of the volunteers' checkpoints with its own states.
type audit struct {
	auditedUpTo uint64
	// unlike are its saves that have differed from a checkpoint since one last agreed. It has replayed for each.
	unlike    []*pb.Snapshot
	objection *pb.Verdict
	// objectedIn is the last step that the stage had decided then.
	objectedIn uint64
}

// Objection is an archive's finding against a checkpoint, or nil.
func (r *Replica) Objection() *pb.Verdict { return r.duty.objection }

// unaudited lists the checkpoints that an archive has had no part in, and has yet to compare with its own state.
func (r *Replica) unaudited() []*pb.Named {
	return slices.DeleteFunc(slices.Clone(r.shelf.Advice().GetCheckpoints()), func(n *pb.Named) bool {
		return !r.isArchive || n.Own || n.GetSource().GetSnapshot().GetStep() <= r.duty.auditedUpTo
	})
}

// passedAudit is the step of the newest checkpoint, if only a replay gives the save to audit it by, or else 0. No other may follow.
func (r *Replica) passedAudit(now time.Time, step uint64) uint64 {
	due := r.unaudited()
	if len(due) == 0 || step < r.goal().Step || r.isSaving(now) {
		return 0
	}
	n := due[len(due)-1]
	at := n.Source.Snapshot
	isLast := step-min(step, r.shelf.Receipt(step).Aborts()) == at.Step
	if !isLast || r.shelf.Saved(at.Stage, at.Step) != nil || checkpoint.NeedsNoAudit(r.footing.Footing, at, n.Basis) {
		return 0
	}
	return at.Step
}

func (r *Replica) reviewAudit() {
	a, undone := &r.duty.audit, r.shelf.Rollbacks()
	a.unlike = slices.DeleteFunc(a.unlike, func(own *pb.Snapshot) bool { return undone.Undid(own.Step) })
	if undone.Undid(a.objection.GetCompared().GetStep()) {
		a.objection, a.unlike = nil, nil
	}
	_ = r.refoot(func(next *pb.Footing) { next.Begun = next.Begun || r.trainer.At != nil }) // the next review tries again
}

// noteAudit takes a comparison's verdict. The mishap may be the archive's own, so it objects only to a difference that recurs.
func (r *Replica) noteAudit(c *Comparison, verdict *pb.Verdict) {
	a, step := &r.duty.audit, c.Theirs.Step
	// The run may outpace a replay, and then a later checkpoint must show it.
	recurs := slices.ContainsFunc(a.unlike, func(own *pb.Snapshot) bool { return own.Step != step || checkpoint.Same(own, c.Own.Snapshot) })
	switch {
	case verdict.Agrees:
		r.trust(c.Theirs, c.Own) // if it is stranded, it can replay from that
		a.auditedUpTo, a.unlike = step, nil
		if step > a.objectedIn {
			a.objection = nil
		}
	case a.objection != nil: // The later ones follow from that one, which the organiser must go back past.
		a.auditedUpTo = step
	case !recurs && len(a.unlike) < mostAuditReplays:
		a.unlike = append(a.unlike, c.Own.Snapshot)
		r.owe(wrong, 0, step-1)
	default:
		verdict.BorneOutStep = r.borneOutBefore(a.unlike[0].Step)
		a.auditedUpTo, a.objection, a.objectedIn = step, verdict, r.goal().Step
	}
}

// awaitsVolunteers reports whether an archive lacks results only for their silence, which is no loss. It goes on from their
// checkpoint all the same if the last step needs its script, or the organiser says so.
func (r *Replica) awaitsVolunteers() bool {
	advice, step := r.shelf.Advice(), r.trainer.At.GetStep()
	isNeeded := r.shelf.NewestStep() < r.goal().Step && slices.ContainsFunc(advice.Checkpoints, func(n *pb.Named) bool {
		at := n.Source.Snapshot
		return at.Step > step && r.shelf.State(at) != nil && r.shelf.Reach(at.Step, r.goal().Step) == r.goal().Step
	})
	return r.footing.GetBegun() && len(advice.Custodians) <= len(advice.Archives) && step >= r.footing.mandate.TrustedStep && !isNeeded
}
