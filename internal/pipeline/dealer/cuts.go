package dealer

import (
	"cmp"
	"slices"
	"time"
)

// A path is cut once its sender has complained for this long. On a full link, a connection can stall and have to be made anew.
const cutAfter = 6 * time.Second

// A path leads from a peer to one of the next stage.
type path struct{ from, to uint64 }

// cutOff returns one end of a cut path between two peers that are both heard, if others can do that one's work.
// It is the sender, so that one key's word costs no other its place, unless others complain too or the sender is needed.
func (d *Dealer) cutOff(now time.Time, stages [][]Peer) []Peer {
	was, complaints := d.complainedAt, map[uint64]int{}
	d.complainedAt = map[path]time.Time{}
	var cuts []path
	for stage, peers := range stages {
		for _, p := range peers {
			way := path{p.ID, d.shift(p).GetWaitsFor()}
			isIn := func(end Peer) bool { return end.Present && !end.Quiet && !d.isOut(end) }
			isEnd := func(other Peer) bool { return other.ID == way.to && isIn(other) }
			if way.to == 0 || !isIn(p) || !slices.ContainsFunc(stages[(stage+1)%len(stages)], isEnd) {
				continue
			}
			complaints[way.to]++
			if d.complainedAt[way] = cmp.Or(was[way], now); now.Sub(d.complainedAt[way]) > cutAfter {
				cuts = append(cuts, way)
			}
		}
	}
	for _, cut := range cuts {
		ends := []uint64{cut.from, cut.to}
		if complaints[cut.to] > 1 {
			slices.Reverse(ends)
		}
		for _, id := range ends {
			if end := d.replaceable(stages, func(p Peer) bool { return p.ID == id && !p.HasHandedIn }); end != nil {
				return end
			}
		}
	}
	return nil
}
