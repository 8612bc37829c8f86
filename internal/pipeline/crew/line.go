package crew

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pipeline"
)

// lineUp orders a stage, so that those who stand abreast are near each other.
func (c *Crew) lineUp(peers []Peer, mixes bool) []Peer {
	fastest := 0.0
	for _, p := range peers {
		if p.IsReachable && !p.IsOff {
			fastest = max(fastest, p.Link)
		}
	}
	return slices.SortedStableFunc(slices.Values(peers), func(a, b Peer) int {
		if mixes {
			return cmp.Compare(scatter(a.Peer, c.key.Step), scatter(b.Peer, c.key.Step))
		}
		atA, atB := pipeline.PlaceOf(c.stage, a.IsReachable, a.Link, fastest), pipeline.PlaceOf(c.stage, b.IsReachable, b.Link, fastest)
		return cmp.Or(atA.End-atB.End, a.Rank-b.Rank, atA.Side-atB.Side, cmp.Compare(a.Peer, b.Peer))
	})
}

// scatter is a fixed, random-looking order of IDs for each salt.
func scatter(id, salt uint64) uint64 {
	x := (id ^ salt*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	return (x ^ x>>31) * 0x94d049bb133111eb
}
