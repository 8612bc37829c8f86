package conductor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// In a pipeline, to leave a diverged replica's gradient out is not enough, as the other stages' were computed from what
// it passed on. It may never hand in, so it shows its sketch when it sits down to the microbatches. That is no vote.
// It begins only once the ledger has that state, or one like it.

// workings are the states on which a step's microbatches were done, under one plan.
type workings struct {
	bySeat map[*seat][]*pb.Sketch // the first, and one that differs
	lives  map[*seat]uint64       // in which each first sat down, or 0 if only an earlier conductor heard that
	// distinct has each state once, with the first to show it. It is what the next conductor is left.
	distinct []*pb.Camp
	stored   int // of those
}

// noteWorking takes the sketch of any report as it arrives, as one of a later life may overtake it.
func (v *volunteer) noteWorking(life uint64, shift *pb.Shift) {
	seat := v.seat
	if seat == nil || shift == nil || !seat.stage.isAt(shift.Plan, shift.Step) {
		return
	}
	shows := shift.Sketch != nil && drift.Check(shift.Sketch) == nil
	if shows {
		seat.stage.workings.note(seat, life, shift.Sketch)
		seat.showing = shift.Showing
	}
	if shift.Load.GetTaken() > 0 && !seat.wasExcused() {
		seat.stint.life, seat.stint.unshown = cmp.Or(seat.stint.life, life), seat.stint.unshown || !shows
	}
}

func (w *workings) note(from *seat, life uint64, sketch *pb.Sketch) {
	isAlike := func(other *pb.Sketch) bool { return !drift.Between(sketch, other).Diverged() }
	isNew := !slices.ContainsFunc(w.bySeat[from], isAlike)
	if isNew && len(w.bySeat[from]) == 2 {
		return
	}
	if w.bySeat == nil {
		w.bySeat, w.lives = map[*seat][]*pb.Sketch{}, map[*seat]uint64{}
	}
	if len(w.bySeat[from]) == 0 {
		w.lives[from] = life
	}
	if isNew {
		w.bySeat[from] = append(w.bySeat[from], sketch)
	}
	isKnown := slices.ContainsFunc(w.distinct, func(camp *pb.Camp) bool { return isAlike(camp.Sketch) })
	if !isKnown && len(w.distinct) < recordedCamps && !from.wasExcused() {
		w.distinct = append(w.distinct, &pb.Camp{Sketch: sketch, Voters: []*pb.Volunteer{{Id: from.id}}})
	}
}

func (s *stage) isAt(plan, step uint64) bool { return plan == s.plan.GetVersion() && step == s.step }

// clearShowings tells the peers that may begin.
func (s *stage) clearShowings(now time.Time) {
	for _, seat := range s.seats {
		if seat.cleared != seat.showing && s.workings.stored >= len(s.workings.distinct) && seat.hello != nil {
			seat.cleared = seat.showing
			s.order(seat.volunteer, now, &pb.Order{})
		}
	}
}

func (s *stage) inheritWorkings(camps []*pb.Camp) {
	for _, camp := range camps {
		for _, was := range camp.Voters {
			if seat := s.seatOf[was.Id]; seat != nil {
				seat.engagedIn = s.step
				s.workings.note(seat, 0, camp.Sketch)
			}
		}
	}
	s.workings.stored = len(s.workings.distinct)
}

// workedAstray reports whether a seat sat down to the microbatches with a state that is not the stage's, and no hand-in has shown or may yet show that.
func (s *stage) workedAstray(seat *seat) bool {
	winner := s.tally.Winner
	if winner == nil || (seat.isActive() && !seat.Known()) || seat.wasExcused() {
		return false
	}
	return slices.ContainsFunc(s.workings.bySeat[seat], func(sketch *pb.Sketch) bool {
		isAlike := func(other *pb.Sketch) bool { return other != nil && !drift.Between(sketch, other).Diverged() }
		return !isAlike(seat.sketch()) && !isAlike(winner.Sketch)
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
	isOut := (!seat.isMember() && seat.sketch() == nil) || seat.stint.life != seat.last.GetLife()
	return seat.stint.unshown && isOut && s.tally.Winner != nil && len(s.workings.bySeat[seat]) == 0 && !seat.wasExcused()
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
			"if that recurs, find out what holds it up, or set a longer deadline", s.seats[i].name, s.seats[i].last.Shift.StoodStillS)
	}
	if i := slices.IndexFunc(s.seats, func(seat *seat) bool { return seat.stint.hasSplit != "" }); i >= 0 {
		return s.seats[i].stint.hasSplit
	}
	return ""
}
