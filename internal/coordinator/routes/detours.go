// Package routes decides how peers that nothing can dial are reached.
//
// Such a peer reports a detour: an address that needs a coordinator's help. While that is open, the peer
// is like any that can be dialled. Some detours end in a direct connection, and the others pass every byte through a relay.
package routes

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/pb"
)

// So many peers own through the relay, beside two for each stage. More would add connections, and the relay would be no faster.
const relayedOwners = 8

// A peer that makes no direct connections uses the relay to get to one that does. The detours of those open while that takes
// little of the relay, and close before it would be the bottleneck.
const openBelow, closeAbove = 0.5, 0.8

// A Relay is the leading coordinator's.
type Relay struct {
	Rate       float64 // bytes a second
	sparesOpen bool    // it could carry the peers that would need it
}

// A Detour is one peer's.
type Detour struct {
	Open     bool
	neededIn uint64 // the last step in which it was
}

// A Peer is one that is heard.
type Peer struct {
	*Detour
	ID       uint64
	Report   *pb.Report
	Up, Down float64
	Willing  bool   // to own
	Ready    bool   // it would take slices at once, as a newcomer would not
	Step     uint64 // of its stage, or 0
	Started  bool   // that step's round
}

// OpenDetours lets peers behind NAT own where that costs the others nothing, or where nobody else can.
func (r *Relay) OpenDetours(peers []Peer, stages int) {
	assert.That(r.Rate != 0, "there is a relay")
	var direct, relayed []Peer
	anyOpen, slowest := false, math.Inf(1)
	for _, p := range peers {
		slowest = min(slowest, p.Up)
		switch {
		case p.Report.Address != "":
			anyOpen = anyOpen || p.couldOwn()
		case p.Report.DetourIsDirect:
			direct = append(direct, p)
		case p.Report.Detour != "":
			relayed = append(relayed, p)
		}
	}
	load := 0.0
	if len(relayed) > 0 { // each sends and gets a vector, and no round is faster than the slowest uplink
		load = 2 * float64(len(relayed)) * slowest / r.Rate
	}
	r.sparesOpen = load < openBelow || (r.sparesOpen && load < closeAbove)
	for _, p := range direct {
		p.set(p.Willing && (r.sparesOpen || !anyOpen))
	}
	places := 0
	if !anyOpen && !slices.ContainsFunc(direct, Peer.couldOwn) {
		places = relayedOwners + 2*stages
		slices.SortFunc(relayed, func(a, b Peer) int { return cmp.Or(cmp.Compare(b.worth(), a.worth()), cmp.Compare(a.ID, b.ID)) })
	}
	for _, p := range relayed {
		p.set(places > 0 && p.Willing)
		if p.Open {
			places--
		}
	}
}

func (p Peer) couldOwn() bool { return p.Willing && p.Ready }

// worth gives the relay's places to those that have them, and then to the strongest.
func (p Peer) worth() float64 {
	if p.Open {
		return math.Inf(1)
	}
	return min(p.Up, p.Down, math.MaxFloat64)
}

// set lets a round that has begun with a detour end with it. Moving its slices would take longer.
func (p Peer) set(open bool) {
	if open {
		*p.Detour = Detour{Open: true, neededIn: cmp.Or(p.Step, p.neededIn)}
	} else if !p.Started || p.neededIn != p.Step {
		p.Open = false
	}
}
