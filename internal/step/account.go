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
	refused              Set

	isHeard, isClosed, hasFailed, contradicts bool
}

func (s *seat) hear(a Account) {
	s.isHeard = true
	s.isClosed = s.isClosed || a.Closed
	s.hasFailed = s.hasFailed || a.Failed
	s.counted.AddAll(a.Counted)
	s.refused.AddAll(a.Refused.Intersect(s.holds))
	for _, c := range a.Contributions {
		s.note(c)
	}
	// After a later grant, the seat may have counted what it had yielded.
	if a.Granted == s.granted {
		s.yielded.AddAll(a.Yielded)
		s.leftOut.AddAll(a.LeftOut.Intersect(a.Yielded))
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

// offered has the cells that the seat has yielded, and still holds.
func (s *seat) offered() Set { return s.yielded.Intersect(s.holds) }
