package peer

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// In a stage up to this size, all that may own stay connected, as a repair can make any two co-owners.
const meshedSeats = 128

// A coordinator pays two handshakes for each pair that it connects. Of those that no flow needs yet, a peer asks for so many at once.
const mostSpareCalls = 8

// A call outlasts the time between two orders.
const callLasts = 3 * time.Second

var filler = make([]byte, vector.ChunkValues*vector.ValueBytes)

// Receive takes a frame from the mesh.
func (p *Peer) Receive(from uint64, f wire.Frame) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.core.Receive(time.Now(), from, f, len(f.Payload))
}

// Lost hears from the mesh that a connection broke.
func (p *Peer) Lost(neighbour uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.core.Lost(time.Now(), neighbour)
}

// Writable hears from the mesh that a connection has room again.
func (p *Peer) Writable() { ring(p.pumpBell) }

func (p shell) Post(to uint64, f wire.Frame) { p.mesh.Post(to, f) }
func (p shell) CanSend(to uint64) bool       { return p.mesh.CanSend(to) }
func (p shell) IsConnected(to uint64) bool   { return p.mesh.IsConnected(to) }
func (p shell) Reset(to uint64)              { p.mesh.Reset(to) }

func (p shell) Drip(rate float64) time.Duration {
	p.mesh.Drip(rate)
	_, enough := p.mesh.Backlog()
	return enough
}

func (p shell) Write(to uint64, aboutBytes int, next func(buffer []byte) (wire.Frame, bool)) (bytes int) {
	batch := link.NewBatch()
	for batch.Bytes() <= max(0, aboutBytes-len(filler)) {
		f, ok := next(batch.Buffer())
		if !ok {
			break
		}
		batch.Add(f)
	}
	bytes = batch.Bytes()
	if bytes == 0 {
		batch.Release()
	} else {
		p.mesh.Send(to, batch)
	}
	return bytes
}

func (p shell) WriteAll(to uint64, frames []wire.Frame) (bytes int) {
	batch := link.NewBatch()
	for _, f := range frames {
		batch.Add(f)
	}
	bytes = batch.Bytes()
	p.mesh.Send(to, batch)
	return bytes
}

func (p shell) Locate(holders []*pb.Source_Holder) {
	for _, h := range holders {
		p.addresses[h.Id] = h.Address
		if h.Relay != nil {
			p.addresses[h.Relay.Id] = h.Relay.Address
		}
	}
}

func (p shell) CallBack(now time.Time, callees []*pb.Source_Holder) {
	p.Locate(callees)
	for _, callee := range callees {
		p.fetching[callee.Id] = now.Add(callLasts)
	}
}

func (p shell) Connect(now time.Time, besides []uint64) {
	for _, id := range besides {
		p.fetching[id] = now
	}
	p.tend(now)
}

// tend has the mesh keep the connections that this peer needs, or would in a repair.
func (p *Peer) tend(now time.Time) {
	wishes := map[uint64]link.Wish{}
	for id, askedAt := range p.fetching {
		wishes[id] = (link.Wish{Address: p.addresses[id]})
		if now.Sub(askedAt) > time.Second {
			delete(p.fetching, id)
		}
	}
	for _, s := range p.member.Schedules() {
		p.wishForSeats(wishes, s)
	}
	for s, pace := range p.member.Paces() {
		p.wishForFlows(wishes, s, pace)
	}
	if p.member.Schedule() != nil {
		p.wishForNeighbours(wishes)
	}
	p.mesh.Tend(now, wishes)
}

// wishFor leaves the dialling to the lower ID, where both ends can be dialled alike, and else to the one that needs no help.
func wishFor(mine, other *pb.Seat) link.Wish {
	if link.CanDial(mine.Address) != link.CanDial(other.Address) {
		return link.Wish{Address: other.Address, Defer: link.CanDial(mine.Address)}
	}
	return link.Wish{Address: other.Address, Defer: mine.Address != "" && other.Id < mine.Id}
}

func rests(seat *pb.Seat) bool {
	return seat.Drop.GetReason() == pb.Drop_REASON_RESTING && !seat.Attends
}

func isAway(seat *pb.Seat) bool {
	return rests(seat) || seat.Drop.GetReason() == pb.Drop_REASON_SILENT || seat.Drop.GetReason() == pb.Drop_REASON_LEFT
}

// wishForSeats adds the peer's group and its guests, and the owners that other groups have or may get.
func (p *Peer) wishForSeats(wishes map[uint64]link.Wish, s *allreduce.Schedule) {
	me, _ := s.Seat(p.credentials.ID)
	mine := s.Seats[me]
	if rests(mine) {
		return
	}
	open := mine.Address != ""
	// Nobody dials a peer that is away. If it waited for them to, it would report a cut on its return.
	dialled := open && !isAway(mine)
	calls := 0
	for i, seat := range s.Seats {
		sameGroup := (s.GroupOf(i) == s.GroupOf(me) || seat.Guest || mine.Guest) && (dialled || seat.Address != "")
		coOwner := open && seat.Address != "" && len(s.Seats) <= meshedSeats
		if i == me || isAway(seat) || (!sameGroup && !coOwner) {
			continue
		}
		switch wish := wishFor(mine, seat); {
		case link.CanDial(mine.Address) || link.CanDial(seat.Address) || p.mesh.IsConnected(seat.Id):
			wishes[seat.Id] = wish
		case wish.Address != "" && !wish.Defer && calls < mostSpareCalls:
			wishes[seat.Id], calls = wish, calls+1
		}
	}
}

// wishForFlows adds what the pace has this peer send, and how fast.
func (p *Peer) wishForFlows(wishes map[uint64]link.Wish, s *allreduce.Schedule, pace *pb.Pace) {
	me, _ := s.Seat(p.credentials.ID)
	rates := 0.0
	for _, flow := range pace.Flows {
		rates += float64(flow.Rate)
	}
	for _, flow := range pace.Flows {
		if int(flow.Seat) >= len(s.Seats) {
			continue
		}
		wish := wishFor(s.Seats[me], s.Seats[flow.Seat])
		wish.Lanes, wish.PlannedRate, wish.Watch = int(flow.Lanes), float64(flow.Rate), pace.Busy
		if pace.Estimate.GetMeasured() && rates > 0 {
			wish.Rate = p.core.Sender.Budget() * float64(flow.Rate) / rates // as in a repair, which fills the uplink
		}
		wishes[s.Seats[flow.Seat].Id] = wish
	}
}

// wishForNeighbours adds the next hops of the microbatches.
func (p *Peer) wishForNeighbours(wishes map[uint64]link.Wish) {
	p.core.Station.Hops(func(id uint64, address string) {
		wish, wished := wishes[id]
		if !wished {
			wish = link.Wish{Address: address, Defer: p.core.Address != "" && id < p.credentials.ID}
		}
		wish.Watch = wish.Watch || p.core.Station.IsBusy()
		wishes[id] = wish
	})
}
