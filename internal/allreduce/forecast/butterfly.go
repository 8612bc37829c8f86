package forecast

import (
	"math"
	"slices"
)

// A butterfly is some groups that have one owner for each chunk. The owner of share f gets f of every other member's
// contribution, sends it f of the result, and swaps f of a mean with each group outside.
type butterfly struct {
	*Pool
	groups [][]int
	hops   float64 // the bytes of one mean for each group outside

	size, parts, hazard float64 // of all members together
	floor, download     float64 // what the slowest needs for its own bytes, and for the result alone
	rate                float64 // of the owners' uplinks
	best                pooled  // the owner with the fastest
	links               []sharedUse
}

// A sharedUse is the members that are behind one shared link, and what they may use of it.
type sharedUse struct {
	link                  int
	size, parts, up, down float64
	canOwn                float64 // scratch for fits
}

func (p *Pool) butterfly(groups [][]int, others int) butterfly {
	b := butterfly{Pool: p, groups: groups, hops: float64(others) * p.result}
	for _, group := range groups {
		for _, i := range group {
			m := &p.peers[i]
			b.size, b.parts, b.hazard = b.size+1, b.parts+m.part, b.hazard+m.hazard
			if m.part > b.floor*m.up {
				b.floor = m.part / m.up
			}
			if p.result > b.download*m.down {
				b.download = p.result / m.down
			}
			if m.owns {
				b.rate += m.up
				if m.up > b.best.up {
					b.best = *m
				}
			}
			if m.shared > 0 {
				use := b.use(m.shared)
				use.size, use.parts, use.up, use.down = use.size+1, use.parts+m.part, use.up+m.sharedUp, use.down+m.sharedDown
			}
		}
	}
	b.floor = max(b.floor, b.download)
	return b
}

func (b *butterfly) use(link int) *sharedUse {
	i := slices.IndexFunc(b.links, func(use sharedUse) bool { return use.link == link })
	if i < 0 {
		i, b.links = len(b.links), append(b.links, sharedUse{link: link})
	}
	return &b.links[i]
}

// takes is the least time in which the members' own owners move the bytes.
func (b *butterfly) takes() float64 {
	if b.rate == 0 {
		return math.Inf(1)
	}
	return least(b.floor, b.fits)
}

// fits reports whether the owners can take the whole vector between them and be done in the given time.
func (b *butterfly) fits(seconds float64) bool {
	for i := range b.links {
		b.links[i].canOwn = 0
	}
	var canOwn, mustOwn float64
	for _, group := range b.groups {
		for _, i := range group {
			m := &b.peers[i]
			if !m.owns {
				continue
			}
			most := max(0, shares{0, 1}.
				within(m.up*seconds, m.part, (b.size-1)*b.result+b.hops).
				within(m.down*seconds, b.result, b.parts-m.part+b.hops).most)
			if m.shared > 0 {
				b.use(m.shared).canOwn += most
			} else if canOwn += most; canOwn >= 1 && len(b.links) == 0 {
				return true
			}
		}
	}
	for _, use := range b.links {
		share := shares{0, min(1, use.canOwn)}.
			within(use.up*seconds, use.parts, (b.size-use.size)*b.result+b.hops).
			within(use.down*seconds, use.size*b.result, b.parts-use.parts+b.hops)
		if share.least > share.most {
			return false
		}
		mustOwn, canOwn = mustOwn+share.least, canOwn+share.most
	}
	return mustOwn <= 1 && canOwn >= 1
}

// least finds the shortest time that fits, and is no shorter than a given one.
func least(seconds float64, fits func(seconds float64) bool) float64 {
	if fits(seconds) {
		return seconds
	}
	low, high := seconds, 2*seconds
	for !fits(high) && high < math.MaxFloat32 {
		low, high = high, 2*high
	}
	for high-low > 1e-4*high {
		if middle := (low + high) / 2; fits(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}

// shares is a range of shares of the vector.
type shares struct{ least, most float64 }

// within narrows the range to the bytes that a link can carry. It has owningNone to carry if those behind it own
// nothing, and owningAll if they own the whole vector.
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
