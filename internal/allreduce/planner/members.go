package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
)

// A member's weight is worth its share of the round, and at least these seconds: in a short round, the next step's
// wait for a peer that was left out would cost more than letting it in.
const leastPrice = 2.0

// priceOfOne is what it is worth to count a member that has no claim to a place. One that has a claim is never priced.
func (s *Situation) priceOfOne(plan Plan) float64 {
	members := len(slices.Concat(s.Groups()...))
	return max(leastPrice, plan.End/float64(max(1, members)))
}

// Best is the best plan from here on, whether the round has begun or not.
func (s Situation) Best() Plan {
	if s.Begun {
		return s.Revise()
	}
	return s.Cut()
}

// Losing returns the situation in which some peers move no more bytes.
func (s Situation) Losing(peers ...int) Situation {
	s.Round, s.Owning = s.Change(peers, func(p *forecast.Peer) { p.Gone = true }), slices.Clone(s.Owning)
	for _, i := range peers {
		s.Owning[i] = Cannot
	}
	return s
}

// Unheard returns the situation in which the owners that have not been heard for a moment are dead.
func (s Situation) Unheard() Situation {
	var unheard []int
	for i, owning := range s.Owning {
		if owning == Keeps {
			unheard = append(unheard, i)
		}
	}
	return s.Losing(unheard...)
}

// Slack is how long a second result can be put off for nothing, as it would still be whole when the last part arrives.
func (p Plan) Slack() float64 { return p.Uploaded - p.Again }

// Presumes reports whether to repair the round now, for a peer that is dead with some chance, although that will be
// known only after some seconds.
func (s Situation) Presumes(peer int, dead, within float64) bool {
	without := s.Losing(peer)
	keep, repair := s.Keep(), without.Mend()
	// To wait is free only while the uplinks have parts for other owners.
	free := min(repair.Slack(), without.Forecast(s.Layout).Uploaded)
	saved := max(0, min(within, within-free))
	return repair.Layout != nil && dead*saved > (1-dead)*max(0, repair.End-keep.End)
}

// Admits reports whether a peer that is out of a round under way should be let in. Its parts must be able to arrive when
// they are due. Unless it has a claim to a place, it must also be worth the time that its coming costs the others.
func (s Situation) Admits(peer int, sends bool, owning Owning, due float64, hasClaim bool) bool {
	before := s.Mend()
	s.Round, s.Owning = s.Change([]int{peer}, func(p *forecast.Peer) { p.Sends, p.Receives = sends, true }), slices.Clone(s.Owning)
	s.Retrying, s.Owning[peer] = true, owning
	after := s.Mend()
	if before.Layout == nil || after.Layout == nil {
		return true // without an owner the round has got nowhere
	}
	return after.Members[peer].Sent <= due && (hasClaim || after.End <= before.End+s.priceOfOne(before))
}

// Severs returns the peers that the round had better do without, because of cuts. Two peers that have lost
// each other can both stay, if neither owns anything that the other needs. That is worth much if either may be to blame,
// and no more than its weight for a peer that is cut from several. In a round that is overdue it is worth nothing: each
// new layout may only find the next cut.
func (s Situation) Severs() (severed []int) {
	if s.Layout != nil && !math.IsInf(s.Keep().End, 1) {
		return nil
	}
	suspects, toBlame := s.cover(s.cuts())
	if s.Overdue {
		return suspects
	}
	best := s.Best()
	if len(toBlame) > 0 {
		without, isRash := s.Losing(toBlame...).Best(), s.Begun && slices.ContainsFunc(toBlame, s.isCutFromMostOwners)
		without.Cost += float64(len(toBlame)) * s.priceOfOne(without)
		if !best.isPossible() || (without.isPossible() && (isRash || without.Cost < best.Cost)) {
			best, severed = without, toBlame
		}
	}
	if !best.isPossible() {
		return suspects
	}
	return severed
}

// isCutFromMostOwners reports whether a peer is. It is then likely to be cut from the next owners too, which nothing has tried.
func (s *Situation) isCutFromMostOwners(peer int) bool {
	isCut := map[int]bool{}
	for _, piece := range s.Layout {
		if piece.Group == s.Peers[peer].Group && piece.Owner != peer {
			isCut[piece.Owner] = s.IsCut(peer, piece.Owner)
		}
	}
	cuts := 0
	for _, cut := range isCut {
		if cut {
			cuts++
		}
	}
	return 2*cuts > len(isCut) && cuts > 2
}

func (p Plan) isPossible() bool { return p.Layout != nil && !math.IsInf(p.End, 1) }

// cover picks few peers that between them have an end of every cut, and says which of them have several. Among equals it
// picks one that is no member, then the one that is cut from the most who are already out, then one that cannot own, and then the slowest.
func (s *Situation) cover(cuts []forecast.Path) (picked, withSeveral []int) {
	all := make([]int, len(s.Peers))
	for path, link := range s.Paths {
		if s.Rates[link] == 0 {
			all[path.From]++
		}
	}
	isMember := func(i int) bool { return s.Peers[i].Receives }
	for len(cuts) > 0 {
		counts, worst := make([]int, len(s.Peers)), cuts[0].From
		for _, cut := range cuts {
			counts[cut.From]++
			counts[cut.To]++
		}
		for i, count := range counts {
			if count == counts[worst] && isMember(i) != isMember(worst) {
				if isMember(worst) {
					worst = i
				}
			} else if cmp.Or(count-counts[worst], all[i]-all[worst], cmp.Compare(s.Owning[worst], s.Owning[i]), cmp.Compare(s.strength(worst), s.strength(i))) > 0 {
				worst = i
			}
		}
		picked = append(picked, worst)
		if counts[worst] > 1 {
			withSeveral = append(withSeveral, worst)
		}
		cuts = slices.DeleteFunc(cuts, func(cut forecast.Path) bool { return cut.From == worst || cut.To == worst })
	}
	return picked, withSeveral
}
