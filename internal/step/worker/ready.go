package worker

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/step"
)

// A lane has cells that wait for the trainer, the next first. A seat may have a million, so no event looks at those that wait for the window.
type lane []*cell

type laneKind uint8

// Those after onDemand wait for the window.
const (
	noLane     laneKind = iota
	onDemand            // a backward pass, or one that a neighbour has asked for
	fromParcel          // a repair of a cell that the stage before has finished
	fromData            // a microbatch's very first pass
	lanes
)

func compareTurns(a, b *cell) int {
	return cmp.Or(cmp.Compare(step.Rank(a.microbatch), step.Rank(b.microbatch)), cmp.Compare(b.number, a.number))
}

func (l *lane) add(c *cell) {
	i := len(*l)
	if i > 0 && compareTurns((*l)[i-1], c) > 0 {
		i, _ = slices.BinarySearchFunc(*l, c, compareTurns)
	}
	*l = slices.Insert(*l, i, c)
}

func (l *lane) remove(c *cell) {
	switch i, isThere := slices.BinarySearchFunc(*l, c, compareTurns); {
	case isThere && i == 0:
		*l = (*l)[1:]
	case isThere:
		*l = slices.Delete(*l, i, i+1)
	}
}

func (s *sheet) wouldLead(c *cell) bool {
	return c.phase == hasInput && !c.isGradientWanted && s.lacks(c)
}

func (s *sheet) laneOf(c *cell) laneKind {
	switch {
	case !s.wouldLead(c):
		return onDemand
	case c.position > 0:
		return fromParcel
	}
	return fromData
}

// enqueue also moves a cell whose lane has changed.
func (s *sheet) enqueue(c *cell) {
	if own := s.laneOf(c); own != c.lane {
		s.dequeue(c)
		c.lane = own
		s.ready[own].add(c)
	}
}

func (s *sheet) dequeue(c *cell) {
	s.ready[c.lane].remove(c)
	c.lane = noLane
}

// openLanes has those whose cells may begin.
func (s *sheet) openLanes(hasRoom bool) []lane {
	if hasRoom {
		return s.ready[:]
	}
	return s.ready[:onDemand+1]
}

// nextReady returns nil if no cell may begin.
func (s *sheet) nextReady(hasRoom bool) (next *cell) {
	for _, l := range s.openLanes(hasRoom) {
		if len(l) > 0 && (next == nil || compareTurns(l[0], next) < 0) {
			next = l[0]
		}
	}
	return next
}

func (s *sheet) countReady(hasRoom bool) (count int) {
	for _, l := range s.openLanes(hasRoom) {
		count += len(l)
	}
	return count
}
