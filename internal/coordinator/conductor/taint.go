package conductor

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// In a pipeline, to leave a diverged replica's gradient out is not enough, as the other stages' were computed from what
// it passed on. It may never hand in, so it shows its sketch when it sits down to the microbatches. That is no vote.
// It begins only once the ledger has that state, or one like it.

// noteWorkings takes the sketches of any report as it arrives, as one of a later life may overtake it.
func (c *Conductor) noteWorkings(id uint64, report *pb.Report) {
	for _, p := range c.passages {
		shift, crew := p.In(report), p.crewOf(id)
		if shift == nil || crew == nil {
			continue
		}
		stint, shows := crew.stints[id], shift.Sketch != nil && drift.Check(shift.Sketch) == nil
		if stint.finished = cmp.Or(shift.Finished, stint.finished); shows {
			crew.noteWorking(id, report.Life, shift.Sketch)
			stint.showing = shift.Showing
		}
		if shift.Load.GetTaken() > 0 && !stint.wasExcused() {
			stint.life, stint.unshown = cmp.Or(stint.life, report.Life), stint.unshown || !shows
		}
	}
}

// noteWorking has each state recorded once, with the first to show it.
func (c *crew) noteWorking(id, life uint64, sketch *pb.Sketch) {
	stint, recorded := c.stints[id], c.recorded
	isAlike := func(other *pb.Sketch) bool { return !drift.Between(sketch, other).Diverged() }
	isNew := !slices.ContainsFunc(stint.sketches, isAlike)
	if isNew && len(stint.sketches) == 2 {
		return
	}
	if len(stint.sketches) == 0 {
		stint.satIn = life
	}
	if isNew {
		stint.sketches = append(stint.sketches, sketch)
	}
	isKnown := slices.ContainsFunc(recorded.Workings, func(camp *pb.Camp) bool { return isAlike(camp.Sketch) })
	if !isKnown && len(recorded.Workings) < recordedCamps && !stint.wasExcused() {
		recorded.Workings = append(recorded.Workings, &pb.Camp{Sketch: sketch, Voters: []*pb.Volunteer{{Id: id}}})
	}
}

// clearShowings returns the peers that may now begin.
func (c *crew) clearShowings() (news []uint64) {
	for _, id := range c.ids {
		if stint := c.stints[id]; stint.cleared != stint.showing && c.isStored() {
			stint.cleared, news = stint.showing, append(news, id)
		}
	}
	return news
}

func (c *crew) inheritWorkings(camps []*pb.Camp) {
	for _, camp := range camps {
		for _, was := range camp.Voters {
			if stint := c.stints[was.Id]; stint != nil {
				stint.engaged = true
				c.noteWorking(was.Id, 0, camp.Sketch)
			}
		}
	}
}

// workedAstray reports whether a seat sat down to the microbatches with a state that is not the stage's, and no hand-in has shown or may yet show that.
func (s *stage) workedAstray(seat *seat) bool {
	right, own := s.tally.Winner.GetSketch(), seat.sketch()
	if s.passage != nil && s.passage.Ahead {
		right, own = s.last.Sketch, nil // the last step's hand-ins have shown that state
	} else if seat.isActive() && !seat.Known() {
		return false
	}
	return right != nil && !seat.wasExcused() && slices.ContainsFunc(seat.stint().sketches, func(sketch *pb.Sketch) bool {
		isAlike := func(other *pb.Sketch) bool { return other != nil && !drift.Between(sketch, other).Diverged() }
		return !isAlike(own) && !isAlike(right)
	})
}

// whyTainted says why no stage of a pipeline may apply the step, or is empty. It does not matter why the replica is out.
func (s *stage) whyTainted() string {
	if !s.isPipelined() {
		return ""
	}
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

// workedUnchecked reports whether a seat is out, and has shown no sketch of the state on which it did microbatches, where
// others have. Once two replicas have agreed on one, its peer gives such a trainer no tasks.
func (s *stage) workedUnchecked(seat *seat) bool {
	isOut := (!seat.isMember() && seat.sketch() == nil) || seat.stint().life != seat.last.GetLife()
	return seat.stint().unshown && isOut && s.tally.Winner != nil && len(seat.stint().sketches) == 0 && !seat.wasExcused()
}

func (s *stage) hasSpoilt(seat *seat) bool {
	return s.workedAstray(seat) || (s.hasDiverged(seat) && seat.didMicrobatches())
}

// stoodStill reports whether a member's trainer stopped for so long that the microbatches were ended without its backward passes.
// The later stages have counted those, and cannot take them out again. A patience is a deadline at least, and may begin before the pause.
func (s *seat) stoodStill() bool {
	return s.stage.isPipelined() && s.isMember() && s.Known() && !s.wasExcused() && float64(s.shift().GetStoodStillS()) > s.stage.deadline.Seconds()/2
}

// whyUneven says why the stages have counted different microbatches though a receipt would not show it, or is empty.
func (s *stage) whyUneven() string {
	if i := slices.IndexFunc(s.seats, (*seat).stoodStill); i >= 0 {
		return fmt.Sprintf("the trainer of %s stood still for %.0f s, so the stages have counted different microbatches: "+
			"if that recurs, find out what holds it up, or set a longer deadline", s.seats[i].name, s.seats[i].shift().StoodStillS)
	}
	if i := slices.IndexFunc(s.seats, func(seat *seat) bool { return seat.stint().hasSplit != "" }); i >= 0 {
		return s.seats[i].stint().hasSplit
	}
	return ""
}
