package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

const (
	// regroupGain is how much faster other groups must be before they are preferred to simpler or existing ones.
	regroupGain = 0.1
	// lopsidedRatio is how much worse off for owners an existing group may be than fresh ones would be.
	lopsidedRatio = 1.5
)

// A grouping is one stage's peers, in their linked groups.
type grouping [][]int

// group splits a stage into linked groups: as few as the bounds allow, unless it is clearly faster for peers
// behind a shared port to sum among themselves first. Splitting gains nothing otherwise: the owners' bytes stay the same.
func (m *model) group(peers []int) grouping {
	if len(peers) == 0 {
		return nil
	}
	plain := m.splitEvenly(peers)
	if len(peers) < 2*m.work.GroupMin {
		return plain
	}
	best, bestS := plain, math.Inf(1)
	var apart grouping
	rest := peers
	for _, port := range m.portsByLoad(peers) {
		var inside []int
		inside, rest = m.takePort(port, rest)
		apart = append(apart, m.splitEvenly(inside)...)
		groups := slices.Concat(apart, m.splitEvenly(rest))
		if s := m.aloneS(groups); s < bestS && m.sound(groups) {
			best, bestS = groups, s
		}
	}
	if len(apart) > 0 && m.clearlyFaster(best, plain) {
		return best
	}
	return plain
}

func (m *model) clearlyFaster(groups, than grouping) bool {
	return m.aloneS(groups) < (1-regroupGain)*m.aloneS(than)
}

func (m *model) aloneS(groups grouping) float64 { return m.pool.Outline(groups, 0).Alone }

// sound reports whether every group is within the bounds and has an owner. A small stage is one group.
func (m *model) sound(groups grouping) bool {
	return !slices.ContainsFunc(groups, func(group []int) bool {
		return len(group) > m.work.GroupMax || len(groups) > 1 && (len(group) < m.work.GroupMin || m.owners(group) == 0)
	})
}

func (m *model) owners(peers []int) int {
	owners := 0
	for _, i := range peers {
		owners += count(m.peers[i].owns)
	}
	return owners
}

// splitEvenly makes the fewest groups that fit, but never one without an owner. Each group gets its part of
// every tier of owners, so that capacity follows size, and within a tier it gets neighbours.
func (m *model) splitEvenly(peers []int) grouping {
	if len(peers) == 0 {
		return nil
	}
	n := min((len(peers)+m.work.GroupMax-1)/m.work.GroupMax, m.owners(peers))
	if n <= 1 {
		return grouping{peers}
	}
	groups := make(grouping, n)
	peers = m.sorted(peers, func(p *peer) float64 { return -p.tier() })
	for dealt := 0; dealt < len(peers); {
		size := 1
		for dealt+size < len(peers) && m.peers[peers[dealt+size]].tier() == m.peers[peers[dealt]].tier() {
			size++
		}
		// Each group gets as many as dealing one by one would give it, but they are consecutive.
		tier := peers[dealt : dealt+size]
		dealt += size
		for g := range groups {
			due := dealtTo(g, n, dealt) - len(groups[g])
			groups[g], tier = append(groups[g], tier[:due]...), tier[due:]
		}
	}
	return groups
}

// dealtTo is how many of the first cards one of n hands holds, when they are dealt there and back.
func dealtTo(hand, n, cards int) int {
	odd := cards % (2 * n)
	return cards/(2*n)*2 + count(odd > hand) + count(odd > 2*n-1-hand)
}

// tier is the same for peers whose aggregating throughput is within a factor of two.
func (p *peer) tier() float64 {
	_, exponent := math.Frexp(p.owningRate())
	return float64(exponent)
}

// portsByLoad lists the ports that the peers are behind, the one with the least for each peer first.
func (m *model) portsByLoad(peers []int) []int {
	var shares map[int]float64
	for _, i := range peers {
		if p := &m.peers[i]; p.Port != 0 {
			if shares == nil {
				shares = map[int]float64{}
			}
			shares[p.Port] = min(p.portShare.Up, p.portShare.Down)
		}
	}
	if shares == nil {
		return nil
	}
	return slices.SortedFunc(maps.Keys(shares), func(a, b int) int { return cmp.Or(cmp.Compare(shares[a], shares[b]), a-b) })
}

// takePort separates the peers behind a port from the rest. If they are too few for a group, the nearest
// others make up the number, by preference those behind no port. If the rest are too few, they all come along.
func (m *model) takePort(port int, peers []int) (inside, rest []int) {
	for _, i := range peers {
		if m.peers[i].Port == port {
			inside = append(inside, i)
		} else {
			rest = append(rest, i)
		}
	}
	if len(inside) == 0 {
		return nil, rest
	}
	missing := max(0, m.work.GroupMin-len(inside))
	if len(rest)-missing < m.work.GroupMin {
		return peers, nil
	}
	slices.SortFunc(rest, func(a, b int) int {
		return cmp.Or(count(m.peers[a].Port != 0)-count(m.peers[b].Port != 0),
			cmp.Compare(m.rttS(inside[0], a), m.rttS(inside[0], b)), a-b)
	})
	return append(inside, rest[:missing]...), rest[missing:]
}

// regroup fits a stage's previous groups to its peers of now. Members stay together, and so keep their warm
// connections, unless the groups have become unsound or lopsided, or fresh ones are clearly faster.
func (m *model) regroup(previous grouping, peers []int) grouping {
	unplaced := map[int]bool{}
	for _, i := range peers {
		unplaced[i] = true
	}
	var kept grouping
	for _, group := range previous {
		group = slices.DeleteFunc(slices.Clone(group), func(i int) bool { return !unplaced[i] })
		for _, i := range group {
			delete(unplaced, i)
		}
		if len(group) > 0 {
			kept = append(kept, group)
		}
	}
	fresh := m.group(slices.Sorted(slices.Values(peers)))
	if len(kept) == 0 {
		return fresh
	}
	for _, i := range slices.Sorted(maps.Keys(unplaced)) {
		g := m.groupFor(i, kept)
		kept[g] = append(kept[g], i)
	}
	lopsided := m.membersPerRate(kept) > lopsidedRatio*m.membersPerRate(fresh) && !m.clearlyFaster(kept, fresh)
	if !m.sound(kept) || m.sound(fresh) && (lopsided || m.clearlyFaster(fresh, kept)) {
		return fresh
	}
	return kept
}

// membersPerRate is the size of the worst served group, over its owners' throughput.
func (m *model) membersPerRate(groups grouping) (most float64) {
	for _, group := range groups {
		rate := 0.0
		for _, i := range group {
			rate += m.peers[i].owningRate()
		}
		most = max(most, float64(len(group))/rate)
	}
	return most
}

// groupFor picks a newcomer's group: one with room, behind its port if there is one, and else the smallest.
func (m *model) groupFor(newcomer int, groups grouping) int {
	port := m.peers[newcomer].Port
	rank := func(group []int) []int {
		samePort := slices.ContainsFunc(group, func(i int) bool { return m.peers[i].Port == port })
		return []int{count(len(group) >= m.work.GroupMax), count(!samePort), len(group)}
	}
	best := 0
	for g := range groups {
		if slices.Compare(rank(groups[g]), rank(groups[best])) < 0 {
			best = g
		}
	}
	return best
}
