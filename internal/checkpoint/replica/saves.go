package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A duty is the replica's part in its stage's checkpoints.
type duty struct {
	stage uint32
	// asked is the last appointed save that the trainer was asked for: when, and of which computation.
	asked   request
	askedAt time.Time
	askedOf Computation
	// lastAsked is the last step of which it was asked for any save.
	lastAsked   uint64
	lastAskedAt time.Time
	savings     []saving
	// second is its second computation of the appointed step, which is on no shelf.
	second    *shelf.Item
	comparing *Comparison
	compareAt time.Time // after a failed read, no sooner
	verdict   *pb.Verdict

	owed        errand
	isStranded  bool // it is in doubt, and has found nothing to replay from
	stuckSince  time.Time
	failedIn    *uint64 // the attempt in which a replay was given up
	disagreedIn uint64
	foundIn     uint64 // the attempt in which it has found a disagreement that it has yet to replay for, or 0
	judgedUpTo  uint64
	isUnlike    bool   // its last save of a checkpoint's step had other bytes than the checkpoint
	wrongUpTo   uint64 // its own checkpoints up to this step are of a state that it has given up as wrong

	audit
}

// A request is for one computation of a step.
type request struct {
	step     uint64
	isSecond bool
}

// lacked is the computation that the appointment lacks, if any.
func (r *Replica) lacked() request {
	a, d := r.shelf.Advice().GetAppointment(), &r.duty
	first := r.shelf.Saved(d.stage, a.GetStep())
	isSpared := a.GetSpared() && (d.isUnlike || !r.shelf.Advice().Custodian)
	if isSpared || r.awaitsReplay() || first != nil && (!a.GetTwice() || d.second != nil || r.hasJudged(first.Snapshot)) {
		return request{}
	}
	return request{a.GetStep(), first != nil}
}

// wanted is the same, unless the trainer may still be saving it.
func (r *Replica) wanted(now time.Time) request {
	if want := r.lacked(); want != r.duty.asked || now.Sub(r.duty.askedAt) >= r.patience() {
		return want
	}
	return request{}
}

func (r *Replica) hasJudged(s *pb.Snapshot) bool {
	return r.duty.verdict.GetAttempt() == r.shelf.Advice().GetAppointment().GetAttempt() && checkpoint.Same(r.duty.verdict.GetCompared(), s)
}

// Told says that the trainer is given a step's outcome, by any request that names its state. It reports whether the
// trainer should save what comes of that, and whether that may wait to see if another step follows.
func (r *Replica) Told(now time.Time, receipt *pb.Receipt) (save, mayWait bool) {
	step, d, advice := receipt.Step, &r.duty, r.shelf.Advice()
	if advice == nil || receipt.Stage != d.stage {
		return false, false
	}
	r.endHandover()
	r.noteBase(receipt)
	isReplayed := r.journey.isAgain && r.lineage.toldUpTo < step
	r.lineage.toldUpTo, r.journey.isAdrift = max(r.lineage.toldUpTo, step), false
	if want := r.lacked(); want.step == step && (isReplayed || !want.isSecond) {
		r.ask(now, step)
		d.asked, d.askedAt, d.askedOf = want, now, r.lineage.number
		if want.isSecond && !r.isArchive {
			r.owe(back, step, math.MaxUint64)
		}
		return true, false
	}
	isAudited := slices.ContainsFunc(r.unaudited(), func(n *pb.Named) bool { return n.Source.Snapshot.Step == step })
	if r.shelf.Saved(d.stage, step) != nil || !isAudited && !r.mayEndWith(receipt) {
		return false, false
	}
	mayWait = !isAudited && (!advice.SavesEachStep || advice.Large || r.stateBytes() >= checkpoint.LargeBytes)
	if mayWait {
		d.lastAsked, d.lastAskedAt = step, time.Time{} // it is not under way
	} else {
		r.ask(now, step)
	}
	return true, mayWait
}

// mayEndWith reports whether a step is the last that has changed the state, and this trainer should save it in case none follows.
// One that comes to it by a replay does, as all who trained may be gone. An archive's is still there when it is asked.
func (r *Replica) mayEndWith(receipt *pb.Receipt) bool {
	later := receipt.Step + 1
	for r.isUnchanged(later) {
		later++
	}
	isAsked := r.shelf.Advice().SavesEachStep || r.journey.appliedAt == receipt.Step && !r.isArchive
	return isAsked && receipt.ChangesState() && later > r.goal().Step && r.shelf.NewestStep() < receipt.Step
}

// wantsSaveAsItIs is for a trainer that stands at a step, and was not asked for that as it came by.
func (r *Replica) wantsSaveAsItIs(now time.Time, step uint64) bool {
	d := &r.duty
	switch {
	case step == 0:
		return false
	case r.wanted(now) == request{step: step}:
		if d.lastAsked == step && now.Sub(d.lastAskedAt) < r.patience() {
			return false // it is under way
		}
		d.asked, d.askedAt = request{step: step}, now
	case !r.shelf.Advice().SavesEachStep, d.lastAsked == step, r.shelf.Saved(d.stage, step) != nil, r.isUnchanged(step):
		return false
	}
	r.ask(now, step)
	return true
}

// A saving is a save that the trainer was asked for, and has not brought.
type saving struct {
	step    uint64
	askedAt time.Time
}

func (r *Replica) ask(now time.Time, step uint64) {
	d := &r.duty
	d.savings = slices.DeleteFunc(d.savings, func(s saving) bool { return now.Sub(s.askedAt) >= r.patience() })
	d.lastAsked, d.lastAskedAt, d.savings = step, now, append(d.savings, saving{step: step, askedAt: now})
}

// brought notes a save, and reports whether it is the last of its step that was asked for.
func (d *duty) brought(step uint64) bool {
	isOfStep := func(s saving) bool { return s.step == step }
	if i := slices.IndexFunc(d.savings, isOfStep); i >= 0 {
		d.savings = slices.Delete(d.savings, i, i+1)
	}
	return !slices.ContainsFunc(d.savings, isOfStep)
}

// isUnchanged reports whether a step is known to have left the state as it was. Its save would only push a useful one out.
func (r *Replica) isUnchanged(step uint64) bool {
	receipt := r.shelf.Receipt(step)
	return receipt != nil && !receipt.ChangesState()
}

// A Computation is all that a trainer does between two loads of a state. They are numbered in order.
type Computation int

// Saving returns the computation whose state of a step the trainer begins to bring now. Its file may take long to land.
// A trainer finishes any saving before it loads a state, so a save that begins after its next request is of the new one.
func (r *Replica) Saving(step uint64) Computation {
	l := &r.lineage
	if l.loaded != nil || l.toldUpTo < step && step <= l.gaveUpAt {
		return l.number - 1
	}
	return l.number
}

// WantsPrivate reports whether a state that nobody has asked for would spare this machine's next start a fetch.
func (r *Replica) WantsPrivate(of Computation, at *pb.Position) bool {
	return of >= r.lineage.soundFrom && !r.isInDoubt() && at.Step > 0 && at.Stage == r.duty.stage && r.shelf.Saved(at.Stage, at.Step) == nil
}

// AddSaved takes a state that the trainer has just saved, from the shelf's Hold.
func (r *Replica) AddSaved(of Computation, item *shelf.Item, sketch *pb.Sketch) {
	r.Use()
	d, l := &r.duty, &r.lineage
	isOfStage := item.Stage == d.stage
	isLast := isOfStage && d.brought(item.Step)
	switch first := r.shelf.Saved(item.Stage, item.Step); {
	case of < l.soundFrom && item.Step > 0:
		r.shelf.Discard(item)
	case isOfStage && of == l.number && item.Step == r.editions.savedFor && item.Step > 0 && r.isRepeating(item.Step) && r.editions.repeated == nil:
		r.editions.repeated = item
	case first == nil || item.Step == 0:
		r.shelf.Add(item, &pb.Save{Snapshot: item.Snapshot, Sketch: sketch})
		if isOfStage && sketch != nil {
			l.sketches[item.Step] = sketch
		}
		if isOfStage && d.asked == (request{item.Step, true}) { // the first has gone, so this one is the first now
			d.asked = request{}
		}
	case isLast && of == d.askedOf && d.asked == request{item.Step, true} && d.second == nil:
		d.second = item
		if checkpoint.Same(first.Snapshot, item.Snapshot) && d.owed.why == back {
			d.owed = errand{}
		}
	default:
		r.shelf.Discard(item)
	}
}

// A Comparison is of a file that this replica has computed with one that is to be named, or has been.
type Comparison struct {
	Own, Theirs *shelf.Item
	// IsInherited says that a release without checkpoints has decided the step, and so may have written either file.
	IsInherited bool

	attempt uint64 // or 0 in an audit
}

// files lists those that comparisons need, and may have nils.
func (d *duty) files(r *Replica) (files []*shelf.Item) {
	for _, n := range r.unaudited() {
		files = append(files, r.shelf.Saved(d.stage, n.Source.Snapshot.Step))
	}
	if c := d.comparing; c != nil {
		files = append(files, c.Own, c.Theirs)
	}
	return files
}

func (r *Replica) forgetSecond() {
	if d := &r.duty; d.second != nil {
		r.shelf.Discard(d.second)
		d.second = nil
	}
}

func (r *Replica) nextComparison(now time.Time) *Comparison {
	a, d := r.shelf.Advice().GetAppointment(), &r.duty
	if d.comparing != nil || r.awaitsReplay() || now.Before(d.compareAt) {
		return nil
	}
	own := r.shelf.Saved(d.stage, a.GetStep())
	if d.second != nil && (own == nil || d.second.Step != own.Step || d.second.Result() == nil) {
		r.forgetSecond()
	}
	due := []*Comparison{{Own: d.second, Theirs: own, attempt: a.GetAttempt()}}
	if check := a.GetCheck().GetSnapshot(); !r.hasJudged(check) {
		due = append(due, &Comparison{Own: own, Theirs: r.shelf.State(check), attempt: a.GetAttempt()})
	}
	for _, n := range r.unaudited() {
		due = append(due, &Comparison{Own: r.shelf.Saved(d.stage, n.Source.Snapshot.Step), Theirs: r.shelf.State(n.Source.Snapshot)})
	}
	for _, c := range due {
		if c.Own == nil || c.Theirs == nil {
			continue
		}
		receipt := cmp.Or(r.shelf.Receipt(r.goal().Step), r.shelf.Receipt(c.Own.Step+1), r.shelf.Receipt(c.Own.Step))
		c.IsInherited = c.Own.Step <= receipt.LastInherited()
		d.comparing = c
		if !checkpoint.Same(c.Own.Snapshot, c.Theirs.Snapshot) {
			return c
		}
		r.Compared(c, true, "")
	}
	return nil
}

// NotCompared says that a file of a comparison could not be read.
func (r *Replica) NotCompared(now time.Time) {
	r.duty.comparing, r.duty.compareAt = nil, now.Add(time.Second)
}

// Compared takes whether two files agree, and if not, what differs.
func (r *Replica) Compared(c *Comparison, agrees bool, detail string) {
	d := &r.duty
	verdict := &pb.Verdict{Attempt: c.attempt, Compared: c.Theirs.Snapshot, Agrees: agrees, Detail: detail}
	d.comparing = nil
	switch {
	case c.Theirs.Stage != d.stage:
	case c.Own == d.second:
		r.forgetSecond()
		d.verdict, d.asked = verdict, (request{})
		if !agrees {
			r.owe(wrong, 0, math.MaxUint64)
		}
	case c.attempt != 0:
		d.verdict = verdict
		if !agrees {
			d.foundIn = c.attempt
		}
	default:
		r.noteAudit(c, verdict)
	}
}
