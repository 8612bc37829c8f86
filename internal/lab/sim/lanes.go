package sim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// These follow package link.
const (
	windowFrames   = 8
	stuckAfter     = 300 * time.Millisecond
	unheardAfter   = 3 * time.Second
	abandonedAfter = 4 * time.Second
	fullLinkLag    = 50 * time.Millisecond
)

// A lane is a peer's connection to one neighbour, and its meter.
type lane struct {
	inFlight    int
	broken      bool // frames from the neighbour were lost, and the member has yet to be told
	answeredAt  time.Duration
	unblockedAt time.Duration

	resets    int    // what was sent before the last one is void
	flushedIn uint64 // the step

	deliveredBytes, receivedBytes uint32
	lag                           time.Duration

	lastArrival, leastDelay time.Duration // of frames on rough lines
}

func (l *lane) note(bytes int, lag time.Duration) {
	if l.receivedBytes == 0 || lag < l.lag {
		l.lag = lag
	}
	l.receivedBytes += uint32(bytes)
}

// isAnswered reports whether a ping would come back.
func (p *peer) isAnswered(by *peer) bool {
	w := p.w
	return p.connects(by) && !w.isCut(p.index, by.index) && !w.isCut(by.index, p.index) && p.held()+by.held() == 0 && by.pausedUntil <= w.now
}

func (p *peer) canSend(id uint64) bool {
	to := p.w.running(id)
	if !p.connects(to) {
		return false
	}
	lane := &p.lanes[to.index]
	return lane.inFlight < windowFrames && (p.w.now-lane.answeredAt < abandonedAfter || p.isAnswered(to))
}

func (p *peer) receive(from *peer, sent *parcel) {
	f, err := wire.Parse(slices.Clone(sent.bytes))
	if err != nil {
		panic(err)
	}
	p.lanes[from.index].note(len(sent.bytes), sent.lag)
	if f.Kind.IsPipeline() {
		p.station.Receive(p.clock(), from.id, f)
	} else {
		p.member.Receive(p.clock(), from.id, f)
	}
	clear(f.Payload) // the real buffer is used again
	p.settle()
	if f.Kind == wire.Kept || p.station.HasTask() {
		p.trainer.poll()
	}
}

// tendLanes notices which neighbours answer, and tells the member of connections that broke and are back.
func (p *peer) tendLanes() {
	for _, m := range p.w.machines {
		lane := &p.lanes[m.index]
		if lane.inFlight < windowFrames {
			lane.unblockedAt = p.w.now
		}
		if m == p.machine || !p.isAnswered(m.peer) {
			continue
		}
		if lane.broken || p.w.now-lane.answeredAt > abandonedAfter {
			p.member.Lost(m.id)
		}
		lane.answeredAt, lane.broken = p.w.now, false
	}
}

// flush drops a connection and all that waits in it, once in a step.
func (p *peer) flush(other *peer, step uint64) {
	if other == nil || p.lanes[other.index].flushedIn == step {
		return
	}
	p.lanes[other.index].flushedIn = step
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
		bytes := int(rate * interval.Seconds())
		p.lanes[to.index].deliveredBytes += uint32(bytes)
		filler := &parcel{lane: &p.lanes[to.index], lag: lag}
		p.roughen(to.peer, filler)
		to.peer.lanes[p.index].note(bytes, filler.lag)
	}
}

func (p *peer) fillerRate(to *machine) float64 {
	if p == nil || p.w.now > p.fillUntil || p.filler[to.index] == 0 || !p.isAnswered(to.peer) {
		return 0
	}
	return p.filler[to.index]
}

// traffic reads the meters.
func (p *peer) traffic(interval time.Duration) *pb.Traffic {
	t := &pb.Traffic{IntervalUs: uint32(interval.Microseconds())}
	if s := p.member.Schedule(); s != nil {
		for i, seat := range s.Seats {
			if n := p.neighbour(i, seat); n != nil {
				t.Neighbours = append(t.Neighbours, n)
			}
		}
	}
	for i := range p.w.machines {
		t.ReceivedBytes += uint64(p.lanes[i].receivedBytes)
		t.DeliveredBytes += uint64(p.lanes[i].deliveredBytes)
		p.lanes[i].receivedBytes, p.lanes[i].deliveredBytes = 0, 0
	}
	return t
}

func (p *peer) neighbour(index int, seat *pb.Seat) *pb.Traffic_Neighbour {
	m := p.w.byID[seat.Id]
	if m == p.machine || m.id != seat.Id {
		return nil
	}
	lane := &p.lanes[m.index]
	stuck, unheard := p.w.now-lane.unblockedAt > stuckAfter, (p.open || m.open) && p.w.now-lane.answeredAt > unheardAfter
	if lane.receivedBytes+lane.deliveredBytes == 0 && !stuck && !unheard {
		return nil
	}
	n := &pb.Traffic_Neighbour{Seat: uint32(index), ReceivedBytes: lane.receivedBytes, DeliveredBytes: lane.deliveredBytes, Stuck: stuck, Unheard: unheard}
	if lane.receivedBytes > 0 {
		n.LagMs, n.RoundTripUs = new(uint32(lane.lag.Milliseconds())), uint32(2*(p.delay+m.delay).Microseconds())
	}
	return n
}
