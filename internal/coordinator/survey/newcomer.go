package survey

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

// Bar says what a newcomer needs to get work in a survey that has been placed. That takes about seven plans.
func (s *Survey) Bar() *pb.Bar {
	const slowest, precision = 1250, 1.25 // 0.01 Mbit/s
	bar := &pb.Bar{
		StageBytes: uint64(s.work.StageBytes()), IsPipeline: s.work.Microbatches > 0,
		Peers: uint32(len(s.swarm.Peers)), Resting: uint32(len(s.Placed.Idled)),
	}
	if !bar.IsPipeline || len(s.swarm.Peers) == 0 || !s.rests(slowest) {
		return bar
	}
	rests, works := float64(slowest), 0.0
	for _, p := range s.swarm.Peers {
		works = max(works, min(p.Up, p.Down))
	}
	for works > precision*rests {
		if middle := math.Sqrt(rests * works); s.rests(middle) {
			rests = middle
		} else {
			works = middle
		}
	}
	bar.LeastRate = works
	return bar
}

// rests asks the planner about a home with this uplink, an ordinary computer and a closed port, beside the swarm's first peer.
func (s *Survey) rests(up float64) bool {
	const id, downPerUp = math.MaxUint64, 5
	swarm, own := s.swarm, len(s.swarm.Peers)
	swarm.Peers = append(slices.Clip(swarm.Peers), placement.Peer{ID: id, Up: up, Down: downPerUp * up, Compute: 1, Contributes: true, Site: swarm.Peers[0].Site})
	if s.swarm.RTT != nil {
		swarm.RTT = func(a, b int) time.Duration { return s.swarm.RTT(a%own, b%own) }
	}
	if s.swarm.Path != nil {
		swarm.Path = func(from, to int) float64 { return s.swarm.Path(from%own, to%own) }
	}
	plan, err := placement.Replan(s.Placed, swarm, s.work, 1)
	return err == nil && plan.Idles(id)
}
