package placement

import (
	"math"
	"slices"
)

// A butterfly is one group's round. With n members, an owner of share f moves V (1 + (n - 2) f) each way,
// and f V more to and from each linked group.
//
// The running system solves this exactly, with package slicing. A search prices a hundred thousand groups,
// so here each owner is bounded by its own link and its port alone, and the time is found by bisection.
type butterfly struct {
	*model
	members []int
	senders float64 // members that contribute
	linked  float64 // other groups in the stage
	ports   []portUse
}

// A portUse is the part of a group that is behind one port.
type portUse struct {
	id               int
	members, senders float64
	Port                     // what those members may use of it
	canOwn           float64 // scratch for fits
}

// groupTransferS is the least time in which a group moves its bytes, and that which its slowest member alone needs.
// A group without an owner cannot finish. That counts as a flaw, and its time is the slowest member's.
func (m *model) groupTransferS(members []int, groups int) (transferS, slowestS float64) {
	if len(members) == 1 && groups == 1 {
		return 0, 0
	}
	b := butterfly{model: m, members: members, linked: float64(groups - 1)}
	slowest, owners := math.Inf(1), 0
	for _, i := range members {
		p := &m.peers[i]
		slowest = min(slowest, p.Down)
		if p.serves {
			slowest = min(slowest, p.Up)
			b.senders++
		}
		owners += count(p.owns)
		if p.Port != 0 {
			use := b.port(p.Port)
			use.members++
			use.senders += float64(count(p.serves))
			use.Up += p.portShare.Up
			use.Down += p.portShare.Down
		}
	}
	slowestS = m.work.VectorBytes / slowest
	if owners == 0 || b.fits(slowestS) {
		return slowestS, slowestS
	}
	return b.leastS(slowestS), slowestS
}

// leastS finds the least time that fits, given one that does not.
func (b *butterfly) leastS(tooShortS float64) float64 {
	low, high := tooShortS, 2*tooShortS
	for !b.fits(high) && high < math.MaxFloat32 {
		low, high = high, 2*high
	}
	for high-low > 1e-4*high {
		if middle := (low + high) / 2; b.fits(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}

func (b *butterfly) port(id int) *portUse {
	i := slices.IndexFunc(b.ports, func(use portUse) bool { return use.id == id })
	if i < 0 {
		i, b.ports = len(b.ports), append(b.ports, portUse{id: id})
	}
	return &b.ports[i]
}

// fits reports whether the owners can take the whole vector between them and be done in the given time.
func (b *butterfly) fits(seconds float64) bool {
	vectorsPerRate, size := seconds/b.work.VectorBytes, float64(len(b.members))
	for i := range b.ports {
		b.ports[i].canOwn = 0
	}
	var canOwn, mustOwn float64
	for _, i := range b.members {
		p := &b.peers[i]
		if !p.owns {
			continue
		}
		sends := float64(count(p.serves))
		share := shares{0, 1}.
			within(p.Up*vectorsPerRate, sends, size-1+b.linked).
			within(p.Down*vectorsPerRate, 1, b.senders-sends+b.linked)
		if p.Port != 0 {
			b.port(p.Port).canOwn += max(0, share.most)
			continue
		}
		canOwn += max(0, share.most)
		if canOwn >= 1 && len(b.ports) == 0 {
			return true
		}
	}
	for _, use := range b.ports {
		share := shares{0, min(1, use.canOwn)}.
			within(use.Up*vectorsPerRate, use.senders, size-use.members+b.linked).
			within(use.Down*vectorsPerRate, use.members, b.senders-use.senders+b.linked)
		if share.least > share.most {
			return false
		}
		mustOwn += share.least
		canOwn += share.most
	}
	return mustOwn <= 1 && canOwn >= 1
}

// shares is a range of shares of the vector.
type shares struct{ least, most float64 }

// within narrows the range to what a link can carry. The link moves owningNone vectors if those behind it own
// nothing, and owningAll if they own everything.
func (s shares) within(capacity, owningNone, owningAll float64) shares {
	switch slope := owningAll - owningNone; {
	case slope > 0:
		s.most = min(s.most, (capacity-owningNone)/slope)
	case slope < 0:
		s.least = max(s.least, (capacity-owningNone)/slope)
	case capacity < owningNone*(1-1e-9):
		s.most = -1
	}
	return s
}

// transferS is groupTransferS for the slowest of a stage's groups: each waits for the others' sums.
func (m *model) transferS(groups grouping) (transferS, slowestS float64) {
	for _, group := range groups {
		t, s := m.groupTransferS(group, len(groups))
		transferS, slowestS = max(transferS, t), max(slowestS, s)
	}
	return transferS, slowestS
}

// farthestPair finds two peers about as far apart as any, in two sweeps instead of one for each peer.
func (m *model) farthestPair(peers []int) (a, b int) {
	farthestFrom := func(from int) int {
		farthest, farthestS := from, -1.0
		for _, i := range peers {
			if s := m.rttS(from, i); i != from && (s > farthestS || s == farthestS && i < farthest) {
				farthest, farthestS = i, s
			}
		}
		return farthest
	}
	a = farthestFrom(slices.Min(peers))
	return a, farthestFrom(a)
}
