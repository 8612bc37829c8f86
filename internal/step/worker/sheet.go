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
	cells  map[int]*cell // those that it holds
	ready  []*cell       // for the trainer, the next last

	// sum has the counted cells that are in no contribution yet, and cut those of the one that the trainer is making.
	counted, sum, cut step.Set
	running, counting int // the passes with the trainer, and those of them that will add to the sum
	contributions     []step.Contribution
	yielded, leftOut  step.Set
	rejected          []step.Share
	hasFailed         bool
	refused           step.Set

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
	s.Assignment = a
	if s.hasFailed {
		return
	}
	beside := map[int]*[2]step.Seat{}
	for number := range a.Holds.All() {
		beside[number] = new([2]step.Seat)
		if s.cells[number] == nil {
			c := &cell{number: number}
			c.position, c.microbatch = a.Place(a.Stage, number)
			s.cells[number] = c
		}
	}
	for side, links := range [...][]step.Link{before: a.Before, after: a.After} {
		for _, link := range links {
			for number := range link.Cells.Intersect(a.Holds).All() {
				beside[number][side] = link.Seat
			}
		}
	}
	for number, c := range s.cells {
		if beside[number] == nil {
			s.remove(c)
			continue
		}
		c.meet(before, beside[number][before])
		c.meet(after, beside[number][after])
	}
	s.advanceAll()
}

// remove is for a cell that was yielded, so it has no pass.
func (s *sheet) remove(c *cell) {
	s.keep(c, before, kept{})
	s.keep(c, after, kept{})
	delete(s.cells, c.number)
}

func (s *sheet) advanceAll() {
	if s.hasFailed {
		return
	}
	for number := range s.Holds.All() {
		s.advance(s.cells[number])
	}
}

// lacks reports whether a cell's next backward pass counts.
func (s *sheet) lacks(c *cell) bool { return s.Owes.Has(c.number) && !s.counted.Has(c.number) }

func (s *sheet) hasGraphs() bool {
	for _, c := range s.cells {
		if c.hasGraph() {
			return true
		}
	}
	return false
}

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
	s.cells, s.ready, s.underWay = nil, nil, 0
}

// mayBegin reports whether a cell that is ready need not wait for the window.
func (s *sheet) mayBegin(c *cell, hasRoom bool) bool { return hasRoom || !s.wouldLead(c) }

func (s *sheet) wouldLead(c *cell) bool {
	return c.phase == hasInput && !c.isGradientWanted && s.lacks(c)
}

func (s *sheet) account(hasRoom bool) step.Account {
	queued := s.running
	for _, c := range s.ready {
		if s.mayBegin(c, hasRoom) {
			queued++
		}
	}
	if s.isDue() || s.cut != nil {
		queued++
	}
	begun := 0
	for _, c := range s.cells {
		if s.lacks(c) && (c.isBegun || (c.position > 0 && c.phase != idle)) {
			begun++
		}
	}
	return step.Account{
		Queued: queued, Begun: begun, Rejected: slices.Clip(s.rejected),
		Key: s.Key, Seat: s.Seat.Number, Granted: s.Granted,
		Counted: slices.Clone(s.counted), Contributions: slices.Clip(s.contributions),
		Yielded: slices.Clone(s.yielded), LeftOut: slices.Clone(s.leftOut),
		Closed: s.isClosed(), Failed: s.hasFailed, Refused: slices.Clone(s.refused),
	}
}
