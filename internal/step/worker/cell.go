package worker

import "github.com/commonweal/swarmweave/internal/step"

type side int

const (
	before side = iota
	after
)

// A phase is how far a cell's present pass has come. A cell may have any number of passes, of which one counts at most.
type phase uint8

const (
	idle        phase = iota // it has no pass, and may be waiting for an input
	hasInput                 // its forward pass, or its loss, waits for the trainer
	forwarding               // the trainer has that forward pass
	forwarded                // the trainer has the graph, and the gradient has yet to come
	hasGradient              // its backward pass waits for the trainer
	backwarding              // the trainer has that backward pass, or the loss
)

type cell struct {
	number, position, microbatch int
	beside                       [2]step.Seat

	// What the neighbours have asked for, and not been sent.
	isOutputWanted, isGradientWanted bool
	wanted                           Trace

	phase    phase
	lane     laneKind
	input    Trace
	data     []byte // for the trainer's next task
	hasAsked bool   // for the parcel that the phase lacks
	sender   int    // the seat from which that came
	isBegun  bool
	// counts is what its forward pass was told, and leads says that nobody upstream had asked for it, so it is in the window.
	counts, leads bool

	// kept has the last parcel for each side.
	kept [2]kept
}

type kept struct {
	exists bool
	trace  Trace
	data   []byte
	ticket Ticket // in place of the data, if that is stashed
	// isSpare says that it is kept for repairs alone, and so counts against the bound.
	isSpare bool
}

func (c *cell) isWithTrainer() bool { return c.phase == forwarding || c.phase == backwarding }

func (c *cell) hasGraph() bool { return c.phase == forwarded || c.phase == hasGradient }

// awaited is the neighbour whose parcel the phase lacks.
func (c *cell) awaited() step.Seat {
	if c.phase == idle {
		return c.beside[before]
	}
	return c.beside[after]
}

// meet gives a cell a neighbour. What another one asked for, or was asked for, ends with it.
func (c *cell) meet(side side, neighbour step.Seat) {
	if c.beside[side] == neighbour {
		return
	}
	c.hasAsked = c.hasAsked && (c.phase == idle) != (side == before)
	c.beside[side] = neighbour
	if side == before {
		c.isGradientWanted, c.wanted = false, Trace{}
	} else {
		c.isOutputWanted = false
	}
}

func (s *sheet) takeInput(c *cell, p Parcel) {
	c.isGradientWanted, c.wanted = p.Awaits, p.Trace
	if s.isOfNoUse(c) {
		s.dropPass(c)
	}
	if c.phase == idle {
		c.phase, c.input, c.data, c.hasAsked = hasInput, p.Trace, p.Data, false
		c.sender = p.From.Number
	}
}

func (s *sheet) takeGradient(c *cell, p Parcel) {
	if c.phase != forwarded {
		return
	}
	c.hasAsked = false // if it is for another activation, the neighbour has taken a stale message for the last word
	if p.Trace == c.kept[after].trace {
		c.phase, c.data, c.sender = hasGradient, p.Data, p.From.Number
	}
}

// isOfNoUse reports whether a cell's pass should be dropped: it began with another input than the one whose gradient is wanted,
// or as one that does not count, and the seat has come to owe the cell.
func (s *sheet) isOfNoUse(c *cell) bool {
	isOfAnother := c.isGradientWanted && c.wanted != c.input && c.phase != idle && !c.isWithTrainer()
	return isOfAnother || (c.hasGraph() && c.counts != s.lacks(c))
}

// advance does for a cell all that needs neither the trainer nor a neighbour. It follows every event that touches one.
func (s *sheet) advance(c *cell) {
	if c.isGradientWanted && c.kept[before].exists && c.kept[before].trace == c.wanted {
		s.send(c, before, false)
		c.isGradientWanted, c.wanted = false, Trace{}
	}
	needsBackward := c.isGradientWanted || s.lacks(c)
	if s.isOfNoUse(c) {
		s.dropPass(c)
	}
	if c.isOutputWanted && c.kept[after].exists {
		awaits := c.phase == forwarded && needsBackward && !s.yielded.Has(c.number)
		s.send(c, after, awaits)
		c.isOutputWanted, c.hasAsked = false, c.hasAsked || awaits
	}
	if c.isWithTrainer() {
		return
	}
	isNeeded := needsBackward || c.isOutputWanted
	isShed := s.Shed.Has(c.number) && (!s.KeepsBegun || !c.isBegun)
	if (isNeeded && s.isClosed()) || isShed {
		s.yield(c)
	}
	switch {
	case !isNeeded || s.yielded.Has(c.number):
		s.dropPass(c)
	case c.phase == forwarded:
		s.ask(c, after)
	case c.phase == idle && c.position > 0:
		s.ask(c, before)
	default:
		c.phase = max(c.phase, hasInput) // the first position's is the microbatch itself
		s.enqueue(c)
	}
	s.spare(c)
}

// dropPass gives up a pass that is not with the trainer.
func (s *sheet) dropPass(c *cell) {
	if c.hasGraph() {
		s.worker.chores = append(s.worker.chores, s.task(Forget, c))
		s.endTrip(c)
	}
	if c.phase == hasInput || c.phase == hasGradient {
		s.dequeue(c)
	}
	c.phase, c.input, c.data, c.hasAsked = idle, Trace{}, nil, false
}

// keep replaces a cell's parcel for one side. It is not spare until advance has seen to it.
func (s *sheet) keep(c *cell, side side, parcel kept) {
	if c.kept[side].isSpare {
		s.addKept(-len(c.kept[side].data))
	}
	c.kept[side] = parcel
}

// spare keeps the parcels that no pass is waiting on while there is room, here or in the stash, and else lets them go.
func (s *sheet) spare(c *cell) {
	for side := range c.kept {
		parcel := &c.kept[side]
		switch {
		case !parcel.exists || parcel.isSpare || (side == int(after) && c.hasGraph()):
		case s.worker.keptBytes+len(parcel.data) <= s.worker.KeptBytes:
			parcel.isSpare = true
			s.addKept(len(parcel.data))
		default:
			*parcel = s.stash(*parcel)
		}
	}
}

func (s *sheet) stash(parcel kept) kept {
	if s.worker.Stash == nil {
		return kept{}
	}
	ticket := s.worker.Stash.Put(s.Entry, parcel.data)
	if ticket == 0 {
		return kept{}
	}
	return kept{exists: true, trace: parcel.trace, ticket: ticket, isSpare: true}
}

func (s *sheet) addKept(bytes int) {
	s.keptBytes += bytes
	s.worker.keptBytes += bytes
}
