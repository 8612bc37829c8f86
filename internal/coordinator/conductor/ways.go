package conductor

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A holder is told to dial no more peers than this at once.
const mostCalls = 8

// findWays works out how each volunteer can reach the peers that it seeks. One that nothing can dial, and that has no
// relay, is told to dial the seeker or the seeker's relay. It reads all stages, so none may be at work meanwhile.
func (c *Conductor) findWays(ids []uint64) {
	for _, v := range c.volunteers {
		v.ways, v.calls = nil, nil
	}
	for _, id := range ids {
		seeker := c.volunteers[id]
		sought := seeker.last.GetSought()
		for _, id := range sought[:min(len(sought), member.MostSought)] {
			if holder := c.volunteers[id]; holder != nil && holder.last != nil && !holder.revoked {
				seeker.ways = append(seeker.ways, holder.wayFor(seeker))
			}
		}
	}
}

func (v *volunteer) wayFor(seeker *volunteer) *pb.Source_Holder {
	way := &pb.Source_Holder{Id: v.id, Address: v.address(), Relay: v.relay()}
	if way.Address != "" || way.Relay != nil || seeker.seat == nil {
		return way
	}
	way.Relay = seeker.relay()
	callee := cmp.Or(way.Relay, &pb.Source_Holder{Id: seeker.id, Address: seeker.address()})
	isCalled := slices.ContainsFunc(v.calls, func(called *pb.Source_Holder) bool { return called.Id == callee.Id })
	if callee.Address != "" && !isCalled && len(v.calls) < mostCalls {
		v.calls = append(v.calls, callee)
	}
	return way
}

// relay is an owner through which a peer behind NAT can be asked for a result or a state, or nil.
func (v *volunteer) relay() *pb.Source_Holder {
	if v.seat == nil || v.address() != "" {
		return nil
	}
	s := v.seat.stage
	if owner, ok := allreduce.LargestOwner(s.slices, v.seat.group); ok {
		return &pb.Source_Holder{Id: s.peers[owner].id, Address: s.peers[owner].address()}
	}
	return nil
}
