package conductor

import (
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint/alarm"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
)

// A step is tainted if some replica did microbatches on wrong weights: see package crew.

// findingOn takes the state on which a replica would begin. Where no vote could outweigh it, nothing is gained by a wait.
func (s *stage) findingOn(id uint64, shown crew.State) alarm.Finding {
	if shown.Sketch == nil || s.last.GetSketch() == nil {
		return alarm.BorneOut
	}
	if shown.After+1 < s.step { // the last step's hand-ins have shown that state
		if drift.Between(shown.Sketch, s.last.Sketch).Diverged() {
			return alarm.Outvoted
		}
		return alarm.BorneOut
	}
	_, archive, scriptFollows := s.audit()
	switch finding := s.ballot.Find(id, shown.Sketch, archive); {
	case scriptFollows && len(s.seats) > 1, finding == alarm.Outvoted:
		return finding
	case finding == alarm.BorneOut || len(s.seats) < 3:
		return alarm.BorneOut
	}
	return alarm.Alone
}

// workedAstray reports whether a seat sat down to the microbatches with a state that is not the stage's, and no hand-in has shown or may yet show that.
func (s *stage) workedAstray(seat *seat) bool {
	stint, mayShow := seat.stint(), seat.isActive() && !seat.Known()
	return stint.Strayed(crew.State{After: s.step - 2, Sketch: s.last.GetSketch()}, nil) ||
		(!mayShow && stint.Strayed(crew.State{After: s.step - 1, Sketch: s.tally.Winner.GetSketch()}, seat.sketch()))
}

// whyTainted says why no stage of a pipeline may apply the step, or is empty. It does not matter why the replica is out.
func (s *stage) whyTainted() string {
	for _, seat := range s.seats {
		if s.hasSpoilt(seat) {
			return fmt.Sprintf("%s did microbatches on other weights than its stage's, which spoils every stage's gradient: "+
				"it reloads; if that recurs, check its training loop and its hardware", seat.name)
		}
		if s.workedUnchecked(seat) {
			return fmt.Sprintf("%s did microbatches on weights that nobody could check: have its trainer send its sketch with `pipeline` too", seat.name)
		}
	}
	return ""
}

// workedUnchecked reports whether a seat has shown no sketch of the state on which it did microbatches, where others have,
// and no hand-in of it will. Once two replicas have agreed on one, its peer gives such a trainer no tasks.
func (s *stage) workedUnchecked(seat *seat) bool {
	return seat.stint().NeverShowed() && seat.sketch() == nil && !seat.isExpected() && s.tally.Winner != nil
}

// hasSpoilt is false of a replica that has gone wrong in the last update, and has computed only on the state before.
func (s *stage) hasSpoilt(seat *seat) bool {
	hasUsed := func(c *crew.Crew) bool { return c.MayHaveUsed(seat.id, s.step-1) }
	return s.workedAstray(seat) || (s.hasDiverged(seat) && slices.ContainsFunc(s.crews(), hasUsed))
}
