package check

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/trainer"
)

// A trainer may hand in several times in a step, as when its peer refuses work that an abort has made void.
// Every check and score reads the hand-ins that the receipt names, and this file alone finds them.

// A contribution is an entry of a committed receipt, with its trainer's own record of it.
type contribution struct {
	trainer.Member
	handIn history.Event
	// work is the pipeline request from which its gradient comes, or nil.
	work *history.Event
}

func (c contribution) isOf(m trainer.Member) bool {
	return c.ID == m.ID && c.HandIn == m.HandIn && c.Weight == m.Weight
}

// findCounted leaves out a member for which no hand-in fits. A name is costly to compute, so checkAverage verifies
// that of an only candidate.
func (r *round) findCounted() {
	if !r.committed() {
		return
	}
	for _, m := range r.receipt.Members {
		candidates := r.candidates(m)
		if i := slices.IndexFunc(candidates, func(e history.Event) bool { return len(candidates) == 1 || r.names(m, e) }); i >= 0 {
			r.counted = append(r.counted, contribution{m, candidates[i], r.workBehind(candidates[i])})
		}
	}
}

// candidates are the valid hand-ins from which a member's contribution may come.
func (r *round) candidates(m trainer.Member) []history.Event {
	p := r.parts[m.Name]
	if p == nil {
		return nil
	}
	return distinct(slices.DeleteFunc(slices.Clone(p.handIns), func(e history.Event) bool {
		return e.ID != m.ID || e.Weight != m.Claim() || !valid(e) || e.AtS > r.decidedS
	}))
}

// names reports whether a receipt's entry has the name of a hand-in.
func (r *round) names(m trainer.Member, handIn history.Event) bool {
	if r.Work.IsLossy() { // the name is then no hash, and only the digest shows what was counted
		return r.accepted[naming{handIn.Seed, m.HandIn}] || handIn.Weight == 0
	}
	return m.HandIn == r.handInOf(input{vector: handIn.Vector(), weight: handIn.Weight})
}

func (r *run) workBehind(handIn history.Event) *history.Event {
	for _, e := range slices.Backward(r.worked[handIn.Step]) {
		if e.Name == handIn.Name && e.AtS <= handIn.AtS {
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
