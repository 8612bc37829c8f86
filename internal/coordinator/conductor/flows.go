package conductor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A flow has stalled when none of what it has sent arrives for this long.
const stalledAfter = 1500 * time.Millisecond

// ends are the peers at the two ends of a flow.
type ends struct{ from, to int }

// sorted is the same for a flow and the one that comes back.
func (e ends) sorted() ends { return ends{min(e.from, e.to), max(e.from, e.to)} }

// A flow is what one seat owes another in the current attempt, in chunks.
type flow struct {
	ends
	back                 *flow // the other way
	parts, partsSent     int
	results, resultsSent int       // means for a co-owner count as results
	means                int       // how many of the results are such
	copies               int       // others' parts that wait to go to a mirror
	missing              int       // what the receiver last said that it lacks
	partsMissing         int       // the parts among that
	arrivedAt            time.Time // when something last arrived, or nothing was under way
	stalled              bool      // at some time in this step, nothing arrived for a while though both ends were awake
	standsInFor          []uint32  // the seats whose results it carries too
	filler, flush        bool
	named                bool // its rate is its own, and not just its sender's level's
	rate                 float64
}

func (f *flow) size() int   { return f.parts + f.results }
func (f *flow) unsent() int { return f.size() - f.partsSent - f.resultsSent }

// partsLeft counts those that wait in the sender's sockets too, which can hold all of a small vector.
func (f *flow) partsLeft() int { return max(f.parts-f.partsSent, f.partsMissing) }

// left is what the flow has yet to move. A sender's buffers can hold all of a small flow, so what the receiver
// lacks counts too, beyond what could be under way.
func (s *stage) left(f *flow) float64 {
	const underWay = 0.75 // seconds, with the age of the reports
	unsent := s.partsBytes(f, f.parts-f.partsSent) + s.repliesBytes(f, f.results-f.resultsSent)
	missing := min(f.missing, f.size())
	parts := min(f.partsMissing, missing)
	return max(unsent, s.partsBytes(f, parts)+s.repliesBytes(f, missing-parts)-underWay*f.rate)
}

// resultsLeft counts those that are under way too.
func (f *flow) resultsLeft() int { return max(f.results-f.resultsSent, f.missing-f.partsMissing) }

// route changes to a layout, and works out its flows and how far each has come already.
func (s *stage) route(now time.Time, layout forecast.Layout) {
	round := s.situation(now).Round
	routes, old := s.inChunks(round).Route(layout), s.flows
	s.connect(routes)
	chunks := func(amount float64) int { return int(math.Round(amount)) }
	for _, routed := range routes {
		f := s.peers[routed.From].flowTo(routed.To)
		f.parts, f.results, f.partsMissing = chunks(routed.Parts.All), chunks(routed.Replies.All), chunks(routed.Parts.Left)
		f.partsSent, f.resultsSent = f.parts-f.partsMissing, f.results-chunks(routed.Replies.Left)
		f.means = chunks(routed.Means)
	}
	for _, was := range old {
		if f := s.peers[was.from].flowTo(was.to); f != nil {
			f.rate, f.stalled, f.copies = was.rate, was.stalled, was.copies
		}
	}
	s.slices, s.mirrors = layout.Slices()
	s.outlook = round.Forecast(layout)
}

// connect makes an empty flow each way for every route.
func (s *stage) connect(routes []forecast.Flow) {
	neighbours := make([][]int, len(s.peers))
	for _, r := range routes {
		neighbours[r.From], neighbours[r.To] = append(neighbours[r.From], r.To), append(neighbours[r.To], r.From)
	}
	s.flows = make([]*flow, 0, 2*len(routes))
	for from, all := range neighbours {
		slices.Sort(all)
		all, first := slices.Compact(all), len(s.flows)
		flows := make([]flow, len(all))
		for i, to := range all {
			flows[i].ends, s.flows = ends{from, to}, append(s.flows, &flows[i])
		}
		s.peers[from].flows, s.peers[from].owed = s.flows[first:], 0
	}
	for _, f := range s.flows {
		f.back = s.peers[f.to].flowTo(f.from)
	}
}

// inChunks returns the round with every chunk's size taken as 1, so that its flows count them.
func (s *stage) inChunks(round forecast.Round) forecast.Round {
	round.ChunkBytes, round.Peers, round.Flows = 1, slices.Clone(round.Peers), slices.Clone(round.Flows)
	for i := range round.Peers {
		round.Peers[i].PartBytes = 1
	}
	for i, f := range s.flows {
		round.Flows[i].Parts = forecast.Amount{All: float64(f.parts), Left: float64(min(f.parts, f.partsLeft()))}
	}
	return round
}

// reroute is for when the members' roles have changed, and the layout has not.
func (s *stage) reroute(now time.Time) { s.route(now, allreduce.Overlay(s.slices, s.mirrors)) }

func (s *seat) flowTo(other int) *flow {
	if i, found := slices.BinarySearchFunc(s.flows, other, func(f *flow, to int) int { return f.to - to }); found {
		return s.flows[i]
	}
	return nil
}

// noteProgress takes in a report made under the current schedule.
func (s *stage) noteProgress(now time.Time, seat *seat) {
	p := seat.report().Progress
	if p.ResultsMissing < seat.progress.GetResultsMissing() {
		seat.download.advancedAt = now
	}
	if !s.round.IsRetrying() {
		seat.drafted = max(seat.drafted, 1-float64(p.ResultsMissing)/float64(s.layout.Chunks()))
	}
	if p.PartsFull && !seat.full {
		s.log.Warn("its disk is full, so it owns nothing more in this step", "stage", s.index, "step", s.step, "peer", seat.name)
	}
	seat.progress, seat.progressAt, seat.owing, seat.full = p, now, false, seat.full || p.PartsFull
	s.reported = slices.Grow(s.reported[:0], len(s.peers))[:len(s.peers)]
	reported := s.reported
	clear(reported)
	sound := p.Flows[:0] // one for each seat: the list is passed on to stand-ins
	for _, f := range p.Flows {
		if f != nil && int(f.Seat) < len(s.peers) && reported[f.Seat] == nil {
			reported[f.Seat], sound = f, append(sound, f)
			seat.owing = seat.owing || f.PartsMissing > 0
			s.changed = s.changed || (f.PartsMissing > 0 && s.isAwaitedForNothing(now, s.peers[f.Seat]))
		}
	}
	p.Flows = sound
	if s.round.Report(seat.index, evidenceIn(p)); !seat.isMember() && !seat.guest && !seat.attends() {
		return
	}
	for _, f := range seat.flows {
		r := reported[f.to]
		s.noteArrivals(now, f.back, r)
		f.partsSent = max(0, f.parts-int(r.GetPartsUnsent()))
		s.inherited = s.inherited || (s.hasTarget() && f.partsSent > 0 && seat.contributes()) // it previews its input
		f.resultsSent = max(0, f.results-int(r.GetResultsUnsent()))
		f.copies = int(r.GetCopiesUnsent())
	}
}

// isAwaitedForNothing reports whether a member has handed in a weight of 0, and its word to the owners is overdue.
// The next schedule tells them as well, so that it need not depend on that member's uplink.
func (s *stage) isAwaitedForNothing(now time.Time, seat *seat) bool {
	unnamed := seat.index < len(s.schedule.Seats) && s.schedule.Seats[seat.index].HandIn == 0
	isOverdue := seat.gone != nil || now.Sub(latest(seat.handedInAt, s.announcedAt)) > commit.RoundTrips
	return unnamed && seat.isMember() && !seat.contributes() && seat.Known() && isOverdue
}

// noteArrivals takes what a flow's receiver says of it.
func (s *stage) noteArrivals(now time.Time, f *flow, r *pb.Progress_Flow) {
	missing := int(r.GetPartsMissing() + max(r.GetResultsMissing(), r.GetMeansMissing()))
	if missing <= f.unsent() || missing < f.missing || f.arrivedAt.IsZero() {
		f.arrivedAt = now
	} else if from := s.peers[f.from]; now.Sub(latest(f.arrivedAt, from.backAt, s.peers[f.to].backAt)) > stalledAfter && !from.IsQuiet(now) {
		f.stalled = true
	}
	f.missing, f.partsMissing = missing, int(r.GetPartsMissing())
	if s.peers[f.from].gone != nil {
		f.partsSent = max(0, f.parts-f.partsMissing) // its own last word would stand for ever
	}
}

// addedFlows are those that one pace has besides the layout's, for filler and for stand-ins.
type addedFlows struct {
	all    []*flow
	byEnds map[ends]*flow
}

// flushClogged has the senders drop the connections in which seconds of unwanted bytes wait: filler, and the chunks of
// slices that have moved. Such a flow need not be in the layout any more.
func (s *stage) flushClogged(now time.Time, added *addedFlows) {
	for _, from := range s.peers {
		for _, n := range from.traffic.GetNeighbours() {
			if time.Duration(n.GetWaitedMs())*time.Millisecond <= bandwidth.LongestQueue {
				continue
			}
			to := s.seatOf[n.Id]
			if to != nil && to != from && s.areAcquainted(from, to) && (s.needsFlush(now, from, outbound) || s.needsFlush(now, to, inbound)) {
				added.between(from, to).flush = true
			}
		}
	}
}

// needsFlush reports whether a link is better off without what waits for it. One that has become too slow for the
// deadline is not: it would take seconds over the handshakes.
func (s *stage) needsFlush(now time.Time, seat *seat, way way) bool {
	link, wasFilled := s.access(seat, way), now.Sub(seat.probes[way].filledAt) < 2*probeFor
	hasShed := way == outbound && seat.owed > 0 && now.Sub(seat.shedAt) < commit.RoundTrips
	return seat.flush || ((hasShed || (link.Collapsed && wasFilled)) && link.Likely > s.neededRate(way))
}

// between finds a flow, or adds it. They come in pairs, as whichever end can dial must know of the other.
func (a *addedFlows) between(from, to *seat) *flow {
	if f := cmp.Or(from.flowTo(to.index), a.byEnds[ends{from.index, to.index}]); f != nil {
		return f
	}
	f := &flow{ends: ends{from.index, to.index}}
	f.back = &flow{ends: ends{to.index, from.index}, back: f}
	a.all, a.byEnds[f.ends], a.byEnds[f.back.ends] = append(a.all, f, f.back), f, f.back
	return f
}
