package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A reason is why a trainer should give its state up for an earlier one. Each outranks those before it.
type reason int

const (
	none    reason = iota
	drifted        // rounding has added up
	again          // a checkpoint needs a step that it has passed
	back           // it has computed a step again, without the forward passes that its buffers come from
	wrong          // its state is not to be trusted
)

// An errand is a replay, from a state of some step between two.
type errand struct {
	why         reason
	least, most uint64
}

func (r *Replica) owe(why reason, least, most uint64) {
	if why >= r.duty.owed.why {
		r.duty.owed = errand{why, least, most}
	}
}

// review holds the trainer's state against all that has become known.
func (r *Replica) review() {
	advice, d, l := r.shelf.Advice(), &r.duty, &r.lineage
	if d.stage != advice.Goal.Stage {
		r.forgetSecond()
		r.endHandover()
		r.journey.stuckSince, l.wasMovedInDoubt = time.Time{}, l.wasMovedInDoubt || r.isInDoubt()
		*d = duty{stage: advice.Goal.Stage, disagreedIn: d.disagreedIn, comparing: d.comparing}
	}
	if !r.cannotReplay() { // an attempt has its old name if its step is appointed again
		d.failedIn = nil
	}
	if advice.DisagreedIn != 0 && advice.DisagreedIn != d.disagreedIn {
		d.disagreedIn, d.foundIn = advice.DisagreedIn, 0
		r.owe(wrong, 0, math.MaxUint64)
	}
	if d.foundIn != 0 && d.foundIn != advice.Appointment.GetAttempt() { // its verdict came too late to be heard
		d.foundIn = 0
		r.owe(wrong, 0, math.MaxUint64)
	}
	r.reviewAudit()
	step, isLive := r.live()
	if !isLive {
		return
	}
	if l.wasMovedInDoubt {
		l.wasMovedInDoubt = false
		r.owe(wrong, 0, math.MaxUint64)
	}
	if l.isUnshown { // or one that replays for longer than a tied step lasts would never arrive
		l.excusedUpTo, l.isUnshown = max(l.excusedUpTo, advice.Goal.Step), step < advice.Goal.Step
	}
	for _, receipt := range []*pb.Receipt{r.shelf.Receipt(step), r.shelf.Receipt(step + 1)} {
		if receipt.GetStep() > l.excusedUpTo && refuses(receipt, r.member.ID()) {
			l.excusedUpTo = receipt.Step
			r.owe(wrong, 0, math.MaxUint64)
		}
	}
	if r.isArchive { // it audits checkpoints by their files
		return
	}
	r.reviewLoneMember(step)
	// Its vote may have come too late for a step, or it may have gone wrong just before its end, which no hand-in then showed.
	for _, at := range []uint64{max(step, 1) - 1, step} {
		next := r.shelf.Receipt(at + 1)
		if (next.GetSeconded() || step == l.loadedAt) && next.GetStep() > l.excusedUpTo && differ(l.sketches[at], next.Sketch) {
			l.excusedUpTo = next.Step
			r.owe(wrong, 0, math.MaxUint64)
		}
	}
	for _, n := range advice.Checkpoints {
		if own := r.shelf.Saved(d.stage, n.GetSource().GetSnapshot().GetStep()); own != nil {
			d.isUnlike = !checkpoint.Same(own.Snapshot, n.Source.Snapshot)
			if d.isUnlike && own.Named != nil && isSound(n) && own.Step > d.judgedUpTo { // its own has given way, perhaps for a fault that no sketch shows
				d.judgedUpTo = own.Step
				r.owe(drifted, own.Step, math.MaxUint64)
			}
		}
		if at := n.GetSource().GetSnapshot().GetStep(); isSound(n) && at > d.judgedUpTo && l.sketches[at] != nil && drift.Check(n.Sketch) == nil {
			d.judgedUpTo = at
			r.judge(at, drift.Between(l.sketches[at], n.Sketch))
		}
	}
}

func differ(a, b *pb.Sketch) bool { return a != nil && b != nil && drift.Between(a, b).Diverged() }

func refuses(receipt *pb.Receipt, id uint64) bool {
	return slices.ContainsFunc(receipt.Dropped, func(d *pb.Drop) bool { return d.Id == id && d.Reason == pb.Drop_REASON_DIVERGED }) ||
		slices.ContainsFunc(receipt.Tie, func(v *pb.Volunteer) bool { return v.Id == id })
}

// judge takes the gap between the trainer's state and a checkpoint's. In a replica that has rounded as the others do,
// any gap is a mishap, unless the stage has shown this very state: it is then the checkpoint's author that rounds otherwise.
func (r *Replica) judge(step uint64, gap drift.Gap) {
	next := r.shelf.Receipt(step + 1)
	isShared := next.GetSketch() != nil && next.Totals().Members > 2 && drift.Between(r.lineage.sketches[step], next.Sketch).None()
	switch l := &r.lineage; {
	case gap.Diverged():
		r.owe(wrong, step, math.MaxUint64)
	case gap.Drifted(), l.isExact && !gap.None() && !isShared:
		r.owe(drifted, step, math.MaxUint64)
	default:
		l.isExact = gap.None() && step > l.loadedAt
	}
}

// errand returns the most urgent replay that is due.
func (r *Replica) errand(now time.Time) errand {
	owed, a := r.duty.owed, r.shelf.Advice().Appointment
	step, isLive := r.live()
	switch {
	case owed.why == wrong:
		return owed
	case !isLive:
		return errand{}
	case owed.why == back:
		return owed
	case step < r.journey.resumeAt:
		return errand{}
	case !r.cannotReplay() && r.hasPassed(now, a, step):
		return errand{again, 0, a.Step - 1}
	case !r.cannotReplay() && r.passedAudit(now, step) > 0:
		return errand{again, 0, r.passedAudit(now, step) - 1}
	case r.trainer.Last:
		return errand{}
	}
	return owed
}

// hasPassed reports whether only a replay gives the computation that an appointment wants.
func (r *Replica) hasPassed(now time.Time, a *pb.Appointment, step uint64) bool {
	want := r.wanted(now)
	return want.step > 0 && (want.isSecond && step >= a.Step || a.Needed && step > a.Step)
}

// cannotReplay holds until the next attempt.
func (r *Replica) cannotReplay() bool {
	return r.duty.isStranded || r.duty.failedIn != nil && *r.duty.failedIn == r.shelf.Advice().GetAppointment().GetAttempt()
}

// bases lists the ways from which an errand may begin.
func (r *Replica) bases(e errand) []way {
	ways := r.fromCheckpoints()
	if e.why == back {
		ways = r.fromSaves()
	} else if r.isArchive && r.shelf.Reach(0, 1) > 0 { // it keeps the first weights for good
		ways = append(ways, r.fromFirst())
	}
	return slices.DeleteFunc(ways, func(w way) bool {
		// An unsettled checkpoint may have the very fault that a replay is to undo, or to find.
		isUnsettled := w.isUnsettled()
		wasChecked := e.why == again && w.named.GetBasis() == pb.Checkpoint_BASIS_SINGLE && w.step > r.duty.wrongUpTo
		if w.step < r.editions.replayableFrom() {
			wasChecked = w.named.GetBasis() == pb.Checkpoint_BASIS_SINGLE
			if r.crossesEdition(w) {
				return true
			}
		}
		isUnaudited := r.isArchive && !r.trusts(w) // the archive would come back with the very state that it is to check
		return w.step < e.least || w.step > e.most || isUnaudited || isUnsettled && !wasChecked
	})
}

// fromRoot lets an archive in doubt rule out a mishap since the file that it began with. An older one recurs, and it then objects.
func (r *Replica) fromRoot(e errand) []way {
	root := r.lineage.root
	if !r.isArchive || e.why != wrong || root == nil || r.shelf.State(root.Snapshot) != root || root.Step > e.most {
		return nil
	}
	return []way{{start: saved, step: root.Step, source: &pb.Source{Snapshot: root.Snapshot}}}
}

// lastComputed is the furthest step to which this replica has come, with this trainer or an earlier one.
func (r *Replica) lastComputed() uint64 {
	upTo := r.journey.resumeAt
	if step, isLive := r.live(); isLive {
		upTo = max(upTo, step)
	}
	for _, item := range r.shelf.Saves() {
		upTo = max(upTo, item.Step)
	}
	return upTo
}

// prepare fetches all that an errand needs, up to the last state that it replaces, and then returns its first leg.
// If that is not to be had, the trainer keeps what it has.
func (r *Replica) prepare(now time.Time, e errand) Leg {
	d, upTo := &r.duty, r.lastComputed()
	if r.goalOrigin().FirstWeightsReply == nil {
		return Leg{}
	}
	ways := r.bases(e)
	isOpen := func(w way) bool { return r.shelf.FailedAt(w.step, upTo, false).IsZero() }
	if !slices.ContainsFunc(ways, isOpen) {
		ways = append(ways, r.fromRoot(e)...)
	}
	if len(ways) == 0 {
		return r.abandon(e)
	}
	w := r.best(prefer(ways, isOpen), upTo) // even if it is not an archive's own
	leg, stateErr := r.load(now, w)
	reached, resultErr := r.shelf.FetchResults(now, w.step, upTo)
	if cmp.Or(stateErr, resultErr) == nil {
		d.stuckSince = time.Time{}
	} else if d.stuckSince = cmp.Or(d.stuckSince, now); now.Sub(d.stuckSince) > giveUpAfter {
		return r.abandon(e)
	}
	if reached < upTo {
		return Leg{}
	}
	leg.why, leg.Again = e.why, e.why == again || e.why == back
	for step := w.step; step < upTo && leg.Move != Wait; step = r.shelf.Next(step).Step {
		if result := r.shelf.Result(r.shelf.Next(step)); result != nil {
			leg.Then = append(leg.Then, result)
		}
	}
	return leg
}

func (r *Replica) abandon(e errand) Leg {
	d := &r.duty
	d.stuckSince = (time.Time{})
	switch e.why {
	case wrong:
		r.strand()
	case again:
		d.failedIn = new(r.shelf.Advice().GetAppointment().GetAttempt())
	default:
		d.owed = errand{}
	}
	return Leg{}
}
