package dealer

import (
	"cmp"
	"slices"
)

// A peer on a slow uplink would hold its stage's round up. So it is released before the others: it takes no more
// microbatches, finishes those that it has, and uploads its gradient while the others compute.

const (
	// Whoever has died or slowed down, this share of a stage's rate stays to finish the step.
	leastStaying = 0.25
	// Nobody is released before its stage has taken this share of the microbatches, or it would be idled without a word.
	leastTaken = 0.25
	// A second late costs the step that second, and a second early only the peer's share of it.
	leadMargin = 1.3
)

// release lets go of each peer whose lead is all the time that its stage's remaining microbatches will take.
// Its own go first in the later stages, so it will be done about that much before its stage.
func (d *Dealer) release(nodes [][]node) (news []uint64) {
	all := float64(d.Pipeline.Microbatches)
	for position, stage := range nodes {
		var leading []*node
		var taken, rate, staying float64
		for i := range stage {
			n := &stage[i]
			if taken, rate = taken+float64(n.load.GetTaken()), rate+n.rate; !n.isOpen() {
				continue
			}
			if staying += n.rate; n.LeadS > 0 && n.rate > 0 {
				leading = append(leading, n)
			}
		}
		if position == 0 {
			taken = float64(d.next) // the reports trail the deals
		}
		if taken < leastTaken*all {
			continue
		}
		slices.SortStableFunc(leading, func(a, b *node) int { return cmp.Compare(b.LeadS, a.LeadS) })
		for _, n := range leading {
			if staying -= n.rate; all-taken > leadMargin*n.LeadS*min(d.rate, staying) || staying < leastStaying*rate {
				break
			}
			d.released[n.ID], news = true, append(news, n.ID)
		}
	}
	return news
}
