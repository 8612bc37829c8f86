package dealer

import "time"

// A microbatch's number chooses its samples, so a step may have none twice, and none beyond its own. The dealer of an
// inherited step goes on after the highest that another has dealt. Until it is sure which that is it deals none,
// and if it never is, the step has only those that it had.

// An inherited step that could go on waits this long for the peers that could tell, and while any microbatch is under way.
const awaitAccountsFor = 5 * time.Second

// inherit takes what the peers say of another dealer's microbatches. What a restarted peer has forgotten may count in
// later stages, so it needs every peer's word, up to the first stage in which nobody can have forgotten any.
func (d *Dealer) inherit(stages [][]Peer) {
	if !d.Inherited {
		return
	}
	all, sure, needed := uint64(d.Pipeline.Microbatches), true, true
	for _, peers := range stages {
		forgets := false
		for _, p := range peers {
			shift := d.shift(p)
			highest := max(shift.GetNext(), shift.GetBroughtBelow())
			tells := p.Follows && shift != nil && (highest > 0 || shift.GetLoad().GetTaken() == 0)
			d.next, sure = min(all, max(d.next, highest)), sure && (tells || !needed)
			// The first stage is dealt its numbers in order, so those of an earlier life are below any of this one.
			forgets = forgets || (!shift.GetRemembers() && shift.GetNext() == 0)
		}
		needed = needed && forgets
	}
	d.unsure = d.unsure && !sure && d.next < all
}

func (d *Dealer) awaitsAccounts(now time.Time) bool {
	return d.unsure && d.open == d.stages && now.Sub(d.unableAt) < awaitAccountsFor
}
