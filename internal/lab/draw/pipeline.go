package draw

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/floor"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A step has as many microbatches as the swarm could get through in a time between these, if it had no round.
const leastFlowS, mostFlowS = 4, 9

// Eight cores must be able to run any pipeline without falling behind.
const (
	mostPipelinePeers = 64
	mostCodedPerS     = 60e6 // values of activations and vectors
	mostPassesPerS    = 600
	mostStateMB       = 30
)

// Pipeline returns the real job on 1 to 16 stages, at a tenth of its size, with churn, hangs and pauses. Each peer's site, link,
// computer and NAT are drawn apart from each other, so a fast computer is as likely as any to be on a slow line.
func Pipeline(seed uint64) *scenario.Scenario {
	d := dice{rand.New(rand.NewPCG(seed, 1))}
	stages := 1 + d.IntN(16)
	peers, flowS := int(d.spread(max(12, 4*float64(stages)), mostPipelinePeers+1)), d.spread(leastFlowS, mostFlowS)
	for {
		s := &scenario.Scenario{Name: fmt.Sprint("pipeline-", seed), Seed: seed, Scale: 10, Network: d.network()}
		for range 3 {
			s.CoordinatorSites = append(s.CoordinatorSites, pick(d, s.Network.Sites...))
		}
		s.Archive = &scenario.Archive{Site: pick(d, s.Network.Sites...), UpMbit: 100, DownMbit: 100}
		s.Entries, s.Network.MTU = d.volunteers(peers, stages, s.Network.Sites), 9000
		s.Network.PathMbit = nil // the limit knows no thin paths
		if d.fitPipeline(s, stages, flowS) {
			s.Churn, s.Faults = scenario.Churn{PercentPerMinute: 3, PolitePercent: pick[float64](d, 0, 50)}, d.absences(s.Work.Rounds)
			return s
		}
	}
}

// volunteers has at least one that can be dialled for each stage.
func (d dice) volunteers(peers, stages int, sites []string) []scenario.Entry {
	entries := make([]scenario.Entry, peers)
	slowestMbit, linkSpread, computeSpread, natShare := d.spread(1, 5), d.spread(4, 40), d.spread(2, 30), pick(d, 0, 0.3, 0.6)
	for i := range entries {
		upMbit := math.Round(10*min(100, slowestMbit*d.spread(1, linkSpread))) / 10
		e := scenario.NewEntry(fmt.Sprint("peer", i), 1, pick(d, sites...), upMbit, min(100, math.Round(10*upMbit*pick[float64](d, 1, 1, 3, 6, 10))/10))
		e.AccessMs, e.Compute = math.Round(d.spread(2, 35)), math.Round(100*d.spread(1, computeSpread)/math.Sqrt(computeSpread))/100
		e.Reachable = i < stages || !d.chance(natShare)
		entries[i] = e
	}
	return entries
}

// fitPipeline sizes the work by the median link. That needs from a fifth to twice as long for a microbatch as the usual computer,
// and up to a third of the step for its part of a round. It reports whether one machine can run that.
func (d dice) fitPipeline(s *scenario.Scenario, stages int, flowS float64) bool {
	const rounds, deadlineS, usualBits = 20, 60, 3
	peers := s.StartingPeers()
	uplinks := make([]float64, len(peers))
	for i, p := range peers {
		uplinks[i] = p.UpMbit
	}
	slices.Sort(uplinks)
	valuesPerS := 1e6 * uplinks[len(peers)/2] / usualBits
	s.Work = scenario.NewWork(math.Ceil(400*valuesPerS*flowS*d.spread(0.05, 0.33)/1e6)/100, rounds, deadlineS)
	w := &s.Work
	w.Stages, w.Kind, w.Noise, w.Overlap, w.MicrobatchTokens = stages, scenario.Gradients, 0.05, true, 2048
	w.StateMB, w.ComputeS = math.Ceil(3*w.VectorMB), math.Round(1000*d.spread(0.04, 0.3))/1000
	w.ActivationValues = scenario.RowValues * int(math.Ceil(valuesPerS*w.ComputeS*d.spread(0.2, 2)/2/scenario.RowValues))
	w.Microbatches = 1
	w.Microbatches = int(math.Ceil(flowS / floor.Starting(s).PipelineS(*w)))
	passes := float64(w.Microbatches * stages)
	coded := 2*float64(w.Microbatches*(stages-1)*w.ActivationValues) + 2*float64(w.Values())*float64(len(peers))
	return w.StateMB <= mostStateMB && coded/flowS <= mostCodedPerS && passes/flowS <= mostPassesPerS
}

// absences are two hangs of trainers and two pauses of whole machines, each in a scored step of its own.
func (d dice) absences(rounds int) (faults []scenario.Fault) {
	const first, last = 4, 3 // from the start, and from the end
	for i, round := range d.Perm(rounds - first - last)[:4] {
		faults = append(faults, scenario.Fault{
			Round: first + 1 + round, At: scenario.AtPipeline, AfterS: math.Round(40*d.Float64()) / 10,
			Do: []scenario.Action{scenario.Freeze, scenario.Pause}[i%2], Who: pick[scenario.Who](d, "worker", "busiest", "percent:8"), ForS: math.Round(d.spread(3, 45)),
		})
	}
	slices.SortFunc(faults, func(a, b scenario.Fault) int { return a.Round - b.Round })
	return faults
}
