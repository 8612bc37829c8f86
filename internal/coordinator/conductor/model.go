package conductor

import (
	"iter"
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// Policy reads what is believed of the links here, and never changes it. It may only ask for a probe.

func (s *stage) up(seat *seat) bandwidth.Link   { return s.believe(seat.up, bandwidth.Line) }
func (s *stage) down(seat *seat) bandwidth.Link { return s.believe(seat.down, bandwidth.Line) }

// sharedLink returns the link that a peer shares with its site, if one has been found.
func (s *stage) sharedLink(seat *seat) (name int, up, down bandwidth.Link, ok bool) {
	p := s.ports[seat.site]
	if p == nil {
		return 0, up, down, false
	}
	return seat.site, s.believe(p.up, bandwidth.Shared), s.believe(p.down, bandwidth.Shared), true
}

// paths lists the paths from a peer that have a limit of their own, by the ID at their other end.
func (s *stage) paths(seat *seat) iter.Seq2[uint64, bandwidth.Link] {
	return func(yield func(uint64, bandwidth.Link) bool) {
		for _, other := range s.seats {
			both, p := s.troubledPaths[pair{min(seat.id, other.id), max(seat.id, other.id)}], s.troubledPaths[pair{seat.id, other.id}]
			if both != nil && !both.cutAt.IsZero() {
				if !yield(other.id, bandwidth.Link{Limited: true, Full: true, Age: s.tickedAt.Sub(both.cutAt), Cause: bandwidth.Cut}) {
					return
				}
			} else if p != nil && p.gauge != nil && !yield(other.id, s.believe(p.gauge, bandwidth.ThinPath)) {
				return
			}
		}
	}
}

func (s *stage) believe(g *bandwidth.Gauge, cause bandwidth.Cause) bandwidth.Link {
	if g == nil {
		return bandwidth.Link{Likely: math.Inf(1)}
	}
	link := bandwidth.Link{Proven: g.Sustained(), Likely: s.planned(g), Limited: g.Found() || cause != bandwidth.Line, Full: g.WasFull(s.tickedAt)}
	switch {
	case g.IsFallen():
		link.Cause = bandwidth.Fallen
	case link.Limited:
		link.Cause = cause
	default:
		link.Likely = max(link.Likely, presumed(g, s.slowestFound()))
	}
	return link
}

// probe asks whether a link can carry a rate. Ask at every tick, for as long as the answer matters.
func (s *stage) probe(now time.Time, seat *seat, _ way, _ float64) { seat.askedAt = now }

func (s *seat) isAsked(now time.Time) bool { return s.quarantined || now.Sub(s.askedAt) < time.Second }

// planned is the rate at which slices count on a link. A mistake in the first rehearsal costs nothing, so it may be bold.
func (s *stage) planned(g *bandwidth.Gauge) float64 {
	switch {
	case g == nil:
		return math.Inf(1)
	case s.isExploring():
		return g.Rate()
	}
	return g.Sure()
}

// presumed is the least that a link is taken to carry.
func presumed(g *bandwidth.Gauge, slowestFound float64) float64 {
	if g.Found() {
		return 0
	}
	return min(g.Rate(), slowestFound)
}

// slowestFound is the least limit that any member's link has been found to have, but no less than the deadline needs.
func (s *stage) slowestFound() float64 {
	slowest := boundless
	for _, seat := range s.seats {
		for _, g := range [...]*bandwidth.Gauge{seat.up, seat.down} {
			if seat.isActive() && g.Found() {
				slowest = min(slowest, g.Sure())
			}
		}
	}
	if slowest == boundless {
		return s.neededRate()
	}
	return max(slowest, s.neededRate())
}

// isTrickle reports whether a link is known to be far too slow for the deadline.
func (s *stage) isTrickle(g *bandwidth.Gauge) bool {
	return g.Found() && doomMargin*g.Rate() < s.neededRate()
}
