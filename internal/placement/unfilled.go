package placement

import "slices"

// A rehearsal fills nearly all slow lines, but only half of the fastest, which then read like those of the next kind down. A stage
// that has many of them is far stronger than it seems, and the others are short of them. See journal/1162-links-as-measured.md.

// withLikelyLinks takes a link that was never full for the usual one of those that were, and are at least as fast.
// Among many that read like it, that is more than a guess, and it may rest with them. One slow line at work doubles a round.
func withLikelyLinks(swarm Swarm) Swarm {
	const several, many, mostGain = 3, 8, 2
	var filled []float64
	for _, p := range swarm.Peers {
		if !p.Unfilled && !p.Untried {
			filled = append(filled, p.Up)
		}
	}
	slices.Sort(filled)
	slowerThan := func(rate float64) int {
		slower, _ := slices.BinarySearch(filled, rate)
		return slower
	}
	swarm.Peers = slices.Clone(swarm.Peers)
	for i := range swarm.Peers {
		p := &swarm.Peers[i]
		if faster := filled[slowerThan(p.Up):]; p.Unfilled && !p.Untried && len(faster) >= several {
			p.Unfilled = slowerThan(leastGap*p.Up)-slowerThan(p.Up/leastGap) < many
			p.Up = min(faster[len(faster)/2], mostGain*p.Up)
			p.Down = max(p.Down, p.Up) // which was not full either, or was far faster
		}
	}
	return swarm
}
