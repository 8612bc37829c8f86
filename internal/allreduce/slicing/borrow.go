package slicing

import (
	"cmp"
	"slices"
)

// borrow returns the few seats in other groups that let the stage go fastest,
// or nil if it sees no way to beat the pace toBeat. It is greedy and sees only
// access links, so the caller must check the gain.
func (st *stage) borrow(home []seat, toBeat float64) []seat {
	if st.linked == 0 {
		return nil
	}
	weakestFirst := slices.Clone(home)
	slices.SortStableFunc(weakestFirst, func(a, b seat) int {
		return cmp.Compare(st.strength(a.peer), st.strength(b.peer))
	})
	var borrowed []seat
	enough := func(pace float64) bool {
		seats, ok := st.lend(weakestFirst, pace)
		if ok {
			borrowed = seats
		}
		return ok
	}
	low := leastPace
	for _, peer := range st.peers {
		low = max(low, paceOf(peer.sends(), peer.Up), paceOf(1, peer.Down))
	}
	// At this pace the slowest link could carry every vector of the stage many times.
	ample := float64(len(st.peers)+1) * float64(len(st.peers)+1) * 4 / leastRate
	if high := min(toBeat, ample); low < high && enough(high) {
		bisect(low, high, pacePrecision, enough)
	}
	return borrowed
}

// lend covers every group at a pace, if it can. Each group fills its weakest
// owners first, which leaves its spare room with a few strong ones; groups
// that fall short then take the roomiest lender, again and again.
func (st *stage) lend(weakestFirst []seat, pace float64) (borrowed []seat, ok bool) {
	b := newBudget(st, pace)
	for _, s := range weakestFirst {
		b.fill(s)
	}
	for g := range st.groups {
		for b.uncovered[g] > dust {
			roomiest, most := seat{}, dust
			for i := range st.peers {
				s := seat{group: g, peer: i}
				if room := b.room(s); room > most && st.mayLend(i, g) {
					roomiest, most = s, room
				}
			}
			if most == dust {
				return nil, false
			}
			b.fill(roomiest)
			borrowed = append(borrowed, roomiest)
		}
	}
	return borrowed, true
}

// A budget is what is left, in vectors, of each link and of each group's vector.
type budget struct {
	*stage
	up, down  []float64
	uncovered []float64
}

func newBudget(st *stage, pace float64) *budget {
	b := &budget{
		stage: st,
		up:    make([]float64, len(st.peers)), down: make([]float64, len(st.peers)),
		uncovered: make([]float64, len(st.groups)),
	}
	for i, peer := range st.peers {
		b.up[i] = peer.Up*pace - peer.sends()
		b.down[i] = peer.Down*pace - 1
		b.uncovered[peer.Group] = 1
	}
	return b
}

// room is the largest share that a seat could take.
func (b *budget) room(s seat) float64 {
	sent, received := b.ownerTraffic(s)
	up, down := b.up[s.peer], b.down[s.peer]
	return max(0, min(up/max(sent, dust), down/max(received, dust)))
}

func (b *budget) fill(s seat) {
	share := min(b.room(s), b.uncovered[s.group])
	sent, received := b.ownerTraffic(s)
	b.up[s.peer] -= share * sent
	b.down[s.peer] -= share * received
	b.uncovered[s.group] -= share
}
