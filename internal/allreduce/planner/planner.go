// Package planner chooses how a round goes on: who owns what, what is mirrored, and who is left out or let in.
// It is pure.
//
// It has no rules of its own for any kind of trouble. It makes up a few candidates, has package forecast price each,
// and takes the one that costs least: the round's end, plus its risk, plus a price for each member that it omits.
// Package commit has the last word on who counts.
package planner

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
)

const (
	// The hysteresis: a round under way changes its layout only to gain this share of the time left, and these seconds more.
	worthShare, worthSeconds = 0.1, 0.5
	// Copies take only room that is spare, but it is the volunteers' traffic. Copying everybody's parts is priced
	// as this share of the round, so that it is not done for nothing.
	copyPrice = 0.002
	// Each owner is one more flow for every member, and a round ends with its unluckiest flow. That is priced likewise.
	ownerPrice = 0.001
)

// Owning says what a peer can do as an owner or a mirror.
type Owning uint8

// One that has not been heard for a moment keeps what it has, and is given no more.
const (
	Cannot Owning = iota
	Keeps
	Takes
)

// A Situation is a round as it stands, and the limits within which the planner may change it.
type Situation struct {
	forecast.Round
	// Owning is by peer.
	Owning []Owning
	// Guessed is by link: it has never been full, so it may be much faster than its rate.
	Guessed []bool
	// MostOwners bounds the peers to which one member sends.
	MostOwners int
	// Begun says that bytes are moving. LastCall is when any part must have arrived.
	Begun    bool
	LastCall float64
	// Deadline is when the round should have ended. Overdue says that it has passed, and that slices have moved already.
	Deadline float64
	Overdue  bool
	// Equal asks for the unweighted butterfly, for comparison. It is given up only if the round could not end in time.
	Equal bool
	// Large says that the stage has so many members that each flow is a burden on the coordinator, and each candidate is.
	Large bool
}

// A Plan is a candidate with its price.
type Plan struct {
	Layout forecast.Layout
	// Copied is by peer: its parts go on to the mirrors. With CopiesAll, everybody else's follow.
	Copied    []bool
	CopiesAll bool
	forecast.Forecast
	// Expected is its end and its risk. Cost adds the prices to that.
	Expected, Cost float64
}

// Keep is the plan that changes nothing but whose parts are copied.
func (s Situation) Keep() Plan { return s.price(s.Layout) }

// price finds what a layout costs, with the best choice of whose parts to copy.
func (s *Situation) price(layout forecast.Layout) Plan {
	plan := Plan{Layout: layout, Forecast: s.Forecast(layout), Cost: math.Inf(1)}
	omitted, owners := 0.0, map[int]bool{}
	for _, piece := range layout {
		owners[piece.Owner] = true
	}
	for i, m := range plan.Members {
		if m.Arrives > s.LastCall && s.Peers[i].Sends {
			omitted += plan.End // to omit a sound member is as bad as to take twice as long
		}
	}
	// The copies that matter most are of those who could not send their parts again, and then of those who are slow to.
	for i, slowerThan := range [...]float64{math.Inf(1), plan.End / 2, plan.End / 2} {
		first, copied, all, count := make([]bool, len(s.Peers)), make([]bool, len(s.Peers)), i == 2, 0.0
		for i, p := range s.Peers {
			first[i] = p.Sends && (p.Gone || s.uploadTakes(i) > slowerThan)
			copied[i] = first[i] || p.Copied || all
			if copied[i] {
				count++
			}
		}
		risk := plan.Risk(copied)
		cost := plan.End*(1+ownerPrice*float64(len(owners))+copyPrice*count/float64(len(s.Peers))) + risk + omitted
		if cost < plan.Cost || i == 0 {
			plan.Expected, plan.Cost, plan.Copied, plan.CopiesAll = plan.End+risk, cost, first, all
		}
		if !hasMirror(layout) {
			break
		}
	}
	return plan
}

func (s *Situation) uploadTakes(peer int) float64 {
	return float64(s.Chunks) * s.PartBytes(peer) / s.Rates[forecast.Uplink(peer)]
}

// best prices each layout as it is, and with a mirror for every piece. Of equals it takes the first.
func (s *Situation) best(layouts ...forecast.Layout) (best Plan) {
	for i, layout := range layouts {
		if layout == nil || slices.ContainsFunc(layouts[:i], func(l forecast.Layout) bool { return slices.Equal(l, layout) }) {
			continue
		}
		plan := s.price(layout)
		if mirrored := s.mirror(plan); mirrored != nil {
			plan = cheaper(plan, s.price(mirrored))
		}
		best = cheaper(best, plan)
	}
	return best
}

func cheaper(a, b Plan) Plan {
	if a.Layout == nil || (b.Layout != nil && b.Cost < a.Cost) {
		return b
	}
	return a
}

// Beats reports whether a change from another plan to this one is worth making.
func (p Plan) Beats(other Plan) bool {
	return p.Layout != nil && (other.Layout == nil || IsWorth(p.Cost, other.Cost))
}

// IsWorth reports whether a round under way should change, to take some time in place of another.
func IsWorth(seconds, inPlaceOf float64) bool { return Tolerates(seconds) < inPlaceOf }

// Tolerates is the longest that a round is left to take, if a change could make it take some seconds.
func Tolerates(seconds float64) float64 { return (seconds + worthSeconds) / (1 - worthShare) }

// WantsOwners reports whether enough owners from elsewhere could beat the plan.
func (p Plan) WantsOwners() bool { return p.Layout == nil || IsWorth(p.Floor(), p.End) }

// Uses reports whether the plan has a peer own or mirror anything.
func (p Plan) Uses(peer int) bool {
	return slices.ContainsFunc(p.Layout, func(piece allreduce.Piece) bool { return piece.Owner == peer || piece.Mirror == peer })
}
