package slicing

import (
	"cmp"
	"slices"
)

// How the slack is spent; journal/02-spending-slack.md has the alternatives.
const (
	timeAllowance = 1.0005 // over the least time
	leeway        = 1.25   // that each aim leaves to the aims after it
	ampleHeadroom = 0.5    // the part of its spare room that an owner may always use
	servingLead   = 0.9    // of the slowest download: an owner also has acknowledgements and means to send
	servingLeeway = 1.1    // less than the others, as a late death makes the slowest rounds
	sliver        = 1. / 3 // of an equal share
)

// safest returns the safest shares that are as fast as fastest.
func (m *model) safest(fastest []float64) []float64 {
	pace := m.pace(fastest) * timeAllowance
	bounds := m.bounds(pace)
	shares, ideal := m.safeShares(bounds, pace)
	if shares == nil {
		return fastest
	}
	// A port or a path may have squeezed a good share to a sliver. Try without those seats.
	squeezed := false
	for k, s := range m.seats {
		if least := m.leastShare(s.group); shares[k] < least && least <= ideal[k] {
			squeezed = squeezed || shares[k] > 0
			bounds[k] = 0
		}
	}
	if squeezed && m.covered(bounds) {
		if tidier, _ := m.safeShares(bounds, pace); tidier != nil {
			return tidier
		}
	}
	return shares
}

// safeShares returns shares that keep the pace, or nil, and those that would
// be ideal if no limit were shared. It gives up as little safety as it must.
func (m *model) safeShares(bounds []float64, pace float64) (shares, ideal []float64) {
	n := len(m.seats)
	safe, ideal, withSlivers := make([]float64, n), make([]float64, n), make([]float64, n)
	for g, seats := range m.ofGroup {
		ofGroup := m.safeBounds(g, gather(bounds, seats))
		scatter(safe, seats, ofGroup)
		scatter(ideal, seats, leveled(withoutSlivers(ofGroup, m.leastShare(g))))
		scatter(withSlivers, seats, leveled(ofGroup))
	}
	shares = m.normalized(ideal)
	if m.keeps(shares, pace) {
		return shares, ideal
	}
	lp := newSimplex(m)
	shares = lp.nearest(ideal, safe, pace)
	if shares == nil {
		shares = lp.nearest(ideal, bounds, pace)
	}
	if shares == nil {
		shares = lp.nearest(withSlivers, bounds, pace)
	}
	return shares, ideal
}

func (m *model) leastShare(g int) float64 { return sliver / m.groups[g].members }

// safeBounds lowers the bounds of a group's seats: first so that each owner can
// soon serve its slice again, as it must when a member is dropped, and then so
// that it has headroom against a stale estimate.
func (m *model) safeBounds(g int, bounds []float64) []float64 {
	// Serving again need not be faster than the slowest member can download.
	download := 0.0
	for _, peer := range m.peers {
		if peer.Group == g {
			download = max(download, paceOf(1, peer.Down))
		}
	}
	servingRates := make([]float64, len(bounds))
	for i, k := range m.ofGroup[g] {
		owner := m.peers[m.seats[k].peer]
		copies := m.groups[g].members - count(owner.Group == g) + m.linked
		servingRates[i] = owner.Up / max(copies, 1)
	}
	safe := capped(bounds, servingRates, max(servingLead*download, servingLeeway*waterLevel(bounds, servingRates, 1)))
	return capped(safe, bounds, max(ampleHeadroom, leeway*waterLevel(safe, bounds, 1)))
}

// withoutSlivers zeroes the bounds under least, smallest first, while the rest cover the vector.
func withoutSlivers(bounds []float64, least float64) []float64 {
	var slivers []int
	for i, bound := range bounds {
		if bound < least {
			slivers = append(slivers, i)
		}
	}
	slices.SortStableFunc(slivers, func(i, j int) int { return cmp.Compare(bounds[i], bounds[j]) })
	kept, spare := slices.Clone(bounds), sum(bounds)-1
	for _, i := range slivers {
		spare -= bounds[i]
		if spare >= 0 {
			kept[i] = 0
		}
	}
	return kept
}

// leveled returns the shares within bounds whose largest is least.
func leveled(bounds []float64) []float64 {
	equal := filled(len(bounds), 1)
	return capped(bounds, equal, waterLevel(bounds, equal, 1))
}

// nearest returns shares within bounds that keep the pace and exceed the ideal
// ones by the least factor, or nil.
func (lp *simplex) nearest(ideal, bounds []float64, pace float64) []float64 {
	var best, bestBounds []float64
	enough := func(factor float64) bool {
		allowed := capped(bounds, ideal, factor)
		shares, ok := lp.fit(allowed, pace)
		if ok = ok && lp.keeps(shares, pace); ok {
			best, bestBounds = shares, allowed
		}
		return ok
	}
	if !enough(1 / dust) {
		return nil
	}
	bisect(1, 1/dust, 0.005, enough)
	return lp.evenedOut(best, ideal, bestBounds, pace)
}

// evenedOut undoes the simplex's habit of filling one of two like owners and
// leaving the other empty. Wherever the pace allows it, the seats of a group,
// or else those behind one port, share their total as the ideal does.
func (m *model) evenedOut(shares, ideal, bounds []float64, pace float64) []float64 {
	evenOut := func(seats []int) bool {
		room, weights := gather(bounds, seats), gather(ideal, seats)
		even := slices.Clone(shares)
		scatter(even, seats, capped(room, weights, waterLevel(room, weights, sum(gather(shares, seats)))))
		even = m.normalized(even)
		ok := m.keeps(even, pace)
		if ok {
			shares = even
		}
		return ok
	}
	for _, seats := range m.ofGroup {
		if len(seats) == 0 || evenOut(seats) {
			continue
		}
		behind := make([][]int, len(m.ports))
		for _, k := range seats {
			port := m.peers[m.seats[k].peer].Port
			behind[port] = append(behind[port], k)
		}
		for _, alike := range behind {
			if len(alike) > 1 {
				evenOut(alike)
			}
		}
	}
	return shares
}

func (m *model) keeps(shares []float64, pace float64) bool {
	return m.pace(shares) <= pace*(1+pacePrecision)
}
