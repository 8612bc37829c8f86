package step

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/assert"
)

// A table says who holds and who owes each cell. Only a stored record changes that.
type table struct {
	Shape
	stages []stage
	seats  []*seat // by number - 1
	// latest has each worker's last seat.
	latest map[Worker]int
	// These have microbatches: those that all stages do without, and those whose losses a seat has held at its fence.
	skipped, orphaned Set
}

// A stage is one row of the table.
type stage struct {
	seats   []int
	holders []int32 // by cell, and 0 for nobody
	// Cells that are skipped are in neither of these.
	unheld, unowed   Set
	refused, forgone Set
	// retried has the cells that a trainer has left out, and that have been granted anew. Only this leader knows.
	retried Set
	// The step's age at the last fence for standing still, and the longest that such a worker had.
	stalledAt, stalledFor time.Duration
}

type seat struct {
	Seat
	stage       int
	holds, owes Set
	granted     uint64
	fault       Fault // 0 unless it is fenced
	lost        int   // the cells that its fences have taken from it
	// hasNews says that its assignment has changed since the conductor was last told.
	hasNews bool

	account
	advice Advice
	output
	shedding
	// absences counts the fences for that which its worker has had in the step.
	absences int
	// failedBefore has the cells that it has left out or rejected, and that have been granted anew.
	failedBefore Set
	pace         seatPace
}

func (s *seat) isFenced() bool { return s.fault != 0 }

func newTable(shape Shape) table {
	t := table{Shape: shape, stages: make([]stage, shape.Stages), latest: map[Worker]int{}}
	for i := range t.stages {
		width := shape.Width(i)
		t.stages[i] = stage{holders: make([]int32, width), unheld: span(0, width), unowed: span(0, width)}
	}
	return t
}

// seat returns nil for a number that names none.
func (t *table) seat(number int) *seat {
	if number < 1 || number > len(t.seats) {
		return nil
	}
	return t.seats[number-1]
}

func (t *table) apply(entry uint64, r Record) {
	for _, seating := range r.Seats {
		s := &seat{Seat: Seat{seating.Worker, len(t.seats) + 1}, stage: seating.Stage}
		if earlier := t.seat(t.latest[s.Worker]); earlier != nil {
			s.absences = earlier.absences
		}
		t.seats, t.latest[s.Worker] = append(t.seats, s), s.Number
		t.stages[s.stage].seats = append(t.stages[s.stage].seats, s.Number)
	}
	for _, fence := range r.Fences {
		t.fence(fence)
	}
	for _, yield := range r.Yields {
		t.release(t.seat(yield.Seat), yield.Cells)
	}
	t.skip(r.Skipped)
	for _, grant := range r.Grants {
		t.grant(entry, t.seat(grant.Seat), grant.Cells)
	}
	for i := range t.stages {
		t.charge(&t.stages[i])
	}
}

func (t *table) fence(f Fence) {
	s := t.seat(f.Seat)
	if f.Fault == Absence {
		s.absences++
	}
	s.fault, s.hasNews = max(s.fault, f.Fault), true
	s.account, s.pace = account{had: s.had}, seatPace{}
	for _, spared := range f.Spared {
		s.note(spared)
	}
	t.orphaned.AddAll(t.lossesOf(s))
	s.lost += s.owes.CountWithout(s.contributed)
	t.release(s, without(s.owes, s.contributed))
	for cell := range slices.Clone(s.holds).All() {
		t.seatAt(s.stage, cell, 0)
	}
	row := &t.stages[s.stage]
	row.refused.AddAll(f.Refused)
	row.forgone.AddAll(f.Forgone)
	row.unowed.RemoveAll(f.Forgone)
}

func (t *table) release(s *seat, cells Set) {
	assert.That(isWithin(cells, s.owes), "a seat is released only from what it owes")
	s.owes.RemoveAll(cells)
	t.stages[s.stage].unowed.AddAll(cells)
}

func (t *table) skip(microbatches Set) {
	t.skipped.AddAll(microbatches)
	for i := range t.stages {
		row, cells := &t.stages[i], t.cellsOf(i, microbatches)
		for cell := range cells.All() {
			if s := t.seat(int(row.holders[cell])); s != nil {
				s.owes.Remove(cell)
			}
			t.seatAt(i, cell, 0)
		}
		row.unheld.RemoveAll(cells)
		row.unowed.RemoveAll(cells)
	}
}

func (t *table) grant(entry uint64, s *seat, cells Set) {
	assert.That(!s.isFenced(), "a fenced seat is granted nothing")
	for cell := range cells.All() {
		t.seatAt(s.stage, cell, s.Number)
	}
	s.granted, s.yielded, s.leftOut, s.failed, s.advice = entry, nil, nil, nil, Advice{}
}

// charge has holders owe the cells that nobody does.
func (t *table) charge(row *stage) {
	for cell := range without(row.unowed, row.unheld).All() {
		s := t.seat(int(row.holders[cell]))
		s.owes.Add(cell)
		s.hasNews = true
		row.unowed.Remove(cell)
	}
}

// seatAt gives a cell a holder, or none. That is news to the old one, the new one and both neighbours.
func (t *table) seatAt(stage, cell, number int) {
	row := &t.stages[stage]
	if old := t.seat(int(row.holders[cell])); old != nil {
		if old.leftOut.Has(cell) {
			row.retried.Add(cell)
		}
		if old.failed.Has(cell) {
			old.failedBefore.Add(cell)
		}
		old.holds.Remove(cell)
		old.hasNews = true
	}
	row.holders[cell] = int32(number)
	if s := t.seat(number); s != nil {
		s.holds.Add(cell)
		row.unheld.Remove(cell)
	} else {
		row.unheld.Add(cell)
	}
	position, microbatch := t.Place(stage, cell)
	for beside := position - 1; beside <= position+1; beside++ {
		if s := t.holder(beside, microbatch); s != nil {
			s.hasNews = true
		}
	}
}

// holder returns nil if there is none, or no such position.
func (t *table) holder(position, microbatch int) *seat {
	if position < 0 || position >= t.Positions() {
		return nil
	}
	stage, cell := t.Cell(position, microbatch)
	return t.seat(int(t.stages[stage].holders[cell]))
}

// links lists a seat's neighbours on one side, which is -1 or 1.
func (t *table) links(s *seat, side int) (links []Link) {
	for cell := range s.holds.All() {
		position, microbatch := t.Place(s.stage, cell)
		other := t.holder(position+side, microbatch)
		if other == nil {
			continue
		}
		i := slices.IndexFunc(links, func(l Link) bool { return l.Seat.Number == other.Number })
		if i < 0 {
			i, links = len(links), append(links, Link{Seat: other.Seat})
		}
		links[i].Cells.Add(cell)
	}
	return links
}
