package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A trainer is of one edition, and neither computes nor applies a step of another. When it comes to one, it saves its
// state and gives way. The next trainer begins with that save, so a change makes nobody download a state.

// editions are those that a replica knows of.
type editions struct {
	// own is the trainer's, once it has given its recipe in this life of the peer.
	own *pb.Edition
	// isLaunched says that the trainer runs published code, so one of any other edition can be started in its place.
	isLaunched bool
	// present is the run's, and wanted the one that the trainer is to be of. It is overtaken if the run's has changed since.
	present, wanted *pb.Edition
	isOvertaken     bool
	// savedFor is the step of which the trainer has been asked for a save before it gives way.
	savedFor uint64
	// repeated is that save if it is of a second computation, which is on no shelf.
	repeated *shelf.Item
	handover *handover
}

// A handover is where a trainer has given way, and what its journey was, until the next has loaded a state.
type handover struct {
	way
	resumeAt uint64
	isAgain  bool
}

var firstEdition = &pb.Edition{}

// replayableFrom is the first step whose script this peer can have started. Nobody can start a volunteer's own earlier one.
func (e *editions) replayableFrom() uint64 {
	if e.isLaunched {
		return e.present.GetPublishedFrom()
	}
	return e.present.GetFirstStep()
}

// NoteEdition takes the run's.
func (r *Replica) NoteEdition(present *pb.Edition) {
	if e, present := &r.editions, cmp.Or(present, firstEdition); !proto.Equal(present, e.present) {
		e.present, e.isOvertaken = present, true
	}
}

// Edition is the one that the trainer must be of now, or nil while the run's is not known.
// A trainer that is at work keeps its own until it has come to the other's first step.
func (r *Replica) Edition(now time.Time) *pb.Edition {
	e := &r.editions
	isAtWork := e.own != nil && e.wanted != nil && r.IsOf(e.wanted) && r.trainer.At != nil && !r.sleeps && now.Sub(r.heardAt) < r.patience()
	if e.isOvertaken && !isAtWork {
		e.wanted, e.isOvertaken = e.present, false
	}
	return e.wanted
}

// EditionFor is the one whose recipe a trainer must have.
func (r *Replica) EditionFor(now time.Time, isLaunched bool) *pb.Edition {
	if isLaunched {
		return r.Edition(now)
	}
	return r.editions.present
}

// Admit says that the trainer has an edition's recipe.
func (r *Replica) Admit(edition *pb.Edition, isLaunched bool) {
	r.editions.own, r.editions.isLaunched = edition, isLaunched
}

// IsOf reports whether the trainer may compute an edition's steps, and apply their results. In a run without recipes any may.
// One that has outlived its peer may be of any that the run has had, until it gives its recipe again.
func (r *Replica) IsOf(edition *pb.Edition) bool {
	if own := r.editions.own; own != nil {
		return own.Is(edition)
	}
	return isOriginal(edition) && isOriginal(r.editions.present) || r.goalOrigin().GetUnrecorded()
}

// isOriginal is false of edition 0 once the run has gone back to it.
func isOriginal(edition *pb.Edition) bool {
	return edition.GetNumber() == 0 && edition.GetFirstStep() == 0
}

// MayCompute reports whether the trainer is the one for a step, as far as the peer knows. While an edition is coming
// none is, so that all ask to catch up, and can be asked for the checkpoint.
func (r *Replica) MayCompute(step uint64) bool {
	s := r.member.Schedule()
	return s == nil || step < s.Step || r.suits(s.Schedule)
}

func (r *Replica) suits(s *pb.Schedule) bool { return !s.Changing && r.IsOf(s.Edition) }

// giveWay is the leg of a trainer that stands at a step, and is not of the next one's edition.
func (r *Replica) giveWay(now time.Time, step uint64, next *pb.Edition) (Leg, error) {
	e := &r.editions
	switch {
	case (e.isLaunched || r.IsOf(e.present)) && next.GetFirstStep() < e.replayableFrom():
		return Leg{}, r.endure(now, fmt.Errorf("this script cannot replay the steps of edition %d, so a later state is needed, and %w", next.GetNumber(), shelf.ErrStuck))
	case r.isSaving(now):
		return Leg{}, nil
	case r.asksToKeep(now, step):
		return Leg{Move: Keep}, nil
	}
	e.wanted, e.isOvertaken = cmp.Or(next, firstEdition), false
	if w, isKept := r.wayBackTo(step); isKept {
		e.handover = &handover{w, r.journey.resumeAt, r.journey.isAgain}
	}
	return Leg{Move: GiveWay}, nil
}

// awaitEdition is the leg of a trainer that has the last step before one.
func (r *Replica) awaitEdition(now time.Time, step uint64) Leg {
	if r.wantsSaveAsItIs(now, step) || !r.isSaving(now) && r.asksToKeep(now, step) {
		return Leg{Move: Keep}
	}
	return Leg{}
}

func (r *Replica) isSaving(now time.Time) bool {
	return slices.ContainsFunc(r.duty.savings, func(s saving) bool { return now.Sub(s.askedAt) < r.patience() })
}

// asksToKeep asks only once. If the disk has no room, the next trainer begins with a checkpoint.
func (r *Replica) asksToKeep(now time.Time, step uint64) bool {
	if _, isKept := r.wayBackTo(step); isKept || r.editions.savedFor == step {
		return false
	}
	r.editions.savedFor = step
	r.ask(now, step)
	return true
}

// wayBackTo is how another trainer can begin with the state that this one has after a step, from this disk.
func (r *Replica) wayBackTo(step uint64) (way, bool) {
	if file := r.editions.repeated; file != nil && file.Step == step {
		return way{start: saved, step: step, file: file}, true
	}
	changedAt := step
	for changedAt > 0 && r.isUnchanged(changedAt) {
		changedAt--
	}
	for _, w := range append(r.fromSaves(), r.fromCheckpoints()...) {
		isHere := w.start == scratch || r.shelf.State(w.source.GetSnapshot()) != nil
		if isSame := w.start == saved && !r.isRepeating(step) || w.step == r.lineage.loadedAt; isHere && isSame && changedAt <= w.step && w.step <= step {
			return w, true
		}
	}
	return way{}, false
}

// handedOver lists the files that the next trainer may begin with, and may have nils.
func (r *Replica) handedOver() []*shelf.Item {
	files := []*shelf.Item{nil, nil}
	if step := r.editions.savedFor; step > 0 {
		files[0] = r.shelf.Saved(r.goal().Stage, step)
	}
	if h := r.editions.handover; h != nil {
		files[1] = r.shelf.State(h.source.GetSnapshot())
	}
	return files
}

// resuming leaves only the way that goes on where the last trainer has given way, if that was amid a replay.
// A later state is the very one that the replay is to check, or to replace.
func (r *Replica) resuming(ways []way) []way {
	switch h := r.editions.handover; {
	case h == nil || h.resumeAt <= h.step || r.shelf.Rollbacks().Undid(h.resumeAt):
		return ways
	case h.file == nil:
		return prefer(ways, func(w way) bool { return w.start == h.start && w.step == h.step })
	case h.file.Result() != nil:
		return []way{h.way}
	}
	return ways
}

// isRepeating reports whether a step is amid a replay for a second computation, which may share no step with the first.
func (r *Replica) isRepeating(step uint64) bool {
	return r.journey.isAgain && step < r.journey.resumeAt
}

// endHandover is for a trainer that has gone on.
func (r *Replica) endHandover() {
	e := &r.editions
	if e.repeated != nil {
		r.shelf.Discard(e.repeated)
	}
	e.handover, e.savedFor, e.repeated = nil, 0, nil
}

// takeOver has a trainer that begins where the last gave way go on as that one would have.
func (r *Replica) takeOver(leg Leg, before lineage) {
	if h := r.editions.handover; h != nil && leg.why == none && r.lineage.loadedAt == h.step && cmp.Or(h.file, leg.File) == leg.File {
		r.lineage, r.journey.resumeAt, r.journey.isAgain = before, h.resumeAt, h.isAgain
		r.lineage.loaded = leg.File
	}
	r.editions.handover, r.editions.savedFor = nil, 0
}

// crossesEdition reports whether a way would have a trainer of the run's edition give way to one of an earlier.
// The last checkpoint before an edition is the one on which it began.
func (r *Replica) crossesEdition(w way) bool {
	present, own := r.editions.present, r.editions.own
	if r.trainer.At == nil { // it may give its recipe only as it loads a state
		own = r.editions.wanted
	}
	if !own.Is(present) || w.step >= present.GetFirstStep() {
		return false
	}
	for next := r.shelf.Next(w.step); next != nil && next.Step < present.FirstStep; next = r.shelf.Next(next.Step) {
		if next.Aborted == "" && !next.Edition.Is(present) {
			return true
		}
	}
	return slices.ContainsFunc(r.shelf.Advice().Checkpoints, func(n *pb.Named) bool {
		step := n.GetSource().GetSnapshot().GetStep()
		return w.step < step && step < present.FirstStep
	})
}

// relaunches is how many more trainers a way needs at least.
func (r *Replica) relaunches(w way) int {
	if r.crossesEdition(w) {
		return 2
	}
	return 0
}
