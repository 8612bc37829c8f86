package dealer

import "slices"

// Stragglers are given up if nothing is dealt, and not half of them come back, in this many times what they should
// take, but a deadline at least.
const patience = 3

// A backlog is the work that a peer held when it last took a microbatch, at the rate that it then reported.
// A peer that slows down or hangs afterwards gains no time by it.
type backlog struct {
	taken uint32
	workS float64
}

// patienceS notes each peer's backlog, and returns how long the step may stand still.
//
// A gradient goes back the way its microbatch came, so the others cannot help a peer that holds more than its
// share. What is under way takes as long as the longest backlog, however fast the stages are.
func (d *Dealer) patienceS(nodes [][]node) float64 {
	_, throughS := capacity(nodes)
	usualS := window * throughS
	for _, n := range working(slices.Concat(nodes...)) {
		if taken := n.load.GetTaken(); taken > d.backlogs[n.ID].taken {
			d.backlogs[n.ID] = backlog{taken, float64(n.load.Held) / n.rate}
		}
		usualS = max(usualS, d.backlogs[n.ID].workS)
	}
	return max(d.Deadline.Seconds(), patience*usualS)
}
