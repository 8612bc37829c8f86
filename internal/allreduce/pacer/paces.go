package pacer

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// One connection carries this much per round trip with stock socket buffers.
	laneBytes = 1.5e6
	mostLanes = 8
	// A flow may take this many times its rate when its sender's uplink turns out to have more.
	mostBoost = 4
)

// paces tell the senders their rates.
func (p *pacing) paces() []*pb.Pace {
	paces, flows := make([]*pb.Pace, len(p.Peers)), slices.Concat(p.Flows, p.added)
	for i := range paces {
		paces[i] = &pb.Pace{Busy: p.Started || p.Rehearsing || len(p.added) > 0}
	}
	for i := range p.levels {
		p.levels[i].Boost, paces[i].Level = mostBoost, &p.levels[i]
	}
	lanes, ceilings := p.lanes(flows), p.ceilings(flows)
	for i, f := range flows {
		pace, flush, lanes, standsIn := paces[f.From], f.flush || p.Peers[f.To].Flush, lanes[pair(f.Path)], f.Back.standsInFor != nil
		isLevelled := pace.Level != nil && f.Size()+f.Back.Size() > 0 && !f.named
		if isPlain := !flush && !standsIn && lanes == 0; isLevelled && isPlain {
			pace.Level.Boost = min(pace.Level.Boost, float32(ceilings[i]/f.Rate))
			continue
		}
		pace.Flows = append(pace.Flows, &pb.Pace_Flow{
			Seat: uint32(f.To), Rate: float32(f.Rate), Ceiling: float32(ceilings[i]), Flush: flush,
			Filler: f.filler, Lanes: lanes, StandInFor: f.standsInFor, StandsIn: standsIn,
		})
	}
	return paces
}

// pair is the same for a path and the one that comes back.
func pair(p forecast.Path) [2]int { return [2]int{min(p.From, p.To), max(p.From, p.To)} }

// lanes counts the connections that each pair of peers needs, where one will not do. More are tried on a slow path,
// whose limit may be that of one connection.
func (p *pacing) lanes(flows []*Flow) map[[2]int]uint32 {
	lanes := map[[2]int]uint32{}
	for _, t := range p.Links.troubles {
		lanes[pair(t.Path)] = 3
	}
	for _, f := range flows {
		if needed := math.Ceil(f.Rate * p.Peers[f.From].RoundTrips[p.Peers[f.To].ID].Seconds() / laneBytes); needed > 1 {
			lanes[pair(f.Path)] = max(lanes[pair(f.Path)], uint32(min(needed, mostLanes)))
		}
	}
	return lanes
}

// ceilings lets the flows of each full uplink share the room that their other links have left.
func (p *pacing) ceilings(flows []*Flow) []float64 {
	const full = 0.9
	isHeld := func(f *Flow) bool { return p.Used[access(f.From, Up)] > full*p.Capacities[access(f.From, Up)] }
	held, ceilings, room := p.ofEach(0), make([]float64, len(flows)), new([forecast.MostCrossed]int)
	for _, f := range flows {
		if isHeld(f) {
			load(held, p.Links.Crossed(room, f.From, f.To), f.Rate)
		}
	}
	for i, f := range flows {
		boost := 1.0
		if isHeld(f) && f.Rate > 0 {
			boost = mostBoost
			for _, link := range p.Links.Crossed(room, f.From, f.To)[1:] {
				boost = min(boost, 1+max(0, p.Capacities[link]-p.Used[link])/held[link])
			}
		}
		ceilings[i] = boost * f.Rate
	}
	return ceilings
}

// flushClogged has the senders drop the connections in which seconds of unwanted bytes wait: filler, and the chunks of
// slices that have moved. Such a flow need not be in the layout any more.
func (p *pacing) flushClogged() {
	for from := range p.Peers {
		for _, n := range p.Peers[from].Traffic.GetNeighbours() {
			if time.Duration(n.GetWaitedMs())*time.Millisecond <= bandwidth.LongestQueue {
				continue
			}
			if to, ok := p.Links.seatOf[n.Id]; ok && p.mayOpen(from, to) && (p.needsFlush(from, Up) || p.needsFlush(to, Down)) {
				p.open(from, to).flush = true
			}
		}
	}
}

// needsFlush reports whether a link is better off without what waits for it. One that has become too slow for the
// deadline is not: it would take seconds over the handshakes.
func (p *pacing) needsFlush(seat int, way Way) bool {
	peer, link := &p.Peers[seat], p.Links.of(seat, way)
	hasFiller := link.Collapsed && p.now.Sub(p.Peers[seat].Probes[way].filledAt) < 2*ProbeFor
	isClogged := hasFiller || (way == Up && peer.HasShed)
	return peer.Flush || (isClogged && link.Likely > p.neededRate(way))
}
