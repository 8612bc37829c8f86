package crew

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// To leave a diverged replica's gradient out is not enough, as the other stages' were computed from what it passed on.
// It may never contribute, so it shows its sketch when it asks for microbatches. That is no vote.
// It begins only once the ledger has that state, or one like it.

// So many different states are recorded at most, so that a stage in which all differ still fits a write.
const mostRecorded = 16

func (s *Stint) noteShowing(ask *pb.Ask) {
	if ask.Sketch == nil || drift.Check(ask.Sketch) != nil {
		s.isUnshown = s.isUnshown || ask.Serves
		return
	}
	s.showing = ask.Showing
	s.note(ask.Sketch)
}

func (s *Stint) note(sketch *pb.Sketch) {
	isKnown := slices.ContainsFunc(s.sketches, func(other *pb.Sketch) bool { return areAlike(sketch, other) })
	if !isKnown && len(s.sketches) < 2 {
		s.sketches, s.cleared = append(s.sketches, sketch), 0
	}
}

func areAlike(sketch, other *pb.Sketch) bool {
	return other != nil && !drift.Between(sketch, other).Diverged()
}

// Clear has the states of those who work recorded, each once, and returns the peers that may now begin.
// That need not wait for the step to open.
func (c *Crew) Clear() (news []uint64) {
	for _, id := range c.IDs {
		stint := c.Stints[id]
		if stint.cleared == stint.showing || (!stint.mayWork && !stint.HasWorked) {
			continue
		}
		for _, sketch := range stint.sketches {
			isKnown := slices.ContainsFunc(c.recorded, func(camp *pb.Camp) bool { return areAlike(sketch, camp.Sketch) })
			if !isKnown && len(c.recorded) < mostRecorded {
				c.recorded = append(c.recorded, &pb.Camp{Sketch: sketch, Voters: []*pb.Volunteer{{Id: id}}})
			}
		}
		if c.IsStored() {
			stint.cleared, news = stint.showing, append(news, id)
		}
	}
	return news
}

// Cleared is as in pb.Assignment. The state of a peer that has no seat can do no harm.
func (s *Stint) Cleared() uint64 {
	if !s.HasWorked && !s.mayWork {
		return s.showing
	}
	return s.cleared
}

// IsStored reports whether the ledger has all that is recorded.
func (c *Crew) IsStored() bool { return c.stored >= len(c.recorded) }

// ToRecord is what the next leader is to be left.
func (c *Crew) ToRecord() *pb.Passage {
	return &pb.Passage{Plan: c.key.Plan, Step: c.key.Step, Ahead: c.key.Base+1 < c.key.Step, Workings: slices.Clip(c.recorded)}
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
	c.recorded, c.stored = slices.Clone(stored.Workings), len(stored.Workings)
	for _, camp := range stored.Workings {
		for _, was := range camp.Voters {
			if stint := c.Stints[was.Id]; stint != nil {
				stint.HasWorked = true
				stint.note(camp.Sketch)
			}
		}
	}
}

// NeverShowed reports whether it has worked, and shown no sketch at all.
func (s *Stint) NeverShowed() bool { return s.HasWorked && s.isUnshown && len(s.sketches) == 0 }

// Strayed reports whether it has shown a state that is neither the right one, nor that of its hand-in. The latter may be nil.
func (s *Stint) Strayed(right, handedIn *pb.Sketch) bool {
	isThird := func(sketch *pb.Sketch) bool { return !areAlike(sketch, handedIn) && !areAlike(sketch, right) }
	return right != nil && slices.ContainsFunc(s.sketches, isThird)
}
