package worker

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/step"
)

// A worker holds at most so many requests for an order that it has yet to get. Others come again at a Retry.
const mostEarly = 1024

// A Trace tells apart the activations that a microbatch can have at one place. A deterministic pass hands its input's on,
// and any other draws a new one. A gradient has that of the activation for which it was made, and fits no other.
type Trace struct {
	Seat int
	Draw uint64
}

// A Route is that of a message between two seats of a step. The peer must see to it that From names the true sender.
type Route struct {
	step.Key
	From, To step.Seat
}

// A Request asks a neighbour for parcels, each of which it then sends once. Requests may be lost, repeated and overtaken.
type Request struct {
	Route
	// Version is that of the sender's order.
	Version uint64
	// Outputs and Gradients name the receiver's cells.
	Outputs   step.Set
	Gradients []Wanted
}

// Wanted is the gradient of a cell's input.
type Wanted struct {
	Cell  int
	Trace Trace
}

// A Parcel is an activation or its gradient, coded. Parcels may be lost, repeated and overtaken.
type Parcel struct {
	Route
	// Cell is the receiver's.
	Cell       int
	IsGradient bool
	// Awaits says that an activation's sender wants its gradient, which saves a request.
	Awaits bool
	Trace  Trace
	Data   []byte
	// Ticket, unless it is 0, says that the sender must take the Data from its stash, or else call Mislaid.
	Ticket Ticket

	source int    // the sender's cell
	rank   uint32 // its microbatch's
}

// Precedes reports whether a parcel is of an older step than another, or of a microbatch that all stages take sooner.
func (p Parcel) Precedes(other Parcel) bool {
	return p.Step < other.Step || (p.Step == other.Step && p.rank < other.rank)
}

// Repeats reports whether a parcel can stand for an earlier one that has yet to leave. The peer must then send only one of them,
// or a neighbour's retries would make a full uplink fuller.
func (p Parcel) Repeats(earlier Parcel) bool {
	return p.Route == earlier.Route && p.Cell == earlier.Cell && p.IsGradient == earlier.IsGradient
}

// Without returns a request less what a parcel answers. A peer uses it for a repeated request while that parcel is on its way,
// as the worker may no longer have it, and would compute it again.
func (r Request) Without(p Parcel) Request {
	switch {
	case r.Route != Route{p.Key, p.To, p.From}:
	case p.IsGradient:
		r.Gradients = slices.DeleteFunc(slices.Clone(r.Gradients), func(g Wanted) bool { return g == Wanted{p.source, p.Trace} })
	case r.Outputs.Has(p.source):
		r.Outputs = slices.Clone(r.Outputs)
		r.Outputs.Remove(p.source)
	}
	return r
}

// A Slot is the place of one parcel at its receiver.
type Slot struct {
	// Entry is that of the step's key.
	Entry      uint64
	Cell       int
	IsGradient bool
}

// Expects reports whether the worker has asked a neighbour for a parcel, and still lacks it. Others need not be read.
func (w *Worker) Expects(slot Slot, from step.Worker) bool {
	return slices.ContainsFunc(w.sheets, func(s *sheet) bool {
		c := s.cell(slot.Cell)
		return s.Entry == slot.Entry && c != nil && c.hasAsked && c.awaited().Worker == from && slot.IsGradient == (c.phase != idle)
	})
}

// Waiting counts the parcels that wait for the trainer, and those of them that are one neighbour's activations in one step.
func (w *Worker) Waiting(entry uint64, from step.Worker) (all, its int) {
	for _, s := range w.sheets {
		for _, c := range slices.Concat(s.ready[onDemand], s.ready[fromParcel]) {
			if c.data == nil {
				continue
			}
			all++
			if s.Entry == entry && c.phase == hasInput && c.beside[before].Worker == from {
				its++
			}
		}
	}
	return all, its
}

// Outbox returns, once, the messages that are to be sent.
func (w *Worker) Outbox() ([]Request, []Parcel) {
	requests, parcels := w.requests, w.parcels
	w.requests, w.parcels = nil, nil
	return requests, parcels
}

// Request takes a neighbour's request.
func (w *Worker) Request(r Request) {
	s := w.sheet(r.Key, r.To.Number)
	var asked []*cell
	if s != nil {
		asked = slices.DeleteFunc(slices.Clone(s.inTurn), func(c *cell) bool {
			return !r.Outputs.Has(c.number) || s.cellBeside(r.Route, c.number, after) == nil
		})
	}
	gradients := slices.DeleteFunc(slices.Clone(r.Gradients), func(g Wanted) bool { return s.cellBeside(r.Route, g.Cell, before) == nil })
	isWhole := len(asked) == r.Outputs.CountWithout() && len(gradients) == len(r.Gradients)
	if !isWhole && r.Version > w.version {
		if len(w.early) < mostEarly {
			w.early = append(w.early, r)
		}
		return
	}
	for _, c := range asked {
		if !c.isOutputWanted {
			c.isOutputWanted = true
			s.advance(c)
		}
	}
	for _, g := range gradients {
		c := s.cells[g.Cell]
		c.isGradientWanted, c.wanted = true, g.Trace
		s.advance(c)
	}
}

// Receive takes a neighbour's parcel, and keeps its data. It reports whether the parcel came from the holder of the cell beside.
// It was asked for under an order that this worker has had, so none comes too early.
func (w *Worker) Receive(p Parcel) (isTaken bool) {
	s, from := w.sheet(p.Key, p.To.Number), before
	if p.IsGradient {
		from = after
	}
	c := s.cellBeside(p.Route, p.Cell, from)
	if c == nil {
		return false
	}
	if p.IsGradient {
		s.takeGradient(c, p)
	} else {
		s.takeInput(c, p)
	}
	s.advance(c)
	return true
}

// Retry asks a peer again for all that it has yet to send. Call it when a connection to that peer is made anew, and when
// the peer is awaited and has sent nothing for a while. It costs at most the parcels that have left and not arrived.
func (w *Worker) Retry(peer uint64) {
	w.eachAwaiting(peer, func(_ *sheet, c *cell) { c.hasAsked = false })
}

// Shun yields the cells that wait for a peer which cannot be reached, so that another worker of the stage tries.
func (w *Worker) Shun(peer uint64) { w.eachAwaiting(peer, (*sheet).yield) }

// IsWanted reports whether a parcel that has yet to leave is still for the cell's neighbour. Others need not be sent.
func (w *Worker) IsWanted(p Parcel) bool {
	s, to := w.sheet(p.Key, p.From.Number), after
	if s == nil {
		return false
	}
	if p.IsGradient {
		to = before
	}
	return s.cellBeside(Route{p.Key, p.To, p.From}, p.source, to) != nil
}

// Mislaid says that the stash cannot give a parcel back. The request for it is then answered by passes.
func (w *Worker) Mislaid(p Parcel) {
	s := w.sheet(p.Key, p.From.Number)
	if s == nil || s.cell(p.source) == nil {
		return
	}
	c := s.cells[p.source]
	for _, side := range [...]side{before, after} {
		if c.kept[side].ticket == p.Ticket {
			s.keep(c, side, kept{})
		}
	}
	again := Request{Route: Route{p.Key, p.To, p.From}}
	if p.IsGradient {
		again.Gradients = []Wanted{{p.source, p.Trace}}
	} else {
		again.Outputs = only(p.source)
	}
	w.Request(again)
}

func (w *Worker) eachAwaiting(peer uint64, do func(*sheet, *cell)) {
	for _, s := range w.sheets {
		for _, c := range s.inTurn {
			if c.hasAsked && c.awaited().Peer == peer {
				do(s, c)
				s.advance(c)
			}
		}
	}
}

// Awaited lists the peers that have yet to answer a request. Most of the time that is all its neighbours.
func (w *Worker) Awaited() []uint64 { return awaitedBy(w.sheets...) }

// AwaitedIn is Awaited for one seat.
func (w *Worker) AwaitedIn(key step.Key, seat int) []uint64 {
	if s := w.sheet(key, seat); s != nil {
		return awaitedBy(s)
	}
	return nil
}

func awaitedBy(sheets ...*sheet) (peers []uint64) {
	for _, s := range sheets {
		for _, c := range s.inTurn {
			if c.hasAsked && !slices.Contains(peers, c.awaited().Peer) {
				peers = append(peers, c.awaited().Peer)
			}
		}
	}
	slices.Sort(peers)
	return peers
}

// cellBeside returns a cell if a message about it comes from its neighbour on one side. So a seat is refused from the moment
// that this worker knows of its fence. The sheet may be nil.
func (s *sheet) cellBeside(route Route, number int, side side) *cell {
	if s == nil || route.To != s.Seat || route.From.Number == 0 {
		return nil
	}
	if c := s.cell(number); c != nil && c.beside[side] == route.From {
		return c
	}
	return nil
}

// across returns the route to a cell's neighbour, and the number of that one's cell.
func (s *sheet) across(c *cell, side side) (Route, int) {
	_, number := s.Cell(c.position+2*int(side)-1, c.microbatch)
	return Route{s.Key, s.Seat, c.beside[side]}, number
}

// ask requests the parcel that a cell waits for, unless it has done so, or nobody holds the cell beside.
func (s *sheet) ask(c *cell, side side) {
	route, number := s.across(c, side)
	if c.hasAsked || route.To.Number == 0 {
		return
	}
	c.hasAsked = true
	w := s.worker
	i := slices.IndexFunc(w.requests, func(r Request) bool { return r.Route == route })
	if i < 0 {
		i, w.requests = len(w.requests), append(w.requests, Request{Route: route})
	}
	r := &w.requests[i]
	r.Version = w.version
	if side == before {
		r.Outputs.Add(number)
	} else {
		r.Gradients = append(r.Gradients, Wanted{number, c.kept[after].trace})
	}
}

// send posts a kept parcel.
func (s *sheet) send(c *cell, side side, awaits bool) {
	route, number := s.across(c, side)
	s.worker.parcels = append(s.worker.parcels, Parcel{
		Route: route, Cell: number, IsGradient: side == before, Awaits: awaits, Trace: c.kept[side].trace, Data: c.kept[side].data,
		Ticket: c.kept[side].ticket, source: c.number, rank: step.Rank(c.microbatch),
	})
}
