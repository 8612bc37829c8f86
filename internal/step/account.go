package step

import (
	"math"
	"slices"
)

// An account is the union of all that this leader has heard from a seat, so the order of reports does not matter.
// A fenced seat's has only what its fence spares.
type account struct {
	counted, contributed Set
	contributions        []Contribution
	yielded, leftOut     Set
	// failed has the yields that it left out or rejected.
	failed                  Set
	refused                 Set
	queued, onOthers, begun int
	reweighed               int
	had                     []Had

	isHeard, isClosed, hasFailed, contradicts bool
}

func (s *seat) hear(a Account) {
	s.isHeard = true
	s.isClosed = s.isClosed || a.Closed
	s.hasFailed = s.hasFailed || a.Failed
	s.queued, s.onOthers, s.begun, s.had = a.Queued, a.OnOthers, a.Begun, a.Had
	s.reweighed = max(s.reweighed, a.Reweighed)
	s.counted.AddAll(a.Counted)
	s.hearOutput(a)
	s.refused.AddAll(a.Refused.Intersect(s.holds))
	for _, c := range a.Contributions {
		s.note(c)
	}
	// After a later grant, the seat may have counted what it had yielded.
	if a.Granted == s.granted {
		s.yielded.AddAll(a.Yielded)
		s.leftOut.AddAll(a.LeftOut.Intersect(a.Yielded))
		s.failed.AddAll(s.leftOut)
	}
}

// note takes a contribution, from its sender or from its round.
func (s *seat) note(c Contribution) {
	i := slices.IndexFunc(s.contributions, func(known Contribution) bool { return known.ID == c.ID })
	if i >= 0 {
		known := s.contributions[i]
		s.contradicts = s.contradicts || known.Weight != c.Weight || !areEqual(known.Cells, c.Cells)
		return
	}
	isSound := c.Worker == s.Worker && c.Seat == s.Number && c.Weight >= 0 && c.Weight <= math.MaxFloat32
	if !isSound || isEmpty(c.Cells) || overlap(c.Cells, s.contributed) {
		s.contradicts = true
		return
	}
	s.contributions = append(s.contributions, c)
	s.contributed.AddAll(c.Cells)
	s.counted.AddAll(c.Cells)
}

// left counts the cells that the seat has yet to count, as far as is known.
func (s *seat) left() int { return s.owes.CountWithout(s.counted) }

// unsent counts those that are in none of its contributions, which a fence would void.
func (s *seat) unsent() int { return s.owes.CountWithout(s.contributed) }

// backlog counts the tasks and parcels that wait for nobody but the seat's own worker.
func (s *seat) backlog() int { return max(0, s.queued-s.onOthers) }

// offered has the cells that the seat has yielded, and still holds.
func (s *seat) offered() Set { return s.yielded.Intersect(s.holds) }

// isCredible reports whether a seat's failure with a cell says more about the cell than about the seat: it has counted others.
// If it was given the cell again after it had failed, the stage has nobody better.
func (s *seat) isCredible(cell int) bool { return !isEmpty(s.counted) || s.failedBefore.Has(cell) }

// A complaint is about the parcel that a seat has sent for one of its cells.
type complaint struct{ seat, cell int }

// A witness is a seat under one grant. A stage's only worker is two if it has tried again.
type witness struct {
	seat    int
	granted uint64
}

// hearRejections takes a second witness against a parcel as its sender's own refusal. After the first, another worker tries.
func (s *Step) hearRejections(seat *seat, rejected Share) {
	for cell := range rejected.Cells.Intersect(seat.offered()).All() {
		seat.failed.Add(cell)
		position, microbatch := s.Place(seat.stage, cell)
		for _, beside := range []int{position - 1, position + 1} {
			sender := s.holder(beside, microbatch)
			if sender == nil || sender.Number != rejected.Seat {
				continue
			}
			_, own := s.Cell(beside, microbatch)
			about, by := complaint{sender.Number, own}, witness{seat.Number, seat.granted}
			if first, isKnown := s.complaints[about]; !isKnown {
				s.complaints[about] = by
			} else if first != by && seat.isCredible(cell) {
				sender.refused.Add(own)
			}
		}
	}
}

// hear takes the account of a seat that is not fenced, and reports whether that shows progress.
// A count has all of it but the contributions, and a worker without one is judged by all that can be seen.
func (s *Step) hear(seat *seat, a Account, hasCount bool) (hasMoved bool) {
	progress := func() int {
		if hasCount {
			return len(seat.contributions)
		}
		return len(seat.contributions) + seat.counted.CountWithout() + seat.hadFrom(anybody).count()
	}
	before, queued := progress(), seat.queued
	seat.hear(a)
	for _, rejected := range a.Rejected {
		if a.Granted == seat.granted {
			s.hearRejections(seat, rejected)
		}
	}
	return progress() > before || (!hasCount && seat.queued < queued)
}
