package estimator

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Ten thousand peers in groups of 64, of which 16 own slices. Every eighth downlink is full.
func BenchmarkATickOfTenThousand(b *testing.B) {
	const peers, group, owners = 10000, 64, 16
	now := time.Unix(0, 0)
	e, reports := New(now), make([]*pb.Traffic, peers)
	for from := range peers {
		reports[from] = &pb.Traffic{IntervalUs: 250000}
		for to := from / group * group; to < min(peers, (from/group+1)*group); to++ {
			if to == from || min(from%group, to%group) >= owners {
				continue
			}
			n := &pb.Traffic_Neighbour{Id: uint64(to), OfferedBytes: 1e5, DeliveredBytes: 1e5, ReceivedBytes: 1e5, LagMs: new(uint32)}
			if to%8 == 0 {
				n.DeliveredBytes, *n.LagMs = 9e4, 40
			}
			reports[from].Neighbours = append(reports[from].Neighbours, n)
		}
	}
	for b.Loop() {
		now = now.Add(250 * time.Millisecond)
		for id, report := range reports {
			e.Hear(now, uint64(id), report)
		}
		e.Tick(now)
	}
}
