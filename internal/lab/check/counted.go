package check

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/trainer"
)

// A trainer may hand in several times in a step: for a repair, or when its peer refuses work that an abort has made void.
// Every check and score reads the hand-ins that the receipt names, and this file alone finds them.

// A contribution is one of the sums behind an entry of a committed receipt, as its trainer has recorded it.
type contribution struct {
	trainer.Member
	handIn history.Event
	// work has the passes from which its gradient comes, or is nil.
	work *history.Event
}

func (c contribution) isOf(m trainer.Member) bool {
	return c.ID == m.ID && c.HandIn == m.HandIn && c.Weight == m.Weight
}

func hasContributions(m trainer.Member) bool { return len(m.Contributions) > 0 }

// findCounted leaves out a member for which no hand-ins fit. A name is costly to compute, so checkAverage verifies
// that of an only candidate.
func (r *round) findCounted() {
	if !r.committed() {
		return
	}
	for _, m := range r.receipt.Members {
		candidates := r.candidates(m)
		if i := slices.IndexFunc(candidates, func(folded []history.Event) bool { return len(candidates) == 1 || r.names(m, folded) }); i >= 0 {
			for _, e := range candidates[i] {
				r.counted = append(r.counted, contribution{m, e, r.workBehind(e)})
			}
		}
	}
}

// candidates are the rows of valid hand-ins that may have been folded into a member's.
func (r *round) candidates(m trainer.Member) (rows [][]history.Event) {
	p := r.parts[m.Name]
	if p == nil {
		return nil
	}
	handIns := distinct(slices.DeleteFunc(slices.Clone(p.handIns), func(e history.Event) bool { return e.ID != m.ID || !valid(e) || e.AtS > r.decidedS }))
	named := m.Contributions
	if !hasContributions(m) {
		named = []trainer.Contribution{{Weight: m.Claim()}}
	}
	for i, last := range handIns {
		if !fits(last, named[len(named)-1]) {
			continue
		}
		if row := rowOf(named, handIns[:i+1]); len(row) == len(named) && inputOf(row).weight == m.Claim() {
			rows = append(rows, row)
		}
	}
	return rows
}

// fits knows that a trainer which hands in once is told no serial.
func fits(handIn history.Event, c trainer.Contribution) bool {
	return handIn.Weight == c.Weight && (handIn.Serial == c.Serial || handIn.Serial == 0)
}

// rowOf takes the latest hand-ins that fit, since a restarted peer uses its serials again.
func rowOf(named []trainer.Contribution, handIns []history.Event) (row []history.Event) {
	for _, e := range slices.Backward(handIns) {
		if left := len(named) - len(row); left > 0 && fits(e, named[left-1]) {
			row = slices.Insert(row, 0, e)
		}
	}
	return row
}

// names reports whether a receipt's entry has the name of some hand-ins, folded together.
func (r *round) names(m trainer.Member, folded []history.Event) bool {
	if last := folded[len(folded)-1]; r.Work.IsLossy() { // the name is then no hash, and only the digest shows what was counted
		return r.accepted[naming{last.Seed, m.HandIn}] || last.Weight == 0
	}
	return m.HandIn == r.handInOf(inputOf(folded))
}

// handInsOf lists those that count for a member.
func (r *round) handInsOf(m trainer.Member) (folded []history.Event) {
	for _, c := range r.counted {
		if c.isOf(m) && len(folded) < max(1, len(m.Contributions)) {
			folded = append(folded, c.handIn)
		}
	}
	return folded
}

func (r *run) workBehind(handIn history.Event) *history.Event {
	for _, e := range slices.Backward(r.worked[handIn.Step]) {
		if e.Name == handIn.Name && e.Serial == handIn.Serial && e.AtS <= handIn.AtS {
			return &e
		}
	}
	return nil
}

// lastCountedS is when a peer made the last of its hand-ins that count.
func (r *round) lastCountedS(name string) (atS float64, found bool) {
	for _, c := range r.counted {
		if c.Name == name {
			atS, found = max(atS, c.handIn.AtS), true
		}
	}
	return atS, found
}

// microbatchesOf is how many of a peer's microbatches count.
func (r *round) microbatchesOf(name string) (count int) {
	for _, c := range r.counted {
		if c.Name == name {
			count += c.handIn.Microbatches
		}
	}
	return count
}
