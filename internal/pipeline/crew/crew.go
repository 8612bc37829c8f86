// Package crew is what a leader knows of a pipeline's workers beside the step's table: who may be given microbatches and
// how many (roster, form), on which states they have worked (sketches), and who is to blame for a false
// weight (weight). It is pure.
package crew

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
)

// A Crew is one stage's peers in one step, under one plan and on one base. It exists before the step opens.
type Crew struct {
	// IDs are in the plan's order.
	IDs    []uint64
	Stints map[uint64]*Stint

	key   step.Key // with no entry
	stage int
	// recorded is what the ledger must have before it takes effect. It has the first stored, and an earlier leader's are the first inherited.
	recorded          []working
	stored, inherited int
	// Since when one trainer has been ready while the step was needed, and half of them.
	firstReadyAt, halfReadyAt time.Time
}

// A Stint is one peer's part.
type Stint struct {
	// HasWorked says that it has had a seat, or may have had one under an earlier leader.
	HasWorked bool
	// IsFenced says that it has none left, as of the last roster.
	IsFenced bool
	// Misweighed is what is held against its weight, or nil.
	Misweighed *Blame

	// serves and waits are as in its last ask. One that has asked and does neither has gone.
	hasAsked, serves, waits bool
	cannotRepeat            bool
	base                    *uint64 // of that ask, if it names one
	// As of the last roster: it could be given cells, and may begin on the state that it shows.
	mayWork, isTrusted bool

	isUnshown        bool // it has served without showing a sketch
	shown            State
	shownAt          time.Time
	isAccepted       bool // that state is cleared once the record is stored
	showing, cleared uint64
	used             []State
}

// New takes a key that names no entry.
func New(key step.Key, stage int, ids []uint64) *Crew {
	c := &Crew{IDs: ids, Stints: map[uint64]*Stint{}, key: key, stage: stage}
	for _, id := range ids {
		c.Stints[id] = &Stint{}
	}
	return c
}

// Hear takes any peer's report, which may be nil. It must have each as it arrives, as one of a later life may overtake it.
func (c *Crew) Hear(id uint64, report *pb.WorkReport) {
	stint := c.Stints[id]
	if stint == nil {
		return
	}
	stint.serves, stint.waits = false, false
	for _, ask := range report.GetAsks() {
		switch {
		case ask.Step != c.key.Step:
		case ask.Outdated:
			stint.hasAsked = false
		case ask.Base == nil || (c.key.Takes(*ask.Base) && int(ask.Stage) == c.stage):
			stint.hasAsked, stint.serves, stint.waits = true, ask.Serves, ask.Waits
			stint.cannotRepeat, stint.base = ask.CannotRepeat, ask.Base
			c.noteShowing(id, ask)
		default: // it asked before an abort, and may wait for the step's end without having asked again
			stint.waits, stint.base = ask.Waits, nil
		}
	}
}

// IsThere reports whether the peer's trainer takes the step's tasks, or waits for its end.
func (s *Stint) IsThere() bool { return s.serves || s.waits }

// HasGone reports whether the peer's trainer has asked for the step, and has since frozen, ended or given it up.
func (s *Stint) HasGone() bool { return s.hasAsked && !s.IsThere() }

// IsThereAfter is IsThere, unless the trainer has asked before it had applied some step.
func (s *Stint) IsThereAfter(applied uint64) bool {
	return s.IsThere() && (s.base == nil || *s.base >= applied)
}

// LacksMost reports whether most of those who are counted on have yet to ask, as of the last roster.
func (c *Crew) LacksMost() bool {
	lacking := 0
	for _, stint := range c.Stints {
		if stint.IsReady() {
			lacking--
		} else if stint.mayWork {
			lacking++
		}
	}
	return lacking > 0
}

// Has reports whether there is a stint of some kind.
func (c *Crew) Has(is func(*Stint) bool) bool {
	for _, stint := range c.Stints {
		if is(stint) {
			return true
		}
	}
	return false
}

// IsReady reports whether the peer could begin at once, as of the last roster.
func (s *Stint) IsReady() bool { return s.serves && s.mayWork && s.isTrusted }

// MayWork reports whether it could, or is expected to, soon. It is false of nil.
func (s *Stint) MayWork() bool { return s != nil && s.mayWork }

// Waits reports whether its trainer will take no task, and can go on only once the step has ended.
func (s *Stint) Waits() bool { return s.waits }
