package dealer

import (
	"slices"
	"time"
)

// excuseSpares keeps microbatches from the spares of each stage that has somebody else to do them. Once a step has stood
// still for long, all spares work in it.
func (d *Dealer) excuseSpares(now time.Time, stages [][]Peer) {
	if d.needsSpares = d.needsSpares || (d.begun && now.Sub(d.movedAt) > d.Deadline/4); d.needsSpares {
		return
	}
	for _, peers := range stages {
		isManned := slices.ContainsFunc(peers, func(p Peer) bool { return !p.Spare && p.Present && p.TakesMicrobatches() && !d.mayBeGone(p) })
		for i, p := range peers {
			peers[i].Excused = p.Excused || (p.Spare && isManned)
		}
	}
}
