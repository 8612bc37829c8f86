package step

import (
	"math"
	"slices"
)

func (r Record) changes() bool { return len(r.Fences)+len(r.Grants) > 0 || !isEmpty(r.Skipped) }

// repair returns the record that fences whoever is lost, and finds new holders for their cells and for those that are yielded.
// That is the one rule, for every fault at every moment. It returns an abort where that cannot help.
func (s *Step) repair(roster [][]Candidate, rounds []Round, forgo float64) (Record, *Abort) {
	// Yields stand while some microbatch is being given up, as a grant would end them.
	unwanted := s.unwanted()
	r, yieldsStand := Record{Key: s.key, Skipped: s.skippable(unwanted)}, !isEmpty(unwanted)
	for stage := range s.stages {
		row, isListed := &s.stages[stage], map[Worker]bool{}
		for _, candidate := range roster[stage] {
			isListed[candidate.Worker] = true
		}
		vacant, mayForgo := slices.Clone(row.unheld), int(forgo*float64(s.Width(stage)))-row.forgone.CountWithout()
		var yields []Share
		var offered Set
		for _, number := range row.seats {
			seat := s.seat(number)
			var needed Set
			if !yieldsStand {
				needed = s.leftOutTwice(seat)
			}
			fence := seat.fence(isListed[seat.Worker], needed, rounds[stage])
			if overlap(fence.Refused, row.refused) {
				return r, abortf(RefusedTwice, stage, "two workers of stage %d got no sound gradient from one microbatch: check the data, the model and the learning rate", stage)
			}
			if fence.Fault != 0 {
				fence.Forgone = seat.forgoes(fence, mayForgo)
				mayForgo -= fence.Forgone.CountWithout()
				r.Fences = append(r.Fences, fence)
				vacant.AddAll(seat.holds)
			} else if cells := seat.offered(); !isEmpty(cells) && !yieldsStand {
				offered.AddAll(cells)
				yields = append(yields, Share{number, without(cells.Intersect(seat.owes), seat.counted)})
			}
		}
		vacant.AddAll(offered)
		vacant.RemoveAll(s.cellsOf(stage, r.Skipped))
		if isEmpty(vacant) {
			continue
		}
		if takers := s.takers(roster[stage], r.Fences); len(takers) > 0 {
			for i, t := range takers {
				takers[i].left += int(min(t.UploadS*t.Rate, math.MaxInt32))
			}
			r.Yields = append(r.Yields, yields...)
			s.divide(&r, stage, vacant, evened(quickest(takers, vacant.CountWithout()), vacant.CountWithout()))
		} else if offered.AddAll(row.unheld); !s.mayGetATaker(roster[stage], r.Fences) && s.isNeeded(offered) {
			return r, s.lacksWorkers(stage, r.Fences)
		}
	}
	return r, nil
}

// Lost counts the cells that fences have taken from a stage's seats.
func (s *Step) Lost(stage int) (cells int) {
	for _, number := range s.stages[stage].seats {
		cells += s.seat(number).lost
	}
	return cells
}

// lacksWorkers takes the fences that are about to be stored.
func (s *Step) lacksWorkers(stage int, fences []Fence) *Abort {
	refuses := func(f Fence) bool { return f.Fault == Refusal && s.seat(f.Seat).stage == stage }
	if slices.ContainsFunc(fences, refuses) || !isEmpty(s.stages[stage].refused) {
		return abortf(NoWorker, stage, "a worker of stage %d got no sound gradient, and the stage has no other left: check that trainer's log, the data and the learning rate", stage)
	}
	if slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.stage == stage && s.failuresBefore(seat) >= mostFailures-1 }) {
		return abortf(NoWorker, stage, "the trainers of stage %d have failed again and again, as those do that cannot repeat a pass: check their logs", stage)
	}
	if slices.ContainsFunc(s.stages[stage].seats, func(number int) bool { return s.seat(number).isClosed }) {
		return abortf(NoWorker, stage, "stage %d has no worker left for a repair, as its others are leaving or hand in only once: "+
			"bring more volunteers, or have their scripts send `contributes`", stage)
	}
	return abortf(NoWorker, stage, "stage %d has no worker left that could compute on the state after step %d: bring more volunteers", stage, s.key.Base)
}

// fence returns the one that a seat needs now. Its Fault is 0 if it needs none.
// Needed has the cells that its trainer has left out, and that the step cannot do without.
func (s *seat) fence(isListed bool, needed Set, round Round) Fence {
	f := Fence{Seat: s.Number, Refused: slices.Clone(s.refused)}
	f.Refused.AddAll(needed)
	isDropped := false
	for _, c := range s.contributions {
		switch {
		case slices.Contains(round.Refused, c.ID):
			f.Refused.AddAll(c.Cells)
		case slices.Contains(round.Dropped, c.ID) || s.pace.isSumLate:
			isDropped = true
		case s.isFenced() || slices.ContainsFunc(round.Delivered, func(d Contribution) bool { return d.ID == c.ID }):
			f.Spared = append(f.Spared, c)
		}
	}
	switch {
	case s.contradicts || !isWithin(s.counted, s.owes):
		return Fence{Seat: s.Number, Fault: Contradiction}
	case !isEmpty(f.Refused):
		f.Fault = Refusal
	case isDropped:
		f.Fault = Undelivered
	case s.hasFailed || s.pace.isStalled:
		f.Fault = Failure
	case !isListed && !s.isFenced():
		f.Fault = Absence
	}
	return f
}

// forgoes returns the cells that a fence voids and that need no more passes for other stages' sake, if they are few enough.
func (s *seat) forgoes(f Fence, most int) Set {
	void := s.counted.Intersect(s.owes)
	for _, c := range f.Spared {
		void.RemoveAll(c.Cells)
	}
	if void.CountWithout() > most {
		return nil
	}
	return void
}

// mayGetATaker reports whether some worker lacks nothing but a rate, as when all of a stage's trainers pause to evaluate.
func (s *Step) mayGetATaker(candidates []Candidate, fences []Fence) bool {
	later := slices.Clone(candidates)
	for i := range later {
		later[i].Rate = 1
	}
	return len(s.takers(later, fences)) > 0
}

// isNeeded reports whether some stage is known to lack the microbatch of one of these cells.
func (s *Step) isNeeded(cells Set) bool {
	var lacking Set
	for _, row := range s.stages {
		lacking.AddAll(row.unowed)
	}
	for _, seat := range s.seats {
		if seat.isHeard {
			lacking.AddAll(without(seat.owes, seat.counted))
		}
	}
	return overlap(s.cellsOf(0, s.microbatchesOf(cells)), lacking)
}
