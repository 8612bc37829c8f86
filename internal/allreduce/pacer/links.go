package pacer

import (
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/bandwidth/estimator"
)

// A Way is one direction of an access link.
type Way int

// The ways, in the order of each peer's links.
const (
	Up Way = iota
	Down
)

// Links are all that can hold a stage's flows up, as the planner and the pacer both number them.
type Links struct {
	forecast.Network
	All []bandwidth.Link

	ports    []int // the same for peers that may share a link
	seatOf   map[uint64]int
	troubles []trouble
}

// A trouble is a flow that has been slow. It may be unclear which link is at fault.
type trouble struct {
	forecast.Path
	unclear bool
}

// LinksOf copies what the estimator believes of some peers' links. Paths that carry nothing count only with cuts.
func LinksOf(e *estimator.Estimator, ids []uint64, cuts bool) Links {
	l := Links{ports: make([]int, len(ids)), seatOf: make(map[uint64]int, len(ids)), All: make([]bandwidth.Link, 0, 2*len(ids))}
	l.Network = forecast.Network{Rates: make([]float64, 0, 2*len(ids)), Shared: make([]int, len(ids)), Paths: map[forecast.Path]int{}}
	behind, shared := map[int]int{}, map[int]int{} // by port: its peers here, and its uplink
	for i, id := range ids {
		l.Add(e.Up(id), e.Down(id))
		l.seatOf[id], l.ports[i] = i, e.PortOf(id)
		behind[l.ports[i]]++
	}
	for i, id := range ids {
		port := l.ports[i]
		if shared[port] == 0 {
			shared[port] = l.addShared(e, id, behind[port])
		}
		l.Shared[i] = shared[port]
		l.addPaths(e, id, cuts)
	}
	return l
}

// Add numbers some more links, and returns the first.
func (l *Links) Add(links ...bandwidth.Link) (first int) {
	for _, link := range links {
		l.Rates, l.All = append(l.Rates, link.Likely), append(l.All, link)
	}
	return len(l.All) - len(links)
}

// addShared adds the part of a peer's shared link that is due to those behind it here. It returns 0 if none has been found.
func (l *Links) addShared(e *estimator.Estimator, id uint64, here int) (first int) {
	up, down, peers := e.Shared(id)
	if !up.Limited && !down.Limited {
		return 0
	}
	part := float64(here) / float64(max(here, peers))
	for _, link := range [...]*bandwidth.Link{&up, &down} {
		link.Proven, link.Likely, link.Pace = part*link.Proven, part*link.Likely, part*link.Pace
	}
	return l.Add(up, down)
}

func (l *Links) addPaths(e *estimator.Estimator, sender uint64, cuts bool) {
	from := l.seatOf[sender]
	for id, path := range e.Paths(sender) {
		if to, ok := l.seatOf[id]; ok && (path.Likely > 0 || cuts) {
			l.Paths[forecast.Path{From: from, To: to}] = l.Add(path)
		}
	}
	for id, unclear := range e.Troubles(sender) {
		if to, ok := l.seatOf[id]; ok {
			l.troubles = append(l.troubles, trouble{forecast.Path{From: from, To: to}, unclear})
		}
	}
}

func (l *Links) of(seat int, way Way) bandwidth.Link { return l.All[access(seat, way)] }

// access is the number of a peer's own link.
func access(seat int, way Way) int { return forecast.Uplink(seat) + int(way) }

// accesses yields each peer's own links.
func (r *Round) accesses(yield func(seat int, way Way) bool) {
	for i := 0; i < 2*len(r.Peers) && yield(i/2, Way(i%2)); i++ {
		continue
	}
}

// spare is the rate that the rest of the round leaves of a peer's link.
func (p *pacing) spare(seat int, way Way) float64 {
	likely := p.Links.of(seat, way).Likely
	if access(seat, way) >= len(p.Loads) {
		return likely
	}
	return likely * max(sliver, 1-p.Loads[access(seat, way)]/p.Takes.Rest.Seconds())
}
