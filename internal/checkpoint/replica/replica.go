// Package replica leads one trainer: to its stage's state, through the saves and replays that checkpoints need, and back
// to a checkpoint when it has gone wrong. It does no I/O of its own and reads no clock.
package replica

import (
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
)

// What a trainer was on its way through stays on disk for this long after its last word.
const pinnedFor = 2 * time.Minute

// An archive that has a checkpoint to audit keeps so many of the results that it has applied.
const auditedSteps = 64

// A Trainer is what a trainer says of itself with a request.
type Trainer struct {
	// At is nil if it has no state.
	At *pb.Position
	// Start is the history that it names. At step 0 that says which first weights it has.
	Start  uint64
	Sketch *pb.Sketch
	// Last says that it has done its last step.
	Last bool
}

// A Replica is not safe for concurrent use, nor for use beside its shelf.
type Replica struct {
	member    *member.Member
	shelf     *shelf.Shelf
	isArchive bool
	bornAt    time.Time
	inUse     bool
	sleeps    bool // the plan has no use for it, so its trainer waits

	trainer    Trainer
	heardAt    time.Time
	movedAfter uint64
	astrayStep uint64 // see noteBase
	lineage    lineage
	journey    journey
	duty       duty
	footing    footing
	editions   editions
	watch      watch
	binding
	parting
	origins map[uint32]*origin // by stage
}

// A lineage is what is known of the trainer's state since it last loaded one.
type lineage struct {
	// Those before soundFrom were given up for an error or for their rounding.
	number, soundFrom Computation
	// loaded is the file that it came from, which stays until the trainer speaks again.
	loaded   *shelf.Item
	loadedAt uint64
	// root is that file of an archive's, which stays while a checkpoint awaits its audit.
	root *shelf.Item
	// loadedIn is the last step that its stage had decided then.
	loadedIn uint64
	// gaveUpAt is how far the trainer had come before, and toldUpTo the last step whose outcome it has been given since.
	gaveUpAt, toldUpTo uint64
	// Receipts up to excusedUpTo speak of the state that it gave up.
	excusedUpTo uint64
	sketches    map[uint64]*pb.Sketch // by step
	// isExact says that it has computed the very state of the last checkpoint.
	isExact bool
	// isUnshown says that it has replaced a doubted state, and has yet to come to a step in which it could be judged.
	isUnshown bool
	// wasMovedInDoubt says that a move has spared it a replay. That is owed again if the peer returns with it.
	wasMovedInDoubt bool
	// dissents says that it was last unlike the state of the stage's only member.
	dissents bool
}

// New returns the replica of a peer that has just started. That of an archive has no seat, trusts its own computations
// before any checkpoint, and audits those of others.
func New(now time.Time, m *member.Member, s *shelf.Shelf, isArchive bool) *Replica {
	return &Replica{
		member: m, shelf: s, isArchive: isArchive, bornAt: now, inUse: isArchive, origins: map[uint32]*origin{},
		lineage: lineage{sketches: map[uint64]*pb.Sketch{}}, binding: binding{madeIn: map[uint64]uint32{}},
	}
}

// Use says that the run has a state. Until the conductor says what is safe, every result is kept.
func (r *Replica) Use() {
	if !r.inUse {
		r.inUse = true
		r.member.KeepAfter(0)
	}
}

// Heed takes what a volunteer's order says of the state, and reports whether it had advice.
// It must come before the member follows the order's schedule. An archive gives each shelf its advice instead.
func (r *Replica) Heed(order *pb.Order) bool {
	r.rebind(order.Schedule)
	r.heed(order)
	if order.Epoch != 0 && !order.Introduce {
		r.sleeps = order.Rest.GetSleeps()
	}
	if order.Advice.GetGoal() == nil {
		return false
	}
	r.shelf.Heed(order.Advice)
	return true
}

// NoteTrainer takes a trainer's word. Next and Bind do so too.
func (r *Replica) NoteTrainer(now time.Time, t Trainer) {
	const mostSketches = 512
	r.Use()
	r.noteMove(t.At)
	r.trainer, r.heardAt, r.lineage.loaded = t, now, nil
	if t.Sketch != nil {
		r.lineage.sketches[t.At.GetStep()] = t.Sketch
		delete(r.lineage.sketches, t.At.GetStep()-mostSketches)
	}
}

// live returns the step of the trainer's state, and whether that leads to the goal.
func (r *Replica) live() (uint64, bool) {
	at := r.trainer.At
	return at.GetStep(), at != nil && at.Stage == r.goal().GetStage() && !r.shelf.Rollbacks().Undid(at.Step) && !r.isOutdated(at, r.trainer.Start)
}

func (r *Replica) goal() *pb.Position { return r.shelf.Advice().GetGoal() }

// Chores are a shelf's, and one more.
type Chores struct {
	shelf.Chores
	// Compare is nil, or two files to compare. Then call Compared or NotCompared.
	Compare *Comparison
}

// Tick goes on with all that needs no trainer. Call it after each Next, and as often as a shelf's, which it includes.
func (r *Replica) Tick(now time.Time) (chores Chores) {
	if r.goal() != nil {
		r.review()
		if now.Sub(r.heardAt) < pinnedFor && !r.sleeps {
			r.fetchAhead(now)
		}
		chores.Compare = r.nextComparison(now)
		r.pin(now)
	}
	chores.Chores = r.shelf.Tick(now)
	return chores
}

// fetchAhead gets what the trainer will need next, while it trains, loads, applies, or waits for its peer's seat.
func (r *Replica) fetchAhead(now time.Time) {
	step, isLive := r.live()
	if e := r.errand(now); e.why != none {
		r.prepare(now, e)
	} else if isLive && (r.lineage.loaded != nil || step < r.journey.appliedAt) && !r.trainer.Last {
		_, _ = r.shelf.FetchResults(now, step, min(r.goal().Step, step+stepsAhead)) // Next meets any error in its turn
	}
}

func (r *Replica) pin(now time.Time) {
	after, files := uint64(math.MaxUint64), r.duty.files(r)
	if now.Sub(r.heardAt) < pinnedFor {
		after, files = r.journey.from, append(files, r.lineage.loaded, r.journey.file)
		if len(r.unaudited()) > 0 { // it may have to rule out a mishap of its own
			after, files = min(after, max(r.trainer.At.GetStep(), auditedSteps)-auditedSteps), append(files, r.lineage.root)
		}
	}
	r.shelf.Pin(after, append(files, r.handedOver()...)...)
}

// Standing is what the peer reports of its state: nothing, in a run that has none.
func (r *Replica) Standing(now time.Time) *pb.Standing {
	if !r.inUse {
		return nil
	}
	o, j := r.goalOrigin(), &r.journey
	standing := &pb.Standing{
		Trainer: r.position(), Stuck: !j.stuckSince.IsZero() || o.lost || r.duty.isStranded && !r.isArchive, MovedAfter: r.movedAfter, AgeMs: uint64(now.Sub(r.bornAt).Milliseconds()),
		First: o.GetFirst().GetSnapshot(), MakesFirst: o.GetUnrecorded(), Parting: r.willing, KnowsArchive: r.knowsArchive,
		Computes: r.computes(now), Finishing: r.trainer.Last, CannotReplay: r.cannotReplay(), LoadedIn: r.lineage.loadedIn,
		Verdict: r.duty.verdict, Objection: r.duty.objection, UnauditedStep: r.ifPresent(r.footing.GetUnauditedStep()), InDoubt: len(r.duty.unlike) > 0 || r.isStranded(),
		Unattended: now.Sub(r.heardAt) > r.patience(),
	}
	if r.isArchive && standing.Trainer == r.trainer.At { // in a replay it is of an earlier step than the one that is reported
		standing.Sketch = r.trainer.Sketch
	} else if !r.isArchive {
		r.testify(standing)
	}
	r.shelf.Report(now, standing)
	if standing.Parting || r.shelf.Advice().GetCustodian() && (standing.Stuck || standing.Lacking) {
		standing.Results = r.shelf.Synced()
	}
	hasNotAsked := o.FirstWeightsReply == nil && r.shelf.IsBare() && r.shelf.Reach(0, 1) > 0
	if (standing.MakesFirst || hasNotAsked) && r.shelf.Floor() == 0 && !r.isArchive { // it needs no file to begin with
		standing.Spans = append(standing.Spans, r.shelf.Span(0, math.MaxUint64))
	}
	for _, item := range append(r.saves(), r.shelf.FormerSaves()...) {
		standing.Saves = append(standing.Saves, item.Save)
	}
	return standing
}

// position is the state that the trainer can be counted on to have.
func (r *Replica) position() *pb.Position {
	switch at := r.trainer.At; {
	case at == nil, r.journey.isWithheld, r.isOutdated(at, r.trainer.Start) && r.originOf(at.Stage).GetFirst() != nil:
		return nil
	case at.Step < r.journey.resumeAt && r.journey.stuckSince.IsZero(): // the results up to there are on this disk, unless one has rotted
		return &pb.Position{Stage: at.Stage, Step: r.journey.resumeAt}
	default:
		return at
	}
}

// computes goes by when the trainer last spoke if it does nothing but ask, as at an archive or after its last step.
// Any other may be silent for a whole step, but is not counted on once its peer is leaving.
func (r *Replica) computes(now time.Time) bool {
	if r.editions.repeated != nil && now.Sub(r.heardAt) < pinnedFor { // its next trainer is starting
		return true
	}
	if r.isArchive || r.trainer.Last {
		return now.Sub(r.heardAt) < r.patience() && !r.journey.isFinished
	}
	return r.trainer.At != nil && !r.willing
}

// patience is how long a trainer may take to save or to load its state.
func (r *Replica) patience() time.Duration {
	const least, bytesPerS = 10 * time.Second, 20e6
	return least + time.Duration(r.stateBytes()/bytesPerS)*time.Second
}

// stateBytes goes by what the disk has, as any other size may be only a claim.
func (r *Replica) stateBytes() (most uint64) {
	for _, item := range r.shelf.States() {
		most = max(most, uint64(item.HeldBytes()))
	}
	return most
}

// noteMove takes where the trainer is about to be. Either place may be nil.
func (r *Replica) noteMove(to *pb.Position) {
	if was := r.trainer.At; was != nil && to != nil && was.Stage != to.Stage {
		r.movedAfter = max(r.goal().GetStep(), to.Step) // 0 before the first step, when moves are free
		r.astrayStep = 0
	}
}
