package survey

import "slices"

// A Sited is a peer with the name of its site, or with -1.
type Sited struct {
	ID   uint64
	Site int
}

// Sites takes the names that the peers which are still known have had, and returns their new ones. Each site keeps the name
// of most of its peers, so that what is known of its link outlasts any one of them. A site that is new, or has split off,
// is named after its first peer.
func (s *Survey) Sites(old map[uint64]int) (sited []Sited) {
	type renaming struct{ site, name int }
	votes := map[renaming]int{}
	var kept, fresh []renaming
	for _, peer := range s.swarm.Peers {
		if name, isKnown := old[peer.ID]; isKnown && name >= 0 {
			votes[renaming{peer.Site, name}]++
			kept = append(kept, renaming{peer.Site, name})
		}
		fresh = append(fresh, renaming{peer.Site, int(peer.ID >> 33)})
	}
	slices.SortStableFunc(kept, func(a, b renaming) int { return votes[b] - votes[a] })
	names, taken := map[int]int{}, map[int]bool{}
	for _, r := range slices.Concat(kept, fresh) {
		if _, named := names[r.site]; !named && !taken[r.name] {
			names[r.site], taken[r.name] = r.name, true
		}
	}
	for _, peer := range s.swarm.Peers {
		name, named := names[peer.Site]
		if !named {
			name = -1
		}
		if _, isKnown := old[peer.ID]; isKnown {
			sited = append(sited, Sited{peer.ID, name})
		}
	}
	return sited
}
