package conductor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A peer that nothing can dial reports a detour: an address that needs a coordinator's help. While that is open, the peer
// is like any that can be dialled. Some detours end in a direct connection, and the others pass every byte through a relay.

// So many peers own through the relay, beside two for each stage. More would add connections, and the relay would be no faster.
const relayedOwners = 8

// A peer that makes no direct connections uses the relay to get to one that does. The detours of those open while that takes
// little of the relay, and close before it would be the bottleneck.
const openBelow, closeAbove = 0.5, 0.8

type detours struct {
	relayRate  float64
	sparesOpen bool // the relay could carry the peers that would need it
}

// openDetours lets peers behind NAT own where that costs the others nothing, or where nobody else can.
func (c *Conductor) openDetours(now time.Time) {
	if c.relayRate == 0 || (c.crowded && c.estimatedAt.Before(now)) {
		return
	}
	var direct, relayed []*volunteer
	anyOpen, slowest := false, math.Inf(1)
	for _, v := range c.volunteers {
		if v.hello == nil || v.silence(now) != nil {
			continue // nobody plans with it, and its address stands for those who still seek it
		}
		slowest = min(slowest, c.estimator.Up(v.id).Likely)
		switch {
		case v.last.Address != "":
			anyOpen = anyOpen || v.couldOwn()
		case v.last.DetourIsDirect:
			direct = append(direct, v)
		case v.last.Detour != "":
			relayed = append(relayed, v)
		}
	}
	load := 0.0
	if len(relayed) > 0 { // each sends and gets a vector, and no round is faster than the slowest uplink
		load = 2 * float64(len(relayed)) * slowest / c.relayRate
	}
	c.sparesOpen = load < openBelow || (c.sparesOpen && load < closeAbove)
	for _, v := range direct {
		v.setDetour(v.isWilling() && (c.sparesOpen || !anyOpen))
	}
	places := 0
	if !anyOpen && !slices.ContainsFunc(direct, (*volunteer).couldOwn) {
		places = relayedOwners + 2*len(c.stages)
	}
	c.openRelayedDetours(relayed, places)
}

// openRelayedDetours gives the places to those that have them, and then to the strongest.
func (c *Conductor) openRelayedDetours(relayed []*volunteer, places int) {
	worth := func(v *volunteer) float64 {
		if v.hasDetour {
			return math.Inf(1)
		}
		return min(c.estimator.Up(v.id).Likely, c.estimator.Down(v.id).Likely, boundless)
	}
	if places > 0 {
		slices.SortFunc(relayed, func(a, b *volunteer) int { return cmp.Or(cmp.Compare(worth(b), worth(a)), cmp.Compare(a.id, b.id)) })
	}
	for _, v := range relayed {
		if v.setDetour(places > 0 && v.isWilling()); v.hasDetour {
			places--
		}
	}
}

// setDetour lets a round that has begun with a detour end with it. Moving its slices would take longer.
func (v *volunteer) setDetour(open bool) {
	if v.seat == nil {
		v.hasDetour = open
	} else if s := v.seat.stage; open {
		v.hasDetour, v.detourIn = true, s.step
	} else {
		v.hasDetour = v.hasDetour && v.detourIn == s.step && s.started()
	}
}

// couldOwn reports whether a peer with an address would take slices at once. A newcomer would not.
func (v *volunteer) couldOwn() bool {
	isCatchingUp := v.pursuit.behind && !v.onlyAggregates()
	return v.isWilling() && v.seat != nil && !v.quarantined && !isCatchingUp
}

func (c *Conductor) glanceAtRelay(now time.Time) *pb.Glance_Relay {
	relay := &pb.Glance_Relay{Rate: uint64(c.relayRate)}
	for _, v := range c.volunteers {
		if v.last.GetRelayedNeighbours() > 0 && v.silence(now) == nil {
			relay.Peers++
			relay.CarriesAll = relay.CarriesAll || (v.hasDetour && v.last.Address == "" && !v.last.DetourIsDirect)
		}
	}
	return relay
}
