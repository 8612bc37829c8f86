package step

import (
	"slices"
	"time"
)

const (
	// However short the deadline, a trainer has half of this for a task, and all of it for its first, which may compile a model.
	leastPatience = 20 * time.Second
	// No peer's word on its slowness, and no count that rises without a cell to show for it, gains a step more deadlines than this.
	mostDeadlines = 10
)

// A standstill is how the oldest step as a whole is getting on.
type standstill struct {
	// Since any of its workers has moved, in whatever step. Since it has had more cells than ever, so that no repair restarts that.
	// And for how much of that a stage has had no trainer.
	still, barren, unmanned time.Duration
	mostDone                int
	// These bound those three.
	patience, longest, deadline time.Duration
	// reducing is for how long it has had all its cells.
	reducing time.Duration
	// These are -1 if there is none. In a wedged stage, all trainers have stood still for a deadline, whatever other stages do.
	unmannedStage, wedgedStage int
	asOldest                   time.Duration
}

// done grows with each cell that a seat counts, and each that it contributes.
func (s *seat) done() int { return 2*s.owes.CountWithout() - s.left() - s.unsent() }

// age lets time pass for the oldest step. A round has its own hard end.
func (s *Step) age(w watch) {
	done, hasMoved, slowestS := 0, false, 0.0
	var microbatchesS []float64
	for _, seat := range s.seats {
		done += seat.done()
		if p := w.paces[seat.Worker]; p != nil && !seat.isFenced() {
			hasMoved, microbatchesS = hasMoved || p.hasMoved, append(microbatchesS, p.microbatchS)
			if seat.unsent() > 0 {
				slowestS = max(slowestS, p.microbatchS)
			}
		}
	}
	s.deadline, s.asOldest = w.deadline, s.asOldest+w.passed
	s.longest = max(leastPatience, mostDeadlines*w.deadline, seconds(leastMicrobatches*float64(s.Positions())*lowerMedian(microbatchesS)))
	s.patience = min(max(leastPatience, w.deadline, seconds(leastMicrobatches*slowestS)), s.longest)
	s.still, s.unmanned, s.barren = s.still+w.passed, s.unmanned+w.passed, s.barren+w.passed
	if s.phase == Reducing {
		s.reducing += w.passed
	}
	if done > s.mostDone || s.phase != Computing {
		s.mostDone, s.barren, s.unmanned, hasMoved = max(s.mostDone, done), 0, 0, true
	}
	s.unmannedStage, s.wedgedStage = -1, -1
	for stage, candidates := range w.rosters[0] {
		isThere := func(c Candidate) bool { return c.works() && !c.IsUnready }
		mayGoOn := func(c Candidate) bool { return isThere(c) && !s.isWedged(w.paces[c.Worker]) }
		switch _, areAll := s.Members(stage); {
		case areAll:
		case !slices.ContainsFunc(candidates, isThere):
			s.unmannedStage = stage
		case !slices.ContainsFunc(candidates, mayGoOn):
			s.wedgedStage = stage
		}
	}
	if hasMoved {
		s.still = 0
	}
	if s.unmannedStage < 0 {
		s.unmanned = 0
	}
	s.findSwallower(w)
}

func (s *standstill) isWedged(p *pace) bool {
	least := leastPatience
	if p.hasWorked {
		least /= 2
	}
	return p.stood() > min(max(least, s.deadline, seconds(leastMicrobatches*p.microbatchS)), s.longest)
}

// overdue is nil while the step may wait.
func (s *standstill) overdue() *Abort {
	const advice = "check the workers' links and trainers, or set a longer deadline"
	switch {
	case s.unmanned > s.deadline, s.unmanned > 0 && s.still > s.patience:
		return abortf(NoWorker, s.unmannedStage, "none of the stage's trainers took its microbatches for %v: check their scripts, or bring more volunteers", s.deadline)
	case s.wedgedStage >= 0 && s.asOldest > s.deadline:
		return abortf(Overdue, s.wedgedStage, "no trainer of the stage got further within the deadline of %v: %s", s.deadline, advice)
	case s.still > s.patience:
		return abortf(Overdue, 0, "no microbatch got further for %v: %s", s.patience, advice)
	case s.barren > s.longest:
		return abortf(Overdue, 0, "no microbatch was finished for %v: %s", s.longest, advice)
	}
	return nil
}

// IsHeldUp reports whether the oldest step has stood still for longer than its workers should need.
func (s *Step) IsHeldUp() bool {
	return s.phase == Computing && s.still > max(besideOne, s.patience-max(leastPatience, s.deadline))
}
