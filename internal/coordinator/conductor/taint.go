package conductor

import "fmt"

// A step is tainted if some replica did microbatches on wrong weights: see package crew.

// workedAstray reports whether a seat sat down to the microbatches with a state that is not the stage's, and no hand-in has shown or may yet show that.
func (s *stage) workedAstray(seat *seat) bool {
	right, own := s.tally.Winner.GetSketch(), seat.sketch()
	if s.oldest().isAhead() {
		right, own = s.last.Sketch, nil // the last step's hand-ins have shown that state
	} else if seat.isActive() && !seat.Known() {
		return false
	}
	return seat.stint().Strayed(right, own)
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

func (s *stage) hasSpoilt(seat *seat) bool {
	return seat.stint().HasWorked && (s.workedAstray(seat) || s.hasDiverged(seat))
}
