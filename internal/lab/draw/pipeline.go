package draw

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/commonweal/swarmweave/internal/lab/floor"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A machine of four cores must be able to run any pipeline without falling behind.
const mostPipelineMbit = 1200

// Pipeline returns a swarm with stages, microbatches and churn. Each peer's site, link, computer and NAT are drawn
// apart from each other, so a fast computer is as likely as any to be on a slow line.
func Pipeline(seed uint64) *scenario.Scenario {
	d := dice{rand.New(rand.NewPCG(seed, 1))}
	stages := 2 + d.IntN(5)
	peers := int(d.spread(4*float64(stages), 49))
	for {
		s := &scenario.Scenario{Name: fmt.Sprint("pipeline-", seed), Seed: seed, Network: d.network()}
		for range 3 {
			s.CoordinatorSites = append(s.CoordinatorSites, pick(d, s.Network.Sites...))
		}
		s.Entries, s.Churn.PercentPerMinute, s.Network.MTU = d.volunteers(peers, stages, s.Network.Sites), pick[float64](d, 1, 2, 3), 9000
		s.Network.PathMbit = nil // placement is not told of thin paths
		if d.fitPipeline(s, stages) {
			return s
		}
	}
}

// volunteers has at least one that can be dialled for each stage.
func (d dice) volunteers(peers, stages int, sites []string) []scenario.Entry {
	entries := make([]scenario.Entry, peers)
	slowestMbit, linkSpread, computeSpread, natShare := d.spread(8, 40), d.spread(4, 40), d.spread(2, 12), pick(d, 0, 0.3, 0.6)
	for i := range entries {
		upMbit := math.Round(slowestMbit * d.spread(1, linkSpread))
		e := scenario.NewEntry(fmt.Sprint("peer", i), 1, pick(d, sites...), upMbit, min(1000, upMbit*pick[float64](d, 1, 1, 3, 6, 10)))
		e.AccessMs, e.Compute = math.Round(d.spread(2, 35)), math.Round(100*d.spread(1, computeSpread)/math.Sqrt(computeSpread))/100
		e.Reachable = i < stages || !d.chance(natShare)
		entries[i] = e
	}
	return entries
}

// fitPipeline sizes the work for floors of 3 to 12 s for the microbatches and 2 to 10 s for the averaging.
// It reports whether one machine can run that.
func (d dice) fitPipeline(s *scenario.Scenario, stages int) bool {
	const rounds, deadlineS = 6, 60
	pipelineS, averagingS := d.spread(3, 12), d.spread(2, 10)
	swarm := floor.Swarm{Network: &s.Network, Peers: s.StartingPeers(), VectorMB: 1, Stages: stages}
	perMBS, err := swarm.TransferS()
	s.Work = scenario.NewWork(math.Round(100*averagingS/perMBS)/100, rounds, deadlineS)
	w := &s.Work
	w.Stages, w.Microbatches = stages, 1
	w.ComputeS, w.ActivationMB = math.Round(100*d.spread(0.1, 0.8))/100, math.Round(100*d.spread(0.05, 0.8))/100
	w.Microbatches = int(math.Ceil(pipelineS / swarm.PipelineS(*w)))

	averagingMbit := 2 * 8 * w.VectorMB * float64(len(swarm.Peers)) / averagingS
	pipelineMbit := 2 * 8 * w.ActivationMB * float64(w.Microbatches*(stages-1)) / pipelineS
	return err == nil && w.VectorMB >= 1 && max(averagingMbit, pipelineMbit) <= mostPipelineMbit
}
