package routes

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A holder is told to dial no more peers than this at once.
const mostCalls = 8

// Directions are what one peer is told of the others.
type Directions struct {
	Ways  []*pb.Source_Holder // to the peers that it seeks
	Calls []*pb.Source_Holder // for those that seek it
}

// Seek adds the way to a holder. One that nothing can dial, and that has no relay, is told in its own directions to dial
// the seeker or the seeker's relay. The seeker is nil if it has no seat, and is then not called.
func (d *Directions) Seek(seeker, holder *pb.Source_Holder, holders *Directions) {
	d.Ways = append(d.Ways, holder)
	if holder.Address != "" || holder.Relay != nil {
		return
	}
	holder.Relay = seeker.GetRelay()
	callee := cmp.Or(holder.Relay, seeker)
	isCallee := func(called *pb.Source_Holder) bool { return called.Id == callee.Id }
	if callee.GetAddress() != "" && !slices.ContainsFunc(holders.Calls, isCallee) && len(holders.Calls) < mostCalls {
		holders.Calls = append(holders.Calls, callee)
	}
}
