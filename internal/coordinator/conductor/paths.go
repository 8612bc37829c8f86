package conductor

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/bandwidth"
)

const (
	// Lag beyond this that no link explains is the path's, or the connection's.
	pathLag      = 200 * time.Millisecond
	pathPatience = time.Second
	// More connections are tried before a path is believed slow.
	mostExtraLanes  = 2
	forgetPathAfter = time.Minute
)

// A pair is the two ends of a path, by ID.
type pair struct{ from, to uint64 }

// A path is a route between two peers that has given trouble.
type path struct {
	extraLanes int
	gauge      *bandwidth.Gauge
	laggingAt  time.Time // since when
	troubledAt time.Time // the last time
	cutAt      time.Time // since when; zero if it is not cut
}

func (s *stage) path(now time.Time, ids pair) *path {
	if s.troubledPaths[ids] == nil {
		s.troubledPaths[ids] = &path{}
	}
	s.troubledPaths[ids].troubledAt = now
	return s.troubledPaths[ids]
}

func (s *stage) pathOrder() []pair {
	return slices.SortedFunc(maps.Keys(s.troubledPaths), func(a, b pair) int {
		return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to))
	})
}

// findSlowPaths looks after the flows that lag on their own: first with more connections, then with a gauge.
func (s *stage) findSlowPaths(now time.Time, seen []*sighting, delays []bandwidth.Delay, carried []float64) {
	for i, sight := range seen {
		ids := pair{sight.from.id, sight.to.id}
		if delays[i].Lag < pathLag || sight.from.isShaken(now) || sight.to.isShaken(now) || s.isOverfilled(now, sight, carried) {
			if p := s.troubledPaths[ids]; p != nil {
				p.laggingAt = time.Time{}
			}
			continue
		}
		p := s.path(now, ids)
		if p.laggingAt = cmp.Or(p.laggingAt, now); now.Sub(p.laggingAt) < pathPatience {
			continue
		}
		p.laggingAt = now
		if p.extraLanes < mostExtraLanes {
			p.extraLanes++
		} else if p.gauge == nil && sight.rate() > 0 {
			p.gauge = bandwidth.Guess(sight.rate(), 0)
			s.log.Info("found a slow path", "stage", s.index, "step", s.step, "from", sight.from.name, "to", sight.to.name, "mbit", p.gauge)
		}
	}
	maps.DeleteFunc(s.troubledPaths, func(_ pair, p *path) bool { return now.Sub(p.troubledAt) > forgetPathAfter })
}

// isOverfilled reports whether a flow's lag says nothing of its path: a hurried round has pushed one of its ends to
// the limit, or a probe has, or the flow carries copies, which take whatever room there seems to be.
func (s *stage) isOverfilled(now time.Time, sight *sighting, carried []float64) bool {
	from, to := sight.from, sight.to
	atLimit := func(g *bandwidth.Gauge, link int) bool { return g.Found() && carried[link] > nearlyFull*g.Rate() }
	if s.hurried != nil && (atLimit(from.up, uplink(from.index)) || atLimit(to.down, downlink(to.index))) {
		return true
	}
	f := s.flowBetween(from.index, to.index)
	return from.isProbed(now, outbound) || to.isProbed(now, inbound) || (f != nil && f.copies > 0)
}

// findCutPaths notes since when each path has been cut.
func (s *stage) findCutPaths(now time.Time) {
	unheard := s.unheardPairs(now)
	for ids, p := range s.troubledPaths {
		if !unheard[ids] {
			p.cutAt = time.Time{}
		}
	}
}

// unheardPairs finds the pairs of which one has not heard the other for seconds, and nothing else explains it.
func (s *stage) unheardPairs(now time.Time) map[pair]bool {
	unheard := map[pair]bool{}
	for _, seat := range s.seats {
		if !seat.isSeated() || seat.IsQuiet(now) || s.trickles(now, seat) {
			continue
		}
		for _, n := range seat.traffic.GetNeighbours() {
			if !n.GetUnheard() || int(n.Seat) >= len(s.seats) {
				continue
			}
			other := s.seats[n.Seat]
			if other == seat || other.hello == nil || other.IsQuiet(now) || s.trickles(now, other) {
				continue
			}
			// A cut makes flows stick, and so can shake a gauge. Where one is known, the rest of it is believed.
			if known := seat.cuts > 0 || other.cuts > 0; known || (!seat.isShaken(now) && !other.isShaken(now)) {
				ids := pair{min(seat.id, other.id), max(seat.id, other.id)}
				unheard[ids] = true
				p := s.path(now, ids)
				p.cutAt = cmp.Or(p.cutAt, now)
			}
		}
	}
	return unheard
}

// trickles reports whether a link is so full that its pings go unanswered. That is for the deadline to judge.
func (s *stage) trickles(now time.Time, seat *seat) bool {
	return now.Sub(latest(seat.jammedAt[:]...)) < commit.SilentAfter ||
		(seat.up.WasFull(now) && seat.up.Proven() < s.neededRate()) || (seat.down.WasFull(now) && seat.down.Proven() < s.neededRate())
}
