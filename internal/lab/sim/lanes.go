package sim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// These follow package link.
const (
	windowFrames   = 8
	unheardAfter   = 3 * time.Second
	abandonedAfter = 4 * time.Second
	fullLinkLag    = 50 * time.Millisecond
)

// A lane is a peer's connection to one neighbour, and its meter.
type lane struct {
	inFlight   int
	broken     bool // frames from the neighbour were lost, and the member has yet to be told
	answeredAt time.Duration

	resets int // what was sent before the last one is void

	meter         bandwidth.Meter
	delivered     uint64            // all bytes so far
	read          uint64            // the same, at the last reading
	cutBytes      uint64            // those that a cut has swallowed. They are overdue until the neighbour answers again.
	filled        bandwidth.Reading // by filler, since the last reading
	receivedBytes uint32
	lag           *uint32 // the least of the frames sent, in ms

	lastArrival, leastDelay time.Duration // of frames on rough lines
}

func (l *lane) noteLag(lag time.Duration) {
	if ms := uint32(lag.Milliseconds()); l.lag == nil || ms < *l.lag {
		l.lag = &ms
	}
}

// isAnswered reports whether a ping would come back.
func (p *peer) isAnswered(by *peer) bool {
	w := p.w
	return p.connects(by) && !w.isCut(p.index, by.index) && !w.isCut(by.index, p.index) && p.held()+by.held() == 0 && by.pausedUntil <= w.now
}

// window is how many frames may be under way to a machine. Two stories judge rounds by the links alone, so there
// it grows with the path, as TCP's does.
func (p *peer) window(to *machine) int {
	if p.w.story != Rough && p.w.story != Gigabytes {
		return windowFrames
	}
	frameBytes := float64(p.w.magnified()) * float64(p.w.layout.Bytes()) / float64(p.w.layout.Chunks())
	return windowFrames + int(min(p.up.rate, to.down.rate)*2*(p.delay+to.delay).Seconds()/frameBytes)
}

func (p *peer) isConnected(to *peer) bool {
	return p.connects(to) && (p.w.now-p.lanes[to.index].answeredAt < abandonedAfter || p.isAnswered(to))
}

func (p *peer) canSend(id uint64) bool {
	to := p.w.running(id)
	return p.isConnected(to) && p.lanes[to.index].inFlight < p.window(to.machine)
}

func (p *peer) receive(from *peer, sent *parcel) {
	f, err := wire.Parse(slices.Clone(sent.bytes))
	if err != nil {
		panic(err)
	}
	if p.w.liar != nil {
		f = p.w.liar.frame(from, f)
	}
	p.lanes[from.index].receivedBytes += uint32(sent.size)
	sent.lane.noteLag(sent.lag)
	p.w.judge.arrived(from, f)
	p.core.Receive(p.clock(), from.id, f, sent.size)
	clear(f.Payload) // the real buffer is used again
}

// tendLanes notices which neighbours answer, and tells the member of connections that broke and are back.
func (p *peer) tendLanes() {
	for _, m := range p.w.machines {
		lane := &p.lanes[m.index]
		if m == p.machine || !p.isAnswered(m.peer) {
			continue
		}
		if lane.broken || p.w.now-lane.answeredAt > abandonedAfter {
			p.core.Lost(p.clock(), m.id)
		}
		if p.w.now-lane.answeredAt > unheardAfter {
			lane.receivedBytes++ // the answer itself
		}
		lane.answeredAt, lane.broken = p.w.now, false
		lane.delivered, lane.cutBytes = lane.delivered+lane.cutBytes, 0
	}
}

// flush drops a connection and all that waits in it.
func (p *peer) flush(other *peer) {
	if other == nil {
		return
	}
	for _, l := range [...]*lane{&p.lanes[other.index], &other.lanes[p.index]} {
		l.resets, l.broken = l.resets+1, true
	}
}

// fill moves an interval's filler as a fluid: as frames, it would take most of the simulator's time.
func (p *peer) fill(interval time.Duration) {
	for _, to := range p.w.machines {
		rate := p.fillerRate(to)
		if rate == 0 {
			continue
		}
		var out, in float64
		for _, m := range p.w.machines {
			out, in = out+p.fillerRate(m), in+m.peer.fillerRate(to)
		}
		load, lag := max(out/p.up.rateAt(p.w.now), in/to.down.rateAt(p.w.now)), time.Duration(0)
		if load > 1 {
			rate, lag = rate/load, time.Duration(min(load*load, 20)*float64(fullLinkLag))
		}
		lane, bytes := &p.lanes[to.index], rate*interval.Seconds()
		lane.filled = bandwidth.Reading{OfferedBytes: uint64(bytes * max(1, load)), DeliveredBytes: uint64(bytes)}
		filler := &parcel{lane: lane, lag: lag}
		p.roughen(to.peer, filler)
		lane.noteLag(filler.lag)
		to.peer.lanes[p.index].receivedBytes += uint32(bytes)
		p.core.Sender.Note(bytes * max(1, load))
	}
}

func (p *peer) fillerRate(to *machine) float64 {
	if p == nil || p.w.now > p.fillUntil || p.filler[to.index] == 0 || !p.isAnswered(to.peer) {
		return 0
	}
	return p.filler[to.index] * min(1, p.core.Sender.Budget()/p.fillerSum)
}

// traffic reads the meters.
func (p *peer) traffic() (*pb.Traffic, pacing.Seen) {
	t := &pb.Traffic{}
	var queues []time.Duration
	for _, m := range p.w.machines {
		if n := p.neighbour(m); n != nil {
			if n.LagMs != nil {
				queues = append(queues, bandwidth.Lag(n))
			}
			t.Neighbours = append(t.Neighbours, n)
			t.ReceivedBytes += uint64(n.ReceivedBytes)
			t.DeliveredBytes += uint64(n.DeliveredBytes)
		}
	}
	return t, pacing.Seen{Queues: queues, AckBytes: uint64(p.w.ackShare * float64(t.ReceivedBytes))}
}

func (p *peer) neighbour(m *machine) *pb.Traffic_Neighbour {
	lane, roundTrip := &p.lanes[m.index], 2*(p.delay+m.delay)
	wanted := uint64(0)
	if lane.inFlight >= p.window(m) {
		wanted = 2 * (lane.delivered - lane.read)
	}
	// A frame counts as delivered as it arrives, half a round trip before its acknowledgement would.
	r := lane.meter.Read(p.clock(), bandwidth.Connection{RoundTrip: roundTrip / 2, DeliveredBytes: lane.delivered, WantedBytes: wanted})
	lane.read = lane.delivered
	n := &pb.Traffic_Neighbour{
		Id: m.id, ReceivedBytes: lane.receivedBytes, WaitedMs: uint32(r.Waited.Milliseconds()), LagMs: lane.lag,
		OfferedBytes: uint32(r.OfferedBytes + lane.filled.OfferedBytes), DeliveredBytes: uint32(r.DeliveredBytes + lane.filled.DeliveredBytes),
	}
	if s := p.member.Schedule(); s != nil && m != p.machine && (p.open || m.open) && p.w.now-lane.answeredAt > unheardAfter {
		_, n.Unheard = s.Seat(m.id)
	}
	lane.receivedBytes, lane.lag, lane.filled = 0, nil, bandwidth.Reading{}
	if n.ReceivedBytes > 0 {
		n.RoundTripUs = uint32(roundTrip.Microseconds())
	} else if n.OfferedBytes+n.DeliveredBytes+n.WaitedMs == 0 && !n.Unheard {
		return nil
	}
	return n
}
