package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
)

const (
	// Owners are dealt the vector in this many portions at most, which is fine enough to level 64 of them.
	portions = 1024
	// Mirrors are dealt it in few, as each is one more flow, and one more line in the schedule.
	mirrorPortions = 24
	// A sender with few flows leaves its line idle whenever one of them stalls. So the search for owners begins with this
	// many, but for those that have less than this part of the strongest one's rate.
	firstTakers, weak = 8, 0.1
)

func free(slice allreduce.Slice) allreduce.Piece {
	slice.Owner = forecast.Nobody
	return allreduce.Piece{Slice: slice, Mirror: forecast.Nobody}
}

func unowned(p allreduce.Piece) bool { return p.Owner == forecast.Nobody }

func hasMirror(layout forecast.Layout) bool {
	return slices.ContainsFunc(layout, func(p allreduce.Piece) bool { return p.Mirror != forecast.Nobody })
}

// bestDeal deals a layout's free pieces among as many of the strongest takers as pays.
func (s *Situation) bestDeal(layout forecast.Layout) Plan {
	if !slices.ContainsFunc(layout, unowned) {
		return s.best(layout)
	}
	takers := s.takers()
	if s.Large && s.Begun { // each adds a flow to every member, just when the coordinator has most to do
		takers = takers[:min(len(takers), 2*firstTakers)]
	}
	few := min(firstTakers, len(takers))
	for few > 2 && s.strength(takers[few-1]) < weak*s.strength(takers[0]) {
		few--
	}
	return s.widen(few, len(takers), func(few int) forecast.Layout { return s.deal(layout, takers[:few]) })
}

// widen tries a layout with a few owners, and with twice as many for as long as that pays, up to the most.
// It pays too if it only speeds up a second result. That is too rare to show in the cost, but makes the worst rounds.
// A large stage stops at the first that will do.
func (s *Situation) widen(few, most int, layoutFor func(few int) forecast.Layout) (best Plan) {
	for ; ; few *= 2 {
		plan := s.best(layoutFor(min(few, most)))
		if best.isPossible() && plan.Cost >= best.Cost && (s.Begun || plan.Again > (1-worthShare/2)*best.Again) {
			return best
		}
		best = plan
		if few >= most || s.willDo(plan) {
			return best
		}
	}
}

// willDo reports whether a large stage should look no further than a plan. It takes on no flows on the strength of a guess:
// before anything is measured all links look alike, and every peer would have to own.
func (s *Situation) willDo(plan Plan) bool {
	if !s.Large || plan.Layout == nil {
		return false
	}
	return !plan.WantsOwners() || !IsWorth(plan.Floor(), s.Hopeful().Forecast(plan.Layout).End)
}

// deal finds owners for the pieces that have none. It returns nil if there are no takers.
func (s *Situation) deal(layout forecast.Layout, takers []int) forecast.Layout {
	if len(takers) == 0 {
		return nil
	}
	f := s.Forecast(layout)
	d := dealer{Situation: s, groups: s.Groups(), loads: f.Loads, portion: 1 + s.Chunks/portions, enough: min(f.Again, f.End) - s.Notice}
	d.owned = make([]int, len(s.Peers))
	for _, piece := range layout {
		if !unowned(piece) {
			d.owned[piece.Owner] += piece.Chunks()
		}
	}
	return d.dealAll(layout, unowned, takers, func(p *allreduce.Piece, taker int) { p.Owner = taker })
}

// mirror names each owner's heirs in advance: those who would be dealt its pieces for a second result.
// It returns nil if that changes nothing.
func (s *Situation) mirror(plan Plan) forecast.Layout {
	takers := s.takers()
	unmirrored := func(p allreduce.Piece) bool { return p.Mirror == forecast.Nobody }
	if len(takers) < 2 || !slices.ContainsFunc(plan.Layout, unmirrored) {
		return nil
	}
	d := dealer{Situation: s, groups: s.Groups(), loads: slices.Clone(plan.Repeats), portion: 1 + s.Chunks/mirrorPortions, owned: make([]int, len(s.Peers))}
	return d.dealAll(plan.Layout, unmirrored, takers, func(p *allreduce.Piece, taker int) { p.Mirror = taker })
}

// A dealer gives out chunks a portion at a time, each to the taker whose links would then be done soonest. Of those that
// would be done within enough seconds, it picks the one that has least: a small share is cheap to lose.
type dealer struct {
	*Situation
	groups  [][]int
	loads   []float64
	portion int
	enough  float64
	owned   []int
}

// A lot is pieces that are dealt together: some ranges of one owner, alike in each of some groups.
// Such groups keep having one owner for a chunk, and so need no hop between them.
type lot struct {
	owner  int
	groups []int
	ranges []allreduce.Piece
}

func (l *lot) chunks() (sum int) {
	for _, r := range l.ranges {
		sum += r.Chunks()
	}
	return sum
}

// lots sorts pieces into lots, the largest first.
func lots(pieces []allreduce.Piece) (all []*lot) {
	groups := map[allreduce.Slice][]int{}
	var ranges []allreduce.Piece
	for _, piece := range pieces {
		group := piece.Group
		piece.Group = 0
		groups[piece.Slice] = append(groups[piece.Slice], group)
		if len(groups[piece.Slice]) == 1 {
			ranges = append(ranges, piece)
		}
	}
	for _, r := range ranges {
		i := slices.IndexFunc(all, func(l *lot) bool { return l.owner == r.Owner && slices.Equal(l.groups, groups[r.Slice]) })
		if i < 0 {
			i, all = len(all), append(all, &lot{owner: r.Owner, groups: groups[r.Slice]})
		}
		all[i].ranges = append(all[i].ranges, r)
	}
	slices.SortStableFunc(all, func(a, b *lot) int { return b.chunks()*len(b.groups) - a.chunks()*len(a.groups) })
	return all
}

// dealAll deals the pieces that are wanted, and calls give for each taker's part of them.
func (d *dealer) dealAll(layout forecast.Layout, wanted func(allreduce.Piece) bool, takers []int, give func(*allreduce.Piece, int)) forecast.Layout {
	next := slices.DeleteFunc(slices.Clone(layout), wanted)
	charges := map[string][][]forecast.Charge{}
	for _, l := range lots(slices.DeleteFunc(slices.Clone(layout), func(p allreduce.Piece) bool { return !wanted(p) })) {
		ranges := l.ranges
		for i, due := range d.level(l, takers, d.charges(charges, l.groups, takers)) {
			for due > 0 {
				piece := ranges[0]
				piece.To = min(piece.To, piece.From+due)
				give(&piece, takers[i])
				for _, piece.Group = range l.groups {
					next = append(next, piece)
				}
				due, ranges[0].From = due-piece.Chunks(), piece.To
				if ranges[0].Chunks() == 0 {
					ranges = ranges[1:]
				}
			}
		}
	}
	slices.SortFunc(next, func(a, b allreduce.Piece) int { return cmp.Or(a.Group-b.Group, a.From-b.From) })
	return next
}

// charges is by taker: what one chunk for some groups would cost it. Many lots have the same groups.
func (d *dealer) charges(known map[string][][]forecast.Charge, groups, takers []int) [][]forecast.Charge {
	var key []rune
	var members []int
	others := 0
	for group, of := range d.groups {
		if slices.Contains(groups, group) {
			key, members = append(key, rune(group)), append(members, of...)
		} else if len(of) > 0 {
			others++
		}
	}
	if known[string(key)] == nil {
		for _, taker := range takers {
			known[string(key)] = append(known[string(key)], d.Charges(taker, members, others))
		}
	}
	return known[string(key)]
}

// level returns how many chunks of a lot each taker gets.
func (d *dealer) level(l *lot, takers []int, charges [][]forecast.Charge) []int {
	counts := make([]int, len(takers))
	for left := l.chunks(); left > 0; left -= d.portion {
		chunks, best, soonest := min(left, d.portion), -1, math.Inf(1)
		for i, taker := range takers {
			done := max(0, d.enough)
			for _, c := range charges[i] {
				done = max(done, d.loads[c.Link]+float64(chunks)*c.Seconds)
			}
			if taker != l.owner && (best < 0 || done < soonest || (done == soonest && d.owned[taker] < d.owned[takers[best]])) {
				best, soonest = i, done
			}
		}
		counts[best] += chunks
		d.owned[takers[best]] += chunks * len(l.groups)
		for _, c := range charges[best] {
			d.loads[c.Link] += float64(chunks) * c.Seconds
		}
	}
	return counts
}
