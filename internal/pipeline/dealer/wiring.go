package dealer

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

const (
	// Each boundary is wired this many times over, each time with enough edges to carry all its traffic.
	layers = 2
	// Every peer keeps this many neighbours on each side, if the stage there has as many.
	leastNeighbours = 3
	// A wiring is redone before a step if this part of the swarm's capacity is no longer where it was.
	staleShare = 0.1
)

// An edge joins a peer to one of the next stage.
type edge struct {
	from, to uint64
	relay    uint64 // 0 if one can dial the other
}

func (e *edge) otherEnd(id uint64) uint64 {
	if id == e.from {
		return e.to
	}
	return e.from
}

// A wiring gives every peer a few neighbours: few, because each costs a connection and notes, yet enough
// for work to flow around any one of them.
type wiring struct {
	before, after map[uint64][]*edge
	known         map[uint64]node    // as of the last mending
	wiredFor      map[uint64]float64 // each peer's rate then
	relayed       map[uint64]int     // edges, by relay
	// boundaries counts the stages that hand microbatches on. In a ring, the last hands them to the first.
	boundaries int
}

func newWiring(nodes [][]node, matched [][2]uint64, ring bool) *wiring {
	w := &wiring{before: map[uint64][]*edge{}, after: map[uint64][]*edge{}, wiredFor: map[uint64]float64{}, relayed: map[uint64]int{}}
	if w.boundaries = len(nodes) - 1; ring {
		w.boundaries++
	}
	stageOf := map[uint64]int{} // from 1, so that 0 is a peer that does not work
	for stage, peers := range nodes {
		for _, n := range working(peers) {
			w.wiredFor[n.ID], stageOf[n.ID] = n.rate, stage+1
		}
		for layer := 0; stage < w.boundaries && layer < layers; layer++ {
			w.layOver(lineUp(peers, layer, false), lineUp(nodes[(stage+1)%len(nodes)], layer, true))
		}
	}
	known := index(nodes)
	for _, pair := range matched {
		if a, b := known[pair[0]], known[pair[1]]; stageOf[a.ID] > 0 && stageOf[b.ID] == stageOf[a.ID]+1 && canMeet(a, b) {
			w.join(a, b)
		}
	}
	return w
}

// clone lets two dealers each mend their own. That of nil is nil.
func (w *wiring) clone() *wiring {
	if w == nil {
		return nil
	}
	twins := map[*edge]*edge{}
	copied := func(edges map[uint64][]*edge) map[uint64][]*edge {
		copies := make(map[uint64][]*edge, len(edges))
		for id, list := range edges {
			for _, e := range list {
				twins[e] = cmp.Or(twins[e], new(*e))
				copies[id] = append(copies[id], twins[e])
			}
		}
		return copies
	}
	twin := *w
	twin.before, twin.after, twin.relayed = copied(w.before), copied(w.after), maps.Clone(w.relayed)
	return &twin
}

// scatter is a fixed, random-looking order of IDs for each salt.
func scatter(id, salt uint64) uint64 {
	x := (id ^ salt*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	return (x ^ x>>31) * 0x94d049bb133111eb
}

// lineUp orders a stage for one layer. Peers behind NAT stand at opposite ends of the two lines, so that they face
// each other as little as can be. The first layer keeps sites together; the second mixes them.
func lineUp(nodes []node, layer int, reachableFirst bool) []node {
	line := working(nodes)
	end := func(n node) int {
		if (n.Address != "") == reachableFirst {
			return 0
		}
		return 1
	}
	slices.SortFunc(line, func(a, b node) int {
		site := 0
		if layer == 0 {
			site = cmp.Compare(a.Site, b.Site)
		}
		return cmp.Or(end(a)-end(b), site, cmp.Compare(scatter(a.ID, uint64(layer)), scatter(b.ID, uint64(layer))))
	})
	return line
}

// layOver lays two lines side by side, each peer as wide as its part of its stage's rate, and joins those that face
// each other. The overlaps are a flow that loads every peer evenly.
func (w *wiring) layOver(left, right []node) {
	ends := func(line []node) []float64 {
		ends, total := make([]float64, len(line)), 0.0
		for i, n := range line {
			total += n.rate
			ends[i] = total
		}
		for i := range ends {
			ends[i] /= total
		}
		return ends
	}
	leftEnds, rightEnds := ends(left), ends(right)
	for l, r := 0, 0; l < len(left) && r < len(right); {
		w.join(left[l], right[r])
		if leftEnds[l] < rightEnds[r] {
			l++
		} else {
			r++
		}
	}
}

func (w *wiring) joins(from, to uint64) bool {
	return slices.ContainsFunc(w.after[from], func(e *edge) bool { return e.to == to })
}

func (w *wiring) join(from, to node) {
	if !w.joins(from.ID, to.ID) {
		e := &edge{from: from.ID, to: to.ID}
		w.after[e.from], w.before[e.to] = append(w.after[e.from], e), append(w.before[e.to], e)
	}
}

func (w *wiring) isStale(nodes [][]node) bool {
	var moved, total float64
	for _, n := range slices.Concat(nodes...) {
		if !n.works() && len(w.before[n.ID]) > 0 {
			return true
		}
		moved, total = moved+math.Abs(n.rate-w.wiredFor[n.ID]), total+n.rate
	}
	return moved > staleShare*total
}

// mend gives new neighbours to the peers that have too few left, and relays to the edges that need one.
// It returns the peers that it has changed anything for.
func (w *wiring) mend(nodes [][]node) (changed []uint64) {
	was := w.known
	w.known = index(nodes)
	changed = w.rekeyed(nodes, was)
	for stage := range w.boundaries {
		left, right := working(nodes[stage]), working(nodes[(stage+1)%len(nodes)])
		own := min(stage+2, len(nodes))
		open := those(right, node.stays)
		for _, n := range left {
			for _, other := range w.recruits(n, w.after[n.ID], open) {
				w.join(n, other)
				changed = append(changed, n.ID, other.ID)
			}
		}
		for _, n := range right {
			for _, other := range w.recruits(n, w.before[n.ID], left) {
				w.join(other, n)
				changed = append(changed, n.ID, other.ID)
			}
		}
		for _, n := range left {
			for _, e := range w.after[n.ID] {
				if w.mendRelay(e, nodes[:own], nodes[own:]) {
					changed = append(changed, e.from, e.to)
				}
			}
		}
	}
	return changed
}

// rekeyed returns the peers that have a relayed neighbour whose key for sealing is new.
func (w *wiring) rekeyed(nodes [][]node, was map[uint64]node) (peers []uint64) {
	for _, stage := range nodes {
		for _, n := range stage {
			if bytes.Equal(n.Shift.GetSealKey(), was[n.ID].Shift.GetSealKey()) {
				continue
			}
			for _, e := range slices.Concat(w.before[n.ID], w.after[n.ID]) {
				if e.relay != 0 {
					peers = append(peers, e.otherEnd(n.ID))
				}
			}
		}
	}
	return peers
}

// recruits chooses the neighbours that a peer lacks: ones that need no relay, and of those the faster more often.
func (w *wiring) recruits(n node, edges []*edge, others []node) []node {
	lacking := min(leastNeighbours, len(others))
	for _, e := range edges {
		if w.known[e.from].rate > 0 && w.known[e.to].rate > 0 && (e.to == n.ID || !w.known[e.to].released) {
			lacking--
		}
	}
	if lacking <= 0 {
		return nil
	}
	strangers := slices.DeleteFunc(slices.Clone(others), func(other node) bool {
		return slices.ContainsFunc(edges, func(e *edge) bool { return e.otherEnd(n.ID) == other.ID })
	})
	draw := func(other node) float64 {
		if !canMeet(n, other) {
			return 1e60 / other.rate // after all that need no relay
		}
		return float64(scatter(other.ID, n.ID)) / other.rate
	}
	slices.SortStableFunc(strangers, func(a, b node) int { return cmp.Compare(draw(a), draw(b)) })
	return strangers[:min(lacking, len(strangers))]
}

// mendRelay reports whether it has given an edge another relay. The stages after the edge's own are the last resort.
func (w *wiring) mendRelay(e *edge, upToOwn, later [][]node) bool {
	return w.findRelay(e, upToOwn) || w.findRelay(e, later)
}

// findRelay gives an edge between two peers behind NAT the relay with the most link to spare, preferring one that is
// near either end. It reports whether the edge has changed.
func (w *wiring) findRelay(e *edge, nodes [][]node) bool {
	from := w.known[e.from]
	to, there := w.known[e.to]
	if !there || canMeet(from, to) || w.known[e.relay].Address != "" {
		return false
	}
	most, was := 0.0, e.relay
	for _, n := range slices.Concat(nodes...) {
		spare := n.Link / float64(1+w.relayed[n.ID])
		if n.Site == from.Site || n.Site == to.Site {
			spare *= 4
		}
		if n.Address != "" && spare > most {
			most, e.relay = spare, n.ID
		}
	}
	w.relayed[e.relay]++
	return e.relay != was
}

// windowBytes is one sender's share of what may wait at a relay. A few seconds of the relay's link are enough.
func (w *wiring) windowBytes(relay uint64) uint32 {
	const enoughS = 4
	return uint32(min(pipeline.RelayedBytes, enoughS*w.known[relay].Link) / float64(2*max(1, w.relayed[relay])))
}

// relayingS is what one microbatch, there and back, costs the relay that it costs most, if all edges carry alike.
// It is by the relays' own word for their links, and by the conductor's.
func (w *wiring) relayingS(activationBytes uint32) (claimedS, measuredS float64) {
	edges := 0
	for _, after := range w.after {
		edges += len(after)
	}
	for id, relayed := range w.relayed {
		if relay := w.known[id]; relay.Address != "" {
			bytes := 2 * float64(w.boundaries*relayed) / float64(edges) * float64(activationBytes)
			measuredS = max(measuredS, bytes/relay.Link)
			claimedS = max(claimedS, bytes/min(relay.Link, positiveOr(relay.Shift.GetLink(), relay.Link)))
		}
	}
	return claimedS, measuredS
}

// neighbours lists those of a peer that are there, each with the way to it.
func (w *wiring) neighbours(id uint64) (before, after []*pb.Course_Neighbour) {
	list := func(edges []*edge) (neighbours []*pb.Course_Neighbour) {
		for _, e := range edges {
			other, there := w.known[e.otherEnd(id)]
			hop, way := other, &pb.Course_Neighbour{Id: other.ID}
			if !canMeet(w.known[id], other) {
				hop, way.WindowBytes, way.SealKey = w.known[e.relay], w.windowBytes(e.relay), other.Shift.GetSealKey()
			}
			if way.Hop, way.HopAddress = hop.ID, hop.Address; there && hop.ID != 0 {
				neighbours = append(neighbours, way)
			}
		}
		return neighbours
	}
	return list(w.before[id]), list(w.after[id])
}
