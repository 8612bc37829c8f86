// Package estimator learns what the run's links can carry from the traffic itself, whether that is rounds, fetches,
// microbatches or filler. It knows uplinks, downlinks, the links that sites share, and paths. It is pure.
//
// Every sender reports, for each flow, what it offered, what was delivered, and how long that queued. Only bytes that
// were offered and not delivered lower an estimate: a delay that stands costs no throughput. Delay only says which
// of a flow's links to lower.
package estimator

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A peer that nobody has heard for this long is away, and its flows say nothing of any link until as long after.
	awayAfter = time.Second
	// Fewer peers than this are better described by their own links than by a port, and fewer limits make no typical one.
	several = 3
)

// An Estimator may be read by many at once, but by none while it hears or ticks.
type Estimator struct {
	now   time.Time
	peers map[uint64]*peer
	order []*peer       // so that the same reports always give the same estimates
	sites map[int]*port // the first of each

	typicalUp, typicalDown float64 // 0 until several have been found

	flows []flow // scratch, as are the next
	links []*gauge
	lags  []time.Duration
}

type peer struct {
	id       uint64
	up, down gauge
	paths    []*path // by the ID at the other end

	port    *port
	dissent int      // from its place there
	reach   [2]reach // by way, in the tick in progress
	votes   int      // likewise: against its place, less those for it

	hello   *pb.Hello
	traffic *pb.Traffic
	// These are of that. To look them up there took half of the time of all questions.
	budget                      float64
	isShared                    bool
	reportedAt, heardAt, wokeAt time.Time
}

// New returns an estimator that knows of nobody.
func New(now time.Time) *Estimator {
	return &Estimator{now: now, peers: map[uint64]*peer{}, sites: map[int]*port{}}
}

var stranger peer

// peer is for reading only.
func (e *Estimator) peer(id uint64) *peer {
	if p := e.peers[id]; p != nil {
		return p
	}
	return &stranger
}

func (e *Estimator) meet(id uint64) *peer {
	if e.peers[id] == nil {
		e.peers[id] = &peer{id: id}
		e.order = append(e.order, e.peers[id])
	}
	return e.peers[id]
}

// Forget drops all that is known of a peer. Its port's link stays.
func (e *Estimator) Forget(id uint64) {
	e.Place(id, -1)
	delete(e.peers, id)
	e.order = slices.DeleteFunc(e.order, func(p *peer) bool { return p.id == id })
}

// Hear takes a peer's report. Its traffic may be nil.
func (e *Estimator) Hear(now time.Time, id uint64, traffic *pb.Traffic) {
	p := e.meet(id)
	p.overhear(now)
	if traffic.GetIntervalUs() == 0 {
		return
	}
	p.traffic, p.reportedAt = traffic, now
	p.budget, p.isShared = sane(traffic.Uplink.GetBudget()), traffic.Uplink.GetShared()
	for _, n := range traffic.Neighbours {
		if other := e.peers[n.GetId()]; other != nil && n.GetReceivedBytes() > 0 {
			other.overhear(now.Add(-awayAfter / 4))
		}
	}
}

func (p *peer) overhear(at time.Time) {
	if at.Sub(p.heardAt) > awayAfter {
		p.wokeAt = at
	}
	if at.After(p.heardAt) {
		p.heardAt = at
	}
}

func (p *peer) isAway(now time.Time) bool {
	return now.Sub(p.heardAt) > awayAfter || now.Sub(p.wokeAt) < awayAfter
}

// isShaken reports whether the peer has had trouble that would explain why a flow of its gets nothing through.
func (p *peer) isShaken(now time.Time) bool {
	if p.port != nil && (p.port.up.isJammed(now) || p.port.down.isJammed(now)) {
		return true
	}
	return now.Sub(p.reportedAt) > awayAfter || now.Sub(p.wokeAt) < pathPatience || p.up.isJammed(now) || p.down.isJammed(now)
}

func (g *gauge) isJammed(now time.Time) bool { return now.Sub(g.jammedAt) < pathPatience }

// Tick weighs the latest reports against each other. Call it about as often as they come.
func (e *Estimator) Tick(now time.Time) {
	interval := min(now.Sub(e.now), awayAfter)
	e.now = now
	e.gather(now)
	e.blame(e.links)
	for i := range e.flows {
		f := &e.flows[i]
		if notePath(now, f); f.culprit != nil {
			f.culprit.undelivered += f.offered - f.delivered
		}
	}
	for _, p := range e.order {
		p.heedUplink(now)
	}
	for _, g := range e.links {
		// Among many senders into one queue a few always starve. A sender's own queue is short, and starves none.
		overflows := g.queue > crowded && (g.isShared || g.isAtLimit(g.delivered)) && g != &g.witnesses[0].from.up
		if g.observe(now, interval, g.sample, settleTime); overflows || (g.delivered > 0 && g.queue > swamped) {
			g.jammedAt = now
		}
	}
	e.sortIntoPorts(now)
	for _, p := range e.order {
		p.heedPort(now)
		p.observePaths(now, interval)
	}
	e.typicalUp, e.typicalDown = e.typical(func(p *peer) *gauge { return &p.up }), e.typical(func(p *peer) *gauge { return &p.down })
}

// gather shows every link the flows that cross it.
func (e *Estimator) gather(now time.Time) {
	e.flows, e.links = e.flows[:0], e.links[:0]
	seen := map[*port]bool{}
	for _, p := range e.order {
		if e.links = append(e.links, &p.up, &p.down); p.port != nil && !seen[p.port] {
			e.links, seen[p.port] = append(e.links, &p.port.up, &p.port.down), true
		}
		if now.Sub(p.reportedAt) < 2*min(time.Duration(p.traffic.GetIntervalUs())*time.Microsecond, awayAfter/2) && !p.isAway(now) {
			e.gatherFrom(now, p)
		}
	}
	for _, g := range e.links {
		g.evidence = evidence{witnesses: g.witnesses[:0], inside: g.inside[:0], jammedAt: g.jammedAt}
	}
	for i := range e.flows {
		f := &e.flows[i]
		testifies := f.lag >= 0 && !f.from.pathTo(f.to).explains(f)
		for _, g := range f.links {
			if g.delivered += f.delivered; testifies {
				g.hear(f)
			}
		}
		if s := f.from.port; testifies && s != nil && s == f.to.port {
			s.up.inside, s.down.inside = append(s.up.inside, f), append(s.down.inside, f)
		}
	}
	for i := range e.flows {
		f := &e.flows[i]
		f.hasAlibi = f.from.up.prompt > 0 && f.to.down.prompt > 0 && !slices.ContainsFunc(f.links[2:], (*gauge).isSuspect)
	}
}

func (e *Estimator) gatherFrom(now time.Time, from *peer) {
	seconds := float64(from.traffic.IntervalUs) / 1e6
	for _, n := range from.traffic.Neighbours {
		to := e.peers[n.GetId()]
		if to == nil || to == from || to.isAway(now) {
			continue
		}
		waited := time.Duration(n.WaitedMs) * time.Millisecond
		if n.Unheard || waited > pathPatience/2 {
			from.noteWait(now, to, n)
		}
		if path := from.pathTo(to); path.isCut() && n.ReceivedBytes+n.DeliveredBytes > 0 {
			path.crossed = true
			to.trouble(now, from).crossed = true
		}
		if n.OfferedBytes+n.DeliveredBytes == 0 && waited == 0 && n.LagMs == nil {
			continue
		}
		e.flows = slices.Grow(e.flows, 1)[:len(e.flows)+1]
		f := &e.flows[len(e.flows)-1]
		*f = flow{
			from: from, to: to, links: append(f.links[:0], &from.up, &to.down), lag: bandwidth.Lag(n),
			offered: float64(n.OfferedBytes) / seconds, delivered: float64(n.DeliveredBytes) / seconds,
			lost: float64(n.LostBytes) / seconds, lossy: n.Lossy,
		}
		f.rest = f.lag
		f.cross()
	}
}

// heedUplink believes a sender that says that its uplink is full, unless most of its bytes queue elsewhere.
// It holds them back before they can go undelivered, so nobody else can tell.
func (p *peer) heedUplink(now time.Time) {
	g, own := &p.up, 0.0
	for _, f := range g.witnesses {
		squeezed := slices.ContainsFunc(f.links[2:], func(shared *gauge) bool { return shared.isAtLimit(shared.delivered) })
		if f.culprit == g || (f.lag <= 2*crowded && !squeezed) {
			own += f.delivered
		}
	}
	if rate := (g.delivered + g.recent[0]) / 2; p.traffic.GetUplink().GetFull() && own > g.delivered/2 && min(g.delivered, g.recent[0]) > 0.88*max(rate, sane(p.traffic.Uplink.Budget)) {
		g.find(now, rate)
	}
}

// typical is the median of the limits of one kind of link.
func (e *Estimator) typical(of func(*peer) *gauge) float64 {
	var limits []float64
	for _, p := range e.order {
		if g := of(p); g.limit > 0 && !g.isFallen() {
			limits = append(limits, g.limit)
		}
	}
	if len(limits) < several {
		return 0
	}
	slices.Sort(limits)
	return limits[len(limits)/2]
}
