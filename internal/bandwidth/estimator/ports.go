package estimator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// Round trips say which peers are at one site, but not which of them share a link: a campus has neighbours. So a site
// has two ports, and its peers begin behind the first. While one of them queues towards all other sites, its flows
// within the site tell who is behind the same queue.

const (
	// A peer changes ports after this many ticks that tell against its place, and as many more as have lately told for it.
	dissentToMove, mostAssent = 2, 8
	unknownLag                = time.Duration(math.MaxInt64)
)

// A port is some peers at one site, and the link that they may share to all others.
type port struct {
	up, down gauge
	site     int
	second   bool
	other    *port
	peers    int
}

// A reach is the least lag of a peer's flows in one way: of those within its site, and of those to others.
type reach struct {
	near, far time.Duration
	heldFor   int // ticks in a row in which only the second had queued
}

// Place says at which site a peer is. A negative one is none.
func (e *Estimator) Place(id uint64, site int) {
	p := e.meet(id)
	if site >= 0 && e.sites[site] == nil {
		unknown := gauge{isShared: true}
		first := &port{up: unknown, down: unknown, site: site}
		first.other = &port{up: unknown, down: unknown, site: site, second: true, other: first}
		e.sites[site] = first
	}
	if p.port == nil || p.port.site != site {
		p.moveTo(e.sites[site])
	}
}

func (p *peer) moveTo(next *port) {
	if p.port != nil {
		p.port.peers--
	}
	if p.port, p.dissent = next, 0; next != nil {
		next.peers++
	}
}

// Shared describes the link that a peer may share with others, and counts them. A way that was never full is boundless.
func (e *Estimator) Shared(id uint64) (up, down bandwidth.Link, peers int) {
	port := cmp.Or(e.peer(id).port, &nowhere)
	return port.up.link(e.now, math.Inf(1), bandwidth.Shared), port.down.link(e.now, math.Inf(1), bandwidth.Shared), port.peers
}

// PortOf names that link. The name is negative for a peer at no site.
func (e *Estimator) PortOf(id uint64) int {
	port := cmp.Or(e.peer(id).port, &nowhere)
	if port.second {
		return 2*port.site + 1
	}
	return 2 * port.site
}

var nowhere = port{site: -1}

// cross adds the ports that a flow crosses to its links.
func (f *flow) cross() {
	from, to := f.from.port, f.to.port
	if from != to && from != nil && from.peers >= several {
		f.links = append(f.links, &from.up)
	}
	if from != to && to != nil && to.peers >= several {
		f.links = append(f.links, &to.down)
	}
}

// sortIntoPorts moves the peers that their neighbours find on the wrong side of a queue.
func (e *Estimator) sortIntoPorts(now time.Time) {
	for _, p := range e.order {
		p.votes = 0
		for way, was := range p.reach {
			p.reach[way] = reach{unknownLag, unknownLag, was.heldFor}
		}
	}
	var near []*flow
	for i := range e.flows {
		f := &e.flows[i]
		switch out, in := &f.from.reach[0], &f.to.reach[1]; {
		case f.lag < 0 || f.from.port == nil || f.to.port == nil:
		case f.from.port.site == f.to.port.site:
			out.near, in.near, near = min(out.near, f.lag), min(in.near, f.lag), append(near, f)
		default:
			out.far, in.far = min(out.far, f.between()), min(in.far, f.between())
		}
	}
	for _, p := range e.order {
		p.reach[0].count()
		p.reach[1].count()
	}
	for _, f := range near {
		f.from.reach[0].vote(f, f.to, &f.to.down)
		f.to.reach[1].vote(f, f.from, &f.from.up)
	}
	for _, p := range e.order {
		// One vote alone counts for nothing.
		if p.dissent = max(-mostAssent, p.dissent+cmp.Compare(p.votes/2, 0)); p.dissent >= dissentToMove {
			anew := gauge{isShared: true, foundAt: now} // all that was learnt across it is in doubt
			p.port.up, p.port.down = anew, anew
			p.moveTo(p.port.other)
		}
	}
}

// between is the lag that neither end's own link answers for.
func (f *flow) between() time.Duration {
	if slices.Contains(f.links[2:], f.culprit) {
		return f.rest + f.share
	}
	return f.rest
}

func (r *reach) count() {
	if r.heldFor++; r.far == unknownLag || r.near > crowded/3 || r.far <= 2*crowded {
		r.heldFor = 0
	}
}

// vote says whether the peer at a flow's other end is on the right side of a queue. Its own link must have none.
func (r *reach) vote(f *flow, other *peer, own *gauge) {
	behind := f.lag <= r.near+crowded
	if r.heldFor < 2 || (!behind && (f.between() < r.far-crowded || own.prompt < 2)) {
		return
	}
	if other.votes--; behind != (f.from.port == f.to.port) {
		other.votes += 2
	}
}

// heedPort takes back what was put down to a peer's own link or paths before its port's was found, and may have been that.
func (p *peer) heedPort(now time.Time) {
	p.paths = slices.DeleteFunc(p.paths, func(path *path) bool {
		f := flow{from: p, to: path.to}
		f.cross()
		return slices.ContainsFunc(f.links, func(g *gauge) bool { return g.foundAt.Equal(now) })
	})
	if p.port == nil {
		return
	}
	for _, way := range [...][2]*gauge{{&p.up, &p.port.up}, {&p.down, &p.port.down}} {
		own, shared := way[0], way[1]
		if shared.fullAt.Equal(now) && own.best < shared.limit/2 && own.queue <= crowded {
			own.limit = 0
		}
		shared.doubt()
	}
}
