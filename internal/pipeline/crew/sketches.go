package crew

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/alarm"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// To leave a diverged replica's gradient out is not enough, as the other stages' were computed from what it passed on.
// So it shows its sketch when it asks for microbatches, and begins only once another bears that out, or none is to be had in time.
// It may never contribute, so the ledger must first have that state, or one like it.

// So many different states are recorded at most, so that a stage in which all differ still fits a write.
const mostRecorded = 16

// A State is what a trainer has shown: its sketch after some step.
type State struct {
	After  uint64
	Sketch *pb.Sketch
}

func (s State) isLike(other State) bool {
	return s.After == other.After && areAlike(s.Sketch, other.Sketch)
}

func areAlike(sketch, other *pb.Sketch) bool {
	return other != nil && !drift.Between(sketch, other).Diverged()
}

// A working is a state on which passes may have been run, with the first peer to show it.
type working struct {
	State
	by uint64
}

func (c *Crew) noteShowing(id uint64, ask *pb.Ask) {
	s := c.Stints[id]
	switch {
	case ask.Sketch == nil || drift.Check(ask.Sketch) != nil:
		s.isUnshown = s.isUnshown || ask.Serves
	case ask.Showing != s.showing:
		s.showing, s.shown, s.isAccepted = ask.Showing, State{max(c.key.Base, ask.GetBase()), ask.Sketch}, false
		s.isTrusted, s.shownAt = false, time.Time{}
		if ask.Waits && c.MayHaveUsed(id, s.shown.After) { // its state has changed amid the microbatches
			c.use(id, s.shown)
		}
	}
	s.isAccepted = s.isAccepted || ask.Waits // it takes no more tasks
}

// Unproven is the state on which the peer would begin. Its sketch is nil if there is none, or the peer may begin already.
func (s *Stint) Unproven() State {
	if s.isAccepted {
		return State{}
	}
	return s.shown
}

// use keeps a peer's first state after each step, and two that differ.
func (c *Crew) use(id uint64, state State) {
	s := c.Stints[id]
	ofOtherStep := func(other State) bool { return other.After != state.After }
	if !slices.ContainsFunc(s.used, state.isLike) && len(slices.DeleteFunc(slices.Clone(s.used), ofOtherStep)) < 3 {
		s.used = append(s.used, state)
	}
	if !slices.ContainsFunc(c.recorded, func(w working) bool { return w.isLike(state) }) && len(c.recorded) < mostRecorded {
		c.recorded = append(c.recorded, working{state, id})
	}
}

// Clear has the states of those who work recorded, each once, and returns the peers that may now begin.
// That need not wait for the step to open.
func (c *Crew) Clear() (news []uint64) {
	for _, id := range c.IDs {
		s := c.Stints[id]
		if s.Unproven().Sketch != nil && s.isTrusted && s.serves && (s.mayWork || s.HasWorked) {
			s.isAccepted = true
			c.use(id, s.shown)
		}
		if s.isAccepted && s.cleared != s.showing && c.IsStored() {
			s.cleared, news = s.showing, append(news, id)
		}
	}
	return news
}

// Cleared is as in pb.Assignment.
func (s *Stint) Cleared() uint64 { return s.cleared }

// IsStored reports whether the ledger has all that is recorded.
func (c *Crew) IsStored() bool { return c.stored >= len(c.recorded) }

// ToRecord is what the next leader is to be left.
func (c *Crew) ToRecord() *pb.Passage {
	record := &pb.Passage{Plan: c.key.Plan, Step: c.key.Step, Ahead: uint32(c.key.Step - 1 - c.key.Base)}
	for _, w := range c.recorded {
		record.Workings = append(record.Workings, &pb.Camp{Sketch: w.Sketch, Voters: []*pb.Volunteer{{Id: w.by}}, Newer: uint32(w.After - c.key.Base)})
	}
	return record
}

func (c *Crew) isIn(stored *pb.Passage) bool {
	own := c.ToRecord()
	return stored.Plan == own.Plan && stored.Step == own.Step && stored.Ahead == own.Ahead
}

// NoteStored takes a record of any step.
func (c *Crew) NoteStored(stored *pb.Passage) {
	if c.isIn(stored) {
		c.stored = len(stored.Workings)
	}
}

// Inherit takes an earlier leader's record of any step. A state's first peer stands for all that have shown it.
func (c *Crew) Inherit(stored *pb.Passage) {
	if !c.isIn(stored) {
		return
	}
	c.recorded = nil
	for _, camp := range stored.Workings {
		w := working{State{c.key.Base + uint64(camp.Newer), camp.Sketch}, camp.Voters[0].Id}
		c.recorded = append(c.recorded, w)
		if c.Stints[w.by] != nil {
			c.Stints[w.by].HasWorked = true
			c.use(w.by, w.State)
		}
	}
	c.stored, c.inherited = len(c.recorded), len(c.recorded)
}

// MayHaveUsed reports whether a peer may have run passes on its state after some step. An earlier leader has not said who did,
// but nobody was cleared on a state that is unlike all in its record. One that shows none is doubted only if its hand-in is of that state.
func (c *Crew) MayHaveUsed(id, after uint64) bool {
	s := c.Stints[id]
	wasOpenToIt := func(w working) bool {
		return w.After == after && (s.waits || w.isLike(s.shown) || (s.shown.Sketch == nil && after+1 == c.key.Step))
	}
	return s != nil && s.HasWorked && (s.isUnshown || slices.ContainsFunc(c.recorded[:c.inherited], wasOpenToIt) ||
		slices.ContainsFunc(s.used, func(state State) bool { return state.After == after }))
}

// review says whether the peer may begin on what it shows. It waits for a second word while one is likely to come, and at most so long.
func (s *Stint) review(now time.Time, finding alarm.Finding, hasCompany bool, longest time.Duration) {
	s.shownAt = cmp.Or(s.shownAt, now)
	waits := finding == alarm.Disputed || (finding == alarm.Alone && hasCompany)
	s.isTrusted = (!waits || now.Sub(s.shownAt) > longest) && (finding != alarm.Outvoted || s.mayWork)
}

// NeverShowed reports whether it has worked, and shown no sketch at all.
func (s *Stint) NeverShowed() bool {
	return s.HasWorked && s.isUnshown && s.shown.Sketch == nil && s.used == nil
}

// UsedAfter lists the states after some step on which it may have worked.
func (s *Stint) UsedAfter(step uint64) (sketches []*pb.Sketch) {
	for _, state := range s.used {
		if s.HasWorked && state.After == step {
			sketches = append(sketches, state.Sketch)
		}
	}
	return sketches
}
