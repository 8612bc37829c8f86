package dealer

// A witness may deny what it got, and an honest peer may lose some. So each microbatch that comes through
// also pays for this many that its sender says it no longer has.
const forgivenWithEach = 2

// debts are what the peers of the first stage were dealt in all their lives, and the second stage has not had from them.
type debts struct {
	owed  map[uint64]int
	words map[[2]uint64]word // by witness and sender
}

// A word is how many microbatches a witness has had from one sender, in one life.
type word struct {
	life  uint64
	count uint32
}

// hearWitnesses takes the second stage's counts. A pipeline of one stage has no witnesses, and so no debts.
func (d *Dealer) hearWitnesses(stages [][]Peer) {
	if len(stages) == 1 {
		clear(d.debts.owed)
		return
	}
	held := map[uint64]int{}
	for _, p := range stages[0] {
		held[p.ID] = int(d.shift(p).GetLoad().GetHeld()) + d.unconfirmed(p)
	}
	for _, witness := range stages[1] {
		for _, sender := range d.shift(witness).GetSenders() {
			held, isFirst := held[sender.Id]
			if !isFirst {
				continue
			}
			key := [2]uint64{witness.ID, sender.Id}
			was := d.debts.words[key]
			if was.life != witness.Life {
				was.count = 0
			}
			if sender.Microbatches > was.count {
				came := int(sender.Microbatches - was.count)
				owed := max(0, d.debts.owed[sender.Id]-came)
				d.debts.owed[sender.Id] = max(min(owed, held), owed-forgivenWithEach*came)
				d.debts.words[key] = word{witness.Life, sender.Microbatches}
			}
		}
	}
}
