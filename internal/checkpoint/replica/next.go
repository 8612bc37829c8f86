package replica

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A fetch that is stuck, with no other way open, is given this much longer: 20 s in all.
	giveUpAfter = 20*time.Second - member.StuckAfter
	// Results are fetched this many steps ahead of the trainer.
	stepsAhead = 16
)

// A Move is what must be done next to bring a trainer to its stage.
type Move int

// The moves. The first two are the peer's, and the others are answers to the trainer.
const (
	// Wait is for advice, a schedule or a fetch. Do the chores, and ask again.
	Wait Move = iota
	// Ask the ledger the Request, and call LearnFirst.
	Ask
	// Initialise makes the state before step 1 of the stage At. Call Loaded, and Offer it once it is saved.
	Initialise
	// Load the File, if its Result passes an audit. Then call Loaded.
	Load
	// Apply the Receipt and, unless the step was aborted, the Result, if that passes an audit. Then call Told.
	Apply
	// Train, for the trainer is current. With Save, an archive's or a finishing trainer saves, and asks again.
	Train
	// Keep the state in a save for the next trainer, and ask again.
	Keep
	// GiveWay to a trainer of the replica's Edition.
	GiveWay
)

// A Leg is a move, and what it needs.
type Leg struct {
	Move
	At      *pb.Position
	File    *shelf.Item
	Receipt *pb.Receipt
	Result  *member.Result
	Request *pb.FirstWeightsRequest
	// Then are the results that lead back to the state which the trainer gives up. Unless all pass an audit, ask again.
	Then []*member.Result
	// Save asks for the state that the trainer has after an Initialise or a Train. FromOrganiser goes with Initialise.
	Save, FromOrganiser bool
	// Again says that nothing was wrong with the state that a Load or an Initialise replaces.
	Again bool

	why reason
}

// A journey is the trainer's way to its goal.
type journey struct {
	// The results after from, and the file, are what it is about to be given.
	from uint64
	file *shelf.Item
	// resumeAt is the step that it has given up for a replay.
	resumeAt uint64
	// isAgain says that it computes those steps once more, and from no save of the first computation.
	isAgain    bool
	stuckSince time.Time
	// isWithheld says that its state is wrong, and it waits for another.
	isWithheld bool
	// isAdrift says that an archive's own computations lead no further.
	isAdrift bool
	// desertedAt is when it was last stuck with no volunteer to ask.
	desertedAt time.Time
	// currentAt is the state that it was last told is current, and appliedAt the last step that it was given to replay.
	currentAt *pb.Position
	appliedAt uint64
	// lastSince is when it said that it has done its last step.
	lastSince  time.Time
	isFinished bool
}

// Next returns the next leg for a trainer that asks to catch up. A fetch for it goes on only while Next is called.
// An error wraps shelf.ErrNoRoom, shelf.ErrStuck or ErrNoFirst.
func (r *Replica) Next(now time.Time, t Trainer) (Leg, error) {
	j := &r.journey
	if t.Last != r.trainer.Last {
		j.lastSince = now
	}
	r.NoteTrainer(now, t)
	j.isWithheld, j.isFinished = false, r.sleeps && t.Last
	if j.isFinished {
		return Leg{Move: Train}, nil
	}
	if r.goal() == nil || r.sleeps {
		j.stuckSince = time.Time{}
		return Leg{}, nil
	}
	if r.goalOrigin().FirstWeightsReply == nil {
		return r.askAboutFirst(), nil
	}
	leg, err := r.next(now)
	if leg.Move > Ask {
		j.stuckSince = time.Time{}
	}
	if leg.Move > Ask && (leg.Move != Train || leg.Save) {
		j.currentAt = nil
	}
	r.pin(now)
	return leg, err
}

func (r *Replica) next(now time.Time) (Leg, error) {
	j := &r.journey
	step, isLive := r.live()
	if !isLive || r.shelf.Rollbacks().Undid(j.resumeAt) {
		j.resumeAt = 0
	}
	r.review()
	end := r.goal().Step
	if r.trainer.Last {
		isOver := step < r.goal().Step || now.Sub(j.lastSince) > 3*r.patience() // others have gone on, or no checkpoint comes of it
		end = max(step, j.resumeAt)
		if !isLive || isOver && step == end {
			j.isFinished = true
			return Leg{Move: Train}, nil
		}
	}
	j.from, j.file = math.MaxUint64, nil
	if isLive {
		j.from = step
	}
	if e := r.errand(now); e.why != none {
		if leg := r.prepare(now, e); leg.Move != Wait || r.awaitsReplay() {
			j.isWithheld = leg.Move == Wait
			return leg, nil
		}
	}
	w := r.cheapest(end)
	if w.step == 0 {
		if leg, due, err := r.begin(now, w); due {
			return leg, err
		}
	}
	if w.start != held {
		if may, err := r.mayResume(now, w); !may {
			return Leg{}, r.endure(now, err)
		}
		leg, err := r.load(now, w)
		return r.orBeginAnew(now, leg, r.endure(now, err))
	}
	r.goalOrigin().found()
	if step < end {
		return r.apply(now, step, min(end, step+stepsAhead))
	}
	return r.arrive(now, step)
}

// load fetches the state that a way begins with, and returns the leg that gives it to the trainer once it is here.
func (r *Replica) load(now time.Time, w way) (Leg, error) {
	r.journey.from = min(r.journey.from, w.step)
	if w.start == scratch {
		return r.initialise(), nil
	}
	if w.file != nil {
		return Leg{Move: Load, File: w.file, Result: w.file.Result()}, nil
	}
	item, err := r.shelf.FetchState(now, w.source)
	r.journey.file = item
	if item == nil {
		return Leg{}, err
	}
	if err := r.restOn(item); err != nil {
		return Leg{}, fmt.Errorf("%w (%w)", shelf.ErrNoRoom, err)
	}
	return Leg{Move: Load, File: item, Result: item.Result()}, nil
}

func (r *Replica) apply(now time.Time, step, upTo uint64) (Leg, error) {
	reached, err := r.shelf.FetchResults(now, step, upTo)
	if reached == step {
		return Leg{}, r.endure(now, err)
	}
	receipt := r.shelf.Next(step)
	if receipt.Aborted == "" && !r.IsOf(receipt.Edition) {
		return r.giveWay(now, step, receipt.Edition)
	}
	r.journey.appliedAt = receipt.Step
	return Leg{Move: Apply, Receipt: receipt, Result: r.shelf.Result(receipt)}, nil
}

// endure returns a fetch's error once the trainer should hear of it.
func (r *Replica) endure(now time.Time, err error) error {
	j := &r.journey
	if !errors.Is(err, shelf.ErrStuck) {
		j.stuckSince = time.Time{}
		return err
	}
	if r.awaitsVolunteers() {
		j.desertedAt = now
	}
	j.stuckSince = cmp.Or(j.stuckSince, now)
	if now.Sub(j.stuckSince) <= giveUpAfter {
		return nil
	}
	j.stuckSince, j.isAdrift = now, now.Sub(j.desertedAt) > giveUpAfter
	return fmt.Errorf("%w, or a later checkpoint; check that this disk is not full, bring back the stage's peers with their disks, "+
		"or have the organiser see `swarmweave status` and give the lost steps up, and ask again", err)
}

// arrive is the leg of a trainer that has all the steps that it is to have.
func (r *Replica) arrive(now time.Time, step uint64) (Leg, error) {
	j := &r.journey
	j.stuckSince = time.Time{}
	r.watch.noteCurrent(step)
	switch s := r.member.Schedule(); {
	case r.trainer.Last, r.isArchive:
	case s == nil, s.Stage != r.goal().Stage, s.Step != step+1, r.member.IsPast(s.Step):
		return Leg{}, nil
	case !s.Changing && !r.IsOf(s.Edition):
		return r.giveWay(now, step, s.Edition)
	}
	switch {
	case !r.trainer.Last && !r.MayCompute(step+1):
		return r.awaitEdition(now, step), nil
	case r.isInDoubt() && !r.isArchive && !r.trainer.Last:
		if r.wantsSaveAsItIs(now, step) {
			return Leg{Move: Keep}, nil
		}
		return Leg{}, nil
	case r.wantsSaveAsItIs(now, step):
		return Leg{Move: Train, Save: true}, nil
	case r.trainer.Last && !r.shelf.Advice().Released, r.isArchive && j.currentAt != nil:
		return Leg{}, nil
	}
	j.currentAt, j.isFinished = r.trainer.At, r.trainer.Last
	return Leg{Move: Train}, nil
}

// Loaded says that the trainer is given the state of a Load or an Initialise in place of its own.
func (r *Replica) Loaded(leg Leg) {
	var step uint64
	if leg.File != nil {
		step = leg.File.Step
	}
	j := &r.journey
	reached, isLive := r.live()
	if !isLive {
		reached = 0
	}
	reached = max(reached, j.resumeAt)
	if leg.why == wrong {
		reached = r.lastComputed() // or a new trainer would go on from its own checkpoint of the state in doubt
	}
	before := r.lineage
	r.lineage = lineage{
		number: before.number + 1, soundFrom: before.soundFrom,
		loaded: leg.File, root: leg.File, loadedAt: step, toldUpTo: step, gaveUpAt: reached, excusedUpTo: max(r.lineage.excusedUpTo, r.goal().Step),
		loadedIn: r.goal().Step, sketches: map[uint64]*pb.Sketch{}, isUnshown: leg.why == wrong,
	}
	if leg.why == none && step > 0 && !leg.File.Named.GetSettled() { // it is this replica's own, so those receipts may speak of it
		r.lineage.excusedUpTo, r.lineage.sketches[step] = step-1, leg.File.Save.GetSketch()
	}
	if leg.why == wrong || leg.why == drifted {
		r.lineage.soundFrom, r.astrayStep = r.lineage.number, 0
	}
	if leg.File != nil {
		r.astrayStep = cmp.Or(r.astrayStep, leg.File.Save.GetSketch().GetAstrayStep())
	}
	r.duty.lastAsked = 0
	if leg.why == wrong {
		r.shelf.Disown(step, leg.File)
		r.duty.asked, r.duty.wrongUpTo = request{}, reached
	}
	if leg.why != none && leg.why != again || r.duty.isStranded && leg.File != nil && isSound(leg.File.Named) {
		r.duty.owed, r.duty.isStranded = errand{}, false
	}
	j.resumeAt, j.isAgain, j.isAdrift, j.appliedAt = reached, leg.why == again, false, 0
	r.takeOver(leg, before)
	at := &pb.Position{Stage: r.goal().Stage, Step: step}
	r.noteMove(at)
	r.trainer.At, r.trainer.Sketch = at, nil
	if leg.File != nil {
		r.trainer.Start = StartOf(leg.File.Snapshot)
	}
}
