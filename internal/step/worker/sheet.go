package worker

import (
	"reflect"
	"slices"

	"github.com/commonweal/swarmweave/internal/step"
)

// A sheet is the worker's part in one step, in one seat.
type sheet struct {
	step.Assignment
	worker *Worker
	cells  []*cell // by number, and nil unless it holds them
	inTurn []*cell // those, in the order in which all stages take them
	ready  [lanes]lane

	// sum has the counted cells that are in no contribution yet, and cut those of the one that the trainer is making.
	counted, sum, cut step.Set
	running, counting int // the passes with the trainer, and those of them that will add to the sum
	contributions     []step.Contribution
	yielded, leftOut  step.Set
	reweighed         step.Set // the losses that it has computed again
	rejected          []step.Share
	hasFailed         bool
	refused           step.Set

	passed    step.Flow
	underWay  int // the passes that lead
	draws     uint64
	keptBytes int
}

func (s *sheet) follow(a step.Assignment) {
	if reflect.DeepEqual(a, s.Assignment) { // most orders are repeats, and the rest takes a while for each cell
		return
	}
	if a.Granted != s.Granted {
		s.yielded, s.leftOut, s.rejected = nil, nil, nil
	}
	held := s.Holds
	s.Assignment = a
	if s.hasFailed {
		return
	}
	if !slices.Equal(held, a.Holds) {
		s.takeUp()
	}
	s.meetAll(before, a.Before)
	s.meetAll(after, a.After)
	s.advanceAll()
}

// takeUp makes the cells that the seat has come to hold, and removes those that it no longer does.
func (s *sheet) takeUp() {
	for _, c := range s.inTurn {
		if !s.Holds.Has(c.number) {
			s.remove(c)
		}
	}
	s.cells = append(s.cells, make([]*cell, max(0, s.Width(s.Stage)-len(s.cells)))...)
	s.inTurn = s.inTurn[:0]
	for _, number := range s.InTurn(s.Holds) {
		if s.cells[number] == nil {
			s.cells[number] = &cell{number: number}
			s.cells[number].position, s.cells[number].microbatch = s.Place(s.Stage, number)
		}
		s.inTurn = append(s.inTurn, s.cells[number])
	}
}

// meetAll gives each cell its neighbour on one side, or none.
func (s *sheet) meetAll(side side, links []step.Link) {
	alone := slices.Clone(s.Holds)
	for _, link := range links {
		for number := range link.Cells.Intersect(alone).All() {
			s.cells[number].meet(side, link.Seat)
		}
		alone.RemoveAll(link.Cells)
	}
	for number := range alone.All() {
		s.cells[number].meet(side, step.Seat{})
	}
}

// cell returns nil for one that the seat does not hold.
func (s *sheet) cell(number int) *cell {
	if number < 0 || number >= len(s.cells) {
		return nil
	}
	return s.cells[number]
}

// remove is for a cell that was yielded, so it has no pass.
func (s *sheet) remove(c *cell) {
	s.keep(c, before, kept{})
	s.keep(c, after, kept{})
	s.cells[c.number] = nil
}

// advanceAll fills the lanes anew, each from its front, as to insert or remove many cells one by one would take too long.
func (s *sheet) advanceAll() {
	s.ready = [lanes]lane{}
	for _, c := range s.inTurn {
		c.lane = noLane
		s.advance(c)
	}
}

// lacks reports whether a cell's next backward pass counts.
func (s *sheet) lacks(c *cell) bool { return s.Owes.Has(c.number) && !s.counted.Has(c.number) }

func (s *sheet) hasGraphs() bool { return slices.ContainsFunc(s.inTurn, (*cell).hasGraph) }

func (s *sheet) isClosed() bool { return s.worker.isLeaving || s.Entry <= s.worker.closedThrough }

// yield promises that the seat runs no pass for a cell, until its next grant.
func (s *sheet) yield(c *cell) {
	s.worker.hasNews = s.worker.hasNews || !s.yielded.Has(c.number)
	s.yielded.Add(c.number)
}

// fail ends the seat's work. It only waits for its fence.
func (s *sheet) fail(refused step.Set) {
	s.hasFailed, s.worker.hasNews = true, true
	s.refused.AddAll(refused)
	s.addKept(-s.keptBytes)
	s.cells, s.inTurn, s.ready, s.underWay = nil, nil, [lanes]lane{}, 0
}

func (s *sheet) account(hasRoom bool) step.Account {
	queued := s.running + s.countReady(hasRoom)
	if s.isDue() || s.cut != nil {
		queued++
	}
	begun := 0
	for _, c := range s.inTurn {
		if s.lacks(c) && (c.isBegun || (c.position > 0 && c.phase != idle)) {
			begun++
		}
	}
	return step.Account{
		Queued: queued, Passed: s.passed, Begun: begun, Reweighed: s.reweighed.CountWithout(), Rejected: slices.Clip(s.rejected),
		Key: s.Key, Seat: s.Seat.Number, Granted: s.Granted,
		Counted: slices.Clone(s.counted), Contributions: slices.Clip(s.contributions),
		Yielded: slices.Clone(s.yielded), LeftOut: slices.Clone(s.leftOut),
		Closed: s.isClosed(), Failed: s.hasFailed, Refused: slices.Clone(s.refused),
	}
}
