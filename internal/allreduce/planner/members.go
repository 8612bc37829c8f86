package planner

import (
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

// plan is the best from here on, whether the round has begun or not.
func (s Situation) plan() Plan {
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

// Slack is how long a second result can be put off for nothing, as it would still be whole when the last part arrives.
func (p Plan) Slack() float64 { return p.Uploaded - p.Again }

// Presumes reports whether to repair the round now, for a peer that is dead with some chance, although that will be
// known only after some seconds.
func (s Situation) Presumes(peer int, dead, within float64) bool {
	keep, repair := s.Keep(), s.Losing(peer).Mend()
	saved := max(0, min(within, within-repair.Slack()))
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

// Severs returns those of some suspects that the round had better do without, because of cuts. Two peers that have lost
// each other can both stay, if neither owns anything that the other needs. That is worth much if either may be to blame,
// and no more than its weight for a peer that is cut from several.
func (s Situation) Severs(suspects []int) (severed []int) {
	if s.Layout != nil && !math.IsInf(s.Keep().End, 1) {
		return nil
	}
	cuts := s.cuts()
	ofOne := func(i int) bool {
		return len(slices.DeleteFunc(slices.Clone(cuts), func(p forecast.Path) bool { return p.From != i && p.To != i })) == 1
	}
	best, toBlame := s.plan(), slices.DeleteFunc(slices.Clone(suspects), ofOne)
	if len(toBlame) > 0 {
		without := s.Losing(toBlame...).plan()
		if without.Cost += float64(len(toBlame)) * s.priceOfOne(without); !best.isPossible() || (without.isPossible() && without.Cost < best.Cost) {
			best, severed = without, toBlame
		}
	}
	if !best.isPossible() {
		return suspects
	}
	return severed
}

func (p Plan) isPossible() bool { return p.Layout != nil && !math.IsInf(p.End, 1) }
