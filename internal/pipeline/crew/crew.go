// Package crew is what a coordinator has seen of one stage's peers during one step's microbatches: on which states they
// have worked, and who is barred. It is pure.
//
// To leave a diverged replica's gradient out is not enough, as the other stages' were computed from what it passed on.
// It may never hand in, so it shows its sketch when it sits down to the microbatches. That is no vote.
// It begins only once the ledger has that state, or one like it.
package crew

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

// A Crew is one stage's part in a step.
type Crew struct {
	// IDs are in the plan's order.
	IDs    []uint64
	Stints map[uint64]*Stint
	// Recorded is what the ledger must have before it takes effect, and Stored how much of that it has.
	Recorded, Stored *pb.Passage

	mostCamps int
}

// A Stint is one peer's part.
type Stint struct {
	// Life is that in which it first had a microbatch, or 0.
	Life    uint64
	WasAway bool
	// HasSplit says why the stages' counts differ, if this peer may be the cause.
	HasSplit string
	// Misweighed is what is held against its weight, or nil.
	Misweighed *Blame

	handIn uint64
	sum    *pb.Sum // of that hand-in

	unshown bool // it had a microbatch without showing a sketch
	// At some time its probation has kept microbatches from it, and at some time it could have had some.
	excused, engaged bool
	showing, cleared uint64
	sketches         []*pb.Sketch // the first that it sat down with, and one that differs
	satIn            uint64       // the life in which it first did, or 0 if only an earlier leader heard that
}

// New returns a crew of which so many different states are recorded at most.
func New(key pipeline.Key, ids []uint64, mostCamps int) *Crew {
	c := &Crew{IDs: ids, Stints: map[uint64]*Stint{}, Recorded: &pb.Passage{Plan: key.Plan, Step: key.Step, Ahead: key.Ahead}, mostCamps: mostCamps}
	for _, id := range ids {
		c.Stints[id] = &Stint{}
	}
	return c
}

// Inherit takes an earlier leader's record.
func (c *Crew) Inherit(stored *pb.Passage) {
	for _, camp := range stored.Workings {
		for _, was := range camp.Voters {
			if stint := c.Stints[was.Id]; stint != nil {
				stint.engaged = true
				c.noteWorking(was.Id, 0, camp.Sketch)
			}
		}
	}
	for _, share := range stored.Shares {
		if stint := c.Stints[share.Id]; stint != nil {
			stint.NoteSum(share.HandIn, share.Sum)
		}
	}
	c.Recorded.Barred, c.Stored = slices.Clone(stored.Barred), stored
}

// Hear takes any peer's shift of the step, or nil. It must have each as it arrives, as one of a later life may overtake it.
func (c *Crew) Hear(id, life uint64, shift *pb.Shift) {
	stint := c.Stints[id]
	if shift == nil || stint == nil {
		return
	}
	shows := shift.Sketch != nil && drift.Check(shift.Sketch) == nil
	if shows {
		c.noteWorking(id, life, shift.Sketch)
		stint.showing = shift.Showing
	}
	if shift.Load.GetTaken() > 0 && !stint.WasExcused() {
		stint.Life, stint.unshown = cmp.Or(stint.Life, life), stint.unshown || !shows
	}
}

// noteWorking has each state recorded once, with the first to show it.
func (c *Crew) noteWorking(id, life uint64, sketch *pb.Sketch) {
	stint := c.Stints[id]
	isNew := !slices.ContainsFunc(stint.sketches, func(other *pb.Sketch) bool { return areAlike(sketch, other) })
	if isNew && len(stint.sketches) == 2 {
		return
	}
	if len(stint.sketches) == 0 {
		stint.satIn = life
	}
	if isNew {
		stint.sketches = append(stint.sketches, sketch)
	}
	isKnown := slices.ContainsFunc(c.Recorded.Workings, func(camp *pb.Camp) bool { return areAlike(sketch, camp.Sketch) })
	if !isKnown && len(c.Recorded.Workings) < c.mostCamps && !stint.WasExcused() {
		c.Recorded.Workings = append(c.Recorded.Workings, &pb.Camp{Sketch: sketch, Voters: []*pb.Volunteer{{Id: id}}})
	}
}

func areAlike(sketch, other *pb.Sketch) bool {
	return other != nil && !drift.Between(sketch, other).Diverged()
}

// ClearShowings returns the peers that may now begin.
func (c *Crew) ClearShowings() (news []uint64) {
	for _, id := range c.IDs {
		if stint := c.Stints[id]; stint.cleared != stint.showing && c.IsStored() {
			stint.cleared, news = stint.showing, append(news, id)
		}
	}
	return news
}

// Bar has the ledger say that a peer's microbatches are dealt again, so that no leader counts that peer too.
// It reports whether that is new, and the peer one of this crew.
func (c *Crew) Bar(id uint64) bool {
	if c.Stints[id] == nil || slices.Contains(c.Recorded.Barred, id) {
		return false
	}
	c.Recorded.Barred = append(c.Recorded.Barred, id)
	return true
}

// IsStored reports whether the ledger has all that is recorded.
func (c *Crew) IsStored() bool {
	return len(c.Stored.GetWorkings()) >= len(c.Recorded.Workings) && len(c.Stored.GetBarred()) >= len(c.Recorded.Barred)
}

// NoteExcused takes whether the peer's probation keeps microbatches from it just now.
func (s *Stint) NoteExcused(is bool) { s.excused, s.engaged = s.excused || is, s.engaged || !is }

// WasExcused reports whether it has done so all along.
func (s *Stint) WasExcused() bool { return s.excused && !s.engaged }

// Cleared is as in pb.Course.
func (s *Stint) Cleared() uint64 { return s.cleared }

// SatInAnotherLife reports whether the peer has sat down to the microbatches in a life other than this.
func (s *Stint) SatInAnotherLife(life uint64) bool { return len(s.sketches) > 0 && s.satIn != life }

// NeverShowed reports whether it had microbatches, and showed no sketch at all.
func (s *Stint) NeverShowed() bool { return s.unshown && len(s.sketches) == 0 && !s.WasExcused() }

// Strayed reports whether it could work on a state that is neither the right one, nor that of its hand-in. The latter may be nil.
func (s *Stint) Strayed(right, handedIn *pb.Sketch) bool {
	isThird := func(sketch *pb.Sketch) bool { return !areAlike(sketch, handedIn) && !areAlike(sketch, right) }
	return right != nil && !s.WasExcused() && slices.ContainsFunc(s.sketches, isThird)
}
