package check

import (
	"cmp"
	"maps"
	"slices"

	"github.com/commonweal/swarmweave/trainer"
)

// Promise 2: slices cover the vector exactly, and only peers that can aggregate own one.

func (r *round) checkSlices() {
	if r.receipt.Values != r.Work.Values() {
		r.violate(BadCover, "the receipt is for %d values, but the vector has %d", r.receipt.Values, r.Work.Values())
	}
	r.checkCover("slices", r.receipt.Slices)
	r.checkCover("first slices", r.receipt.FirstSlices)
	for _, s := range slices.Concat(r.receipt.FirstSlices, r.receipt.Slices) {
		switch owner, known := r.peers[r.nameOf[s.Owner]]; {
		case !known:
			r.violate(BadOwner, "%s owns a slice, but is no peer of this run", s.Owner)
		case owner.ZeroThroughput():
			r.violate(BadOwner, "%s owns a slice, but reports zero throughput", owner.Name)
		case !owner.MayOwn() && r.hadOwner():
			r.violate(BadOwner, "%s owns a slice, but nothing can dial it", owner.Name)
		}
	}
}

// hadOwner reports whether some peer could own without a coordinator's relay, for long enough that the conductor knew.
// A newcomer can once it has been a member.
func (r *round) hadOwner() bool {
	const noticedS = 5
	for name, peer := range r.peers {
		during := span{max(r.startS-noticedS, min(r.firstStartS[name], r.startS)), r.decidedS}
		if peer.MayOwn() && r.runsThrough(name, during) && !r.away(name, during) && (r.step == 1 || r.wasMember(name, r.step-1)) {
			return true
		}
	}
	return false
}

func (r *run) wasMember(name string, step uint64) bool {
	return slices.ContainsFunc(r.rounds, func(earlier *round) bool {
		return earlier.step == step && earlier.parts[name] != nil && earlier.parts[name].member
	})
}

func (r *round) checkCover(what string, all []trainer.Slice) {
	byGroup := map[int][]trainer.Slice{}
	for _, m := range r.receipt.Members {
		byGroup[m.Group] = nil
	}
	for _, s := range all {
		byGroup[s.Group] = append(byGroup[s.Group], s)
	}
	for _, group := range slices.Sorted(maps.Keys(byGroup)) {
		slices.SortFunc(byGroup[group], func(a, b trainer.Slice) int {
			return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
		})
		covered := uint64(0)
		for _, s := range byGroup[group] {
			if s.From != covered || s.To < s.From {
				r.violate(BadCover, "among the %s of group %d, [%d, %d) follows value %d", what, group, s.From, s.To, covered)
			}
			covered = s.To
		}
		if covered != r.Work.Values() {
			r.violate(BadCover, "the %s of group %d end at value %d of %d", what, group, covered, r.Work.Values())
		}
	}
}

func (r *run) ownerName(s trainer.Slice) string { return cmp.Or(r.nameOf[s.Owner], s.Owner) }
