package dealer

import (
	"maps"
	"time"

	"github.com/commonweal/swarmweave/internal/pipeline"
)

// A microbatch's number chooses its samples, so a step may have none twice, and none beyond its own. The dealer of an
// inherited step goes on after the highest that another has dealt. Until it is sure which that is it deals none,
// and if it never is, the step has only those that it had.

// An inherited step that could go on waits this long for the peers that could tell, and while any microbatch is under way.
const awaitAccountsFor = 5 * time.Second

// inherit takes what the peers say of another dealer's microbatches. What a restarted peer has forgotten may count in
// later stages, so it needs every peer's word, up to the first stage in which nobody can have forgotten any.
// A dead life's activation may still be on its way, so a peer's word is final only once it refuses those.
// A barred peer need not tell, as nothing counts of it but what the next stage has taken.
// It returns the peers that have yet to be told which lives to heed.
func (d *Dealer) inherit(stages [][]Peer) (news []uint64) {
	if !d.Inherited {
		return nil
	}
	news = d.nameLives(stages)
	all, sure, needed := uint64(d.Pipeline.Microbatches), true, true
	for stage, peers := range stages {
		forgets, lives := false, pipeline.Heeding(d.senders[stage], d.census.barred)
		for _, p := range peers {
			if p.Barred {
				forgets = true
				continue
			}
			shift := d.shift(p)
			tells := p.Follows && shift != nil && shift.Heeds == lives
			d.next, sure = min(all, max(d.next, shift.GetNext(), shift.GetBroughtBelow())), sure && (tells || !needed)
			forgets = forgets || d.mayHaveForgotten(p)
		}
		needed = needed && forgets
	}
	d.unsure = d.unsure && !sure && d.next < all
	return news
}

// mayHaveForgotten reports whether an earlier life of a peer can have had a higher number than this one knows of.
// The first stage is dealt its numbers in order, so those of an earlier life are below any of this one.
func (d *Dealer) mayHaveForgotten(p Peer) bool {
	return !d.shift(p).GetRemembers() && d.shift(p).GetNext() == 0
}

// nameLives notes the life of each peer that may have forgotten, and of any that has been named before.
func (d *Dealer) nameLives(stages [][]Peer) (news []uint64) {
	for stage, peers := range stages {
		receiving := stage + 1
		if d.Pipeline.Ring {
			receiving %= len(stages)
		}
		if receiving == len(stages) {
			break
		}
		lives := map[uint64]uint64{} // a new one, as the last may be on its way in an order
		maps.Copy(lives, d.senders[receiving])
		for _, p := range peers {
			if lives[p.ID] != 0 || (d.shift(p) != nil && d.mayHaveForgotten(p)) {
				lives[p.ID] = p.Life
			}
		}
		if !maps.Equal(lives, d.senders[receiving]) {
			d.senders[receiving] = lives
			for _, p := range stages[receiving] {
				news = append(news, p.ID)
			}
		}
	}
	return news
}

func (d *Dealer) awaitsAccounts(now time.Time) bool {
	return d.unsure && d.open == d.stages && now.Sub(d.unableAt) < awaitAccountsFor
}
