package dealer

import (
	"slices"
	"time"
)

// A microbatch's number chooses its samples, so a step may have none twice, and none beyond its own. The dealer of an
// inherited step goes on after the highest that another has dealt. Until it is sure which that is it deals none,
// and if it never is, the step has only those that it had.

// An inherited step that could go on waits this long for the peers that could tell, and while any microbatch is under way.
const awaitAccountsFor = 5 * time.Second

// inherit takes what the first two stages say of another dealer's microbatches.
func (d *Dealer) inherit(stages [][]Peer) {
	if !d.Inherited {
		return
	}
	witnesses := stages[:1]
	// A peer that has none may have restarted. Its earlier life's can count only if the second stage has had them.
	if slices.ContainsFunc(stages[0], func(p Peer) bool { return d.shift(p).GetNext() == 0 }) {
		witnesses = stages[:min(2, len(stages))]
	}
	sure := true
	for _, p := range slices.Concat(witnesses...) {
		d.next = min(uint64(d.Pipeline.Microbatches), max(d.next, d.shift(p).GetNext()))
		sure = sure && p.Follows && d.shift(p) != nil
	}
	d.unsure = d.unsure && !sure && d.next < uint64(d.Pipeline.Microbatches)
}

func (d *Dealer) awaitsAccounts(now time.Time) bool {
	return d.unsure && d.open == d.stages && now.Sub(d.unableAt) < awaitAccountsFor
}
