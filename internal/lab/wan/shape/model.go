// Package shape is the emulated network's arithmetic: when a packet arrives, or that it never does. It does no I/O
// and reads no clock.
//
// A packet crosses, in order: its sender's uplink, the sender's shared link, the path (a cap, random loss and a
// delay), the receiver's shared link, the receiver's downlink and the receiver's NAT.
package shape

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/line"
)

// Topology is a whole network. Rates are in 10^6 bit/s of IP packets, and 0 means unlimited.
type Topology struct {
	MTU         int
	LossPercent float64
	Seed        uint64
	Hosts       []Host
	SharedLinks map[string]SharedLink
	// Paths[from][to] is the way between two places, and Places has each host's. Hosts of one place share no queue.
	Paths  [][]Path
	Places []int
}

// Host is one computer and its access link.
type Host struct {
	Name             string
	UpMbit, DownMbit float64
	Reachable        bool   // false: behind a NAT, which admits only flows that the host opened
	NAT              NAT    // its kind, if the host is not reachable
	SharedLink       string // a key of SharedLinks, or ""
	Machine          int    // which of the lab's machines runs it; hosts behind one shared link must agree
	Place            string // if set, all hosts that have it are equally far from any other
	Line             line.Line
	// Server marks the far end of other people's flows. Its traffic meets the access link of the host that it
	// talks to, but no shared link and no detour, and does not count as that host's own.
	Server bool
}

// NAT is a kind of address translation. Without one, a host that is not reachable keeps its address, and its ports change as with Symmetric.
type NAT string

// The kinds of NAT.
const (
	Cone      NAT = "cone"      // one outside port for each inside one
	Symmetric NAT = "symmetric" // and for each far end
	Double    NAT = "double"    // a cone behind a provider's cone
)

// AllowsMeeting reports whether a host behind it can connect directly to another such.
func (n NAT) AllowsMeeting() bool { return n == Cone || n == Double }

// SharedLink is one port in front of several hosts. Traffic among them does not cross it.
type SharedLink struct {
	UpMbit, DownMbit float64
}

// Path is the way from one host to one other.
type Path struct {
	Delay time.Duration
	Mbit  float64
}

// Flow is what a NAT looks at besides the addresses.
type Flow struct {
	Protocol         uint8
	FromPort, ToPort uint16
}

// Stage is what a packet does next.
type Stage uint8

// The stages, in order. Those before Arriving belong to the sender, the rest to the receiver.
const (
	Leaving    Stage = iota // enters the uplink
	Crossing                // enters the sender's shared link and the path
	Arriving                // enters the receiver's shared link
	Descending              // enters the downlink
	Delivered
	Dropped
)

// Packet is a train on its way.
type Packet struct {
	From, To int
	Flow
	Train
	Stage Stage
	At    time.Duration // when Stage begins
	lost  bool
}

// Model holds the queues. Different hosts' packets may be handled concurrently, but each host needs one goroutine
// for both the sender's stages of what it sends and the receiver's stages of what it receives.
type Model struct {
	mtu      int
	lossRate float64
	hosts    []host
	ways     [][]Path // by place
}

type duplex struct{ up, down link }

type host struct {
	duplex
	shared    *duplex
	place     int
	paths     func() []atomic.Pointer[path] // made when first used: few pairs of thousands of hosts ever talk
	opened    map[opening]struct{}          // nil: no NAT
	random    *rand.Rand
	untilLoss int // packets that will get through before the next random loss
	server    bool
	detour    atomic.Int64 // a time.Duration, added each way

	sentBytes, receivedBytes, fullUp, fullDown atomic.Uint64
}

// Usage counts a host's own traffic on its access link.
type Usage struct {
	SentBytes, ReceivedBytes uint64 // of IP packets
	// FullUp and FullDown count the trains that began with a packet of the greatest size. Bulk data makes those,
	// and acknowledgements and short messages do not.
	FullUp, FullDown uint64
}

type path struct {
	link
	delay time.Duration
	cuts  atomic.Int32
}

// opening is a hole in a NAT.
type opening struct {
	remoteHost, protocol, localPort, remotePort uint16
}

// New returns the network with all its queues empty.
func New(t Topology) *Model {
	m := &Model{
		mtu: t.MTU, lossRate: t.LossPercent / 100,
		hosts: make([]host, len(t.Hosts)), ways: t.Paths,
	}
	shared := map[string]*duplex{}
	for name, s := range t.SharedLinks {
		shared[name] = &duplex{up: link{mbit: s.UpMbit}, down: link{mbit: s.DownMbit}}
	}
	for i, spec := range t.Hosts {
		h := &m.hosts[i]
		m.Throttle(i, spec.UpMbit, spec.DownMbit)
		h.shared, h.place = shared[spec.SharedLink], t.Places[i]
		h.paths = sync.OnceValue(func() []atomic.Pointer[path] { return make([]atomic.Pointer[path], len(t.Hosts)) })
		if !spec.Reachable {
			h.opened = map[opening]struct{}{}
		}
		h.random = rand.New(rand.NewPCG(t.Seed, uint64(i)))
		h.untilLoss, h.server = m.drawGap(h), spec.Server
		trace := spec.Line.Trace(t.Seed, spec.Name)
		for _, l := range [...]*link{&h.up, &h.down} {
			l.line, l.trace, l.random = spec.Line, trace, h.random
		}
	}
	return m
}

// Throttle changes a host's access link. What is already queued leaves at the old rate, so later packets may overtake it.
func (m *Model) Throttle(host int, upMbit, downMbit float64) {
	m.hosts[host].up.setRate(upMbit)
	m.hosts[host].down.setRate(downMbit)
}

// Cut adds count cuts (or heals, if negative) to every path from one of from to one of to.
func (m *Model) Cut(from, to []int, count int32) {
	for _, f := range from {
		for _, t := range to {
			m.path(f, t).cuts.Add(count)
		}
	}
}

// Reroute adds to the round trip of every path of a host. Packets that take a shorter route overtake the others.
func (m *Model) Reroute(host int, add time.Duration) { m.hosts[host].detour.Add(int64(add / 2)) }

// Usage counts what a host's access link has carried for it.
func (m *Model) Usage(host int) Usage {
	h := &m.hosts[host]
	return Usage{SentBytes: h.sentBytes.Load(), ReceivedBytes: h.receivedBytes.Load(), FullUp: h.fullUp.Load(), FullDown: h.fullDown.Load()}
}

// Split returns the front of a new train that may travel as one: it holds no link on its way for long, and random
// loss takes either all of it or none. The caller splits the rest likewise.
func (m *Model) Split(p Packet) Packet {
	from, to := &m.hosts[p.From], &m.hosts[p.To]
	segments := p.Segments()
	if segments > 1 {
		holdBytes := min(from.up.holdBytes(), m.path(p.From, p.To).holdBytes(), to.down.holdBytes())
		if port := from.portToward(to); port != nil {
			holdBytes = min(holdBytes, port.up.holdBytes())
		}
		if port := to.portToward(from); port != nil {
			holdBytes = min(holdBytes, port.down.holdBytes())
		}
		segments = max(1, p.segmentsWithin(holdBytes))
	}
	if from.untilLoss == 0 {
		segments, p.lost = 1, true
		from.untilLoss = m.drawGap(from)
	} else {
		segments = min(segments, from.untilLoss)
		from.untilLoss -= segments
	}
	p.Train = p.first(segments)
	return p
}

// Advance takes p through its stage, and on through later ones until it reaches a queue that other packets might
// reach sooner. So call it for all packets in order of At. A full queue may shorten the train.
func (m *Model) Advance(p *Packet) {
	from, to := &m.hosts[p.From], &m.hosts[p.To]
	switch p.Stage {
	case Leaving:
		p.Stage = m.leave(p, from, to)
	case Crossing:
		p.Stage = m.cross(p, from, to)
	case Arriving:
		p.Stage = m.arrive(p, from, to)
	case Descending:
		p.Stage = m.descend(p, from, to)
	case Delivered, Dropped:
	}
}

func (m *Model) leave(p *Packet, from, to *host) Stage {
	if from.opened != nil {
		from.opened[opening{uint16(p.To), uint16(p.Protocol), p.FromPort, p.ToPort}] = struct{}{}
	}
	if !from.up.carry(p, m.mtu) {
		return Dropped
	}
	if !to.server {
		from.sentBytes.Add(uint64(p.WireBytes()))
		m.countIfFull(&from.fullUp, p)
	}
	if from.shared != nil {
		return Crossing
	}
	return m.cross(p, from, to)
}

func (m *Model) cross(p *Packet, from, to *host) Stage {
	if port := from.portToward(to); port != nil && !port.up.carry(p, m.mtu) {
		return Dropped
	}
	path := m.path(p.From, p.To)
	if p.lost || path.cuts.Load() > 0 || !path.carry(p, m.mtu) {
		return Dropped
	}
	p.At += path.delay
	if !from.server && !to.server {
		p.At += time.Duration(from.detour.Load() + to.detour.Load())
	}
	return Arriving
}

func (m *Model) arrive(p *Packet, from, to *host) Stage {
	if m.path(p.From, p.To).cuts.Load() > 0 {
		return Dropped
	}
	port := to.portToward(from)
	if port == nil {
		return m.descend(p, from, to)
	}
	if !port.down.carry(p, m.mtu) {
		return Dropped
	}
	return Descending
}

func (m *Model) descend(p *Packet, from, to *host) Stage {
	if !to.down.carry(p, m.mtu) {
		return Dropped
	}
	if to.opened != nil {
		if _, open := to.opened[opening{uint16(p.From), uint16(p.Protocol), p.ToPort, p.FromPort}]; !open {
			return Dropped
		}
	}
	if !from.server {
		to.receivedBytes.Add(uint64(p.WireBytes()))
		m.countIfFull(&to.fullDown, p)
	}
	return Delivered
}

func (m *Model) countIfFull(trains *atomic.Uint64, p *Packet) {
	if p.first(1).WireBytes() >= m.mtu {
		trains.Add(1)
	}
}

func (m *Model) path(from, to int) *path {
	slot := &m.hosts[from].paths()[to]
	if slot.Load() == nil {
		way := m.ways[m.hosts[from].place][m.hosts[to].place]
		slot.CompareAndSwap(nil, &path{link: link{mbit: way.Mbit}, delay: way.Delay})
	}
	return slot.Load()
}

// portToward is h's shared link if traffic with other crosses it, else nil.
func (h *host) portToward(other *host) *duplex {
	if h.shared == other.shared || other.server {
		return nil
	}
	return h.shared
}

// drawGap draws how many packets get through between two losses: one draw per loss instead of one per packet.
func (m *Model) drawGap(h *host) int {
	if m.lossRate == 0 {
		return math.MaxInt
	}
	return int(min(h.random.ExpFloat64()/-math.Log1p(-m.lossRate), math.MaxInt32))
}
