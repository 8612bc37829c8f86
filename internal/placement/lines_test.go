package placement

import (
	"strings"
	"testing"
	"time"
)

// twoSites has four like peers in two stages, each of which has one at either site. IDs are in no order of sites.
func twoSites() (Swarm, Work, Plan) {
	swarm, work := alike(4, 100, 100), pipelined(2, 100)
	swarm.Peers[1].Site, swarm.Peers[2].Site = 1, 1
	swarm.RTT = func(a, b int) time.Duration {
		return time.Duration(count(swarm.Peers[a].Site != swarm.Peers[b].Site)) * 200 * time.Millisecond
	}
	return swarm, work, Plan{Stages: [][][]uint64{{{0, 1}}, {{2, 3}}}}
}

func TestNeighboursAreOfOneSiteWhereStagesHaveTheSameMix(t *testing.T) {
	swarm, work, plan := twoSites()
	got := must(Predict(plan, swarm, work))
	for _, pair := range got.Stages[0].Neighbours {
		if swarm.Peers[pair[0]].Site != swarm.Peers[pair[1]].Site || got.Ranks[pair[0]] != got.Ranks[pair[1]] {
			t.Errorf("%v are neighbours, with the ranks %v", pair, got.Ranks)
		}
	}
	if len(got.Stages[0].Neighbours) != 2 || got.Ranks[0] == got.Ranks[1] {
		t.Errorf("the neighbours are %v, and the ranks %v", got.Stages[0].Neighbours, got.Ranks)
	}
}

func TestAThinPathBetweenNeighboursBoundsTheStep(t *testing.T) {
	swarm, work, plan := twoSites()
	const thin = 0.1 * mbit
	swarm.Path = func(from, to int) float64 { return thin * float64(count(from == 0 && to == 3)) }
	got := must(Predict(plan, swarm, work))
	if leastS := 50 * work.ActivationBytes / thin; !near(got.BusyS, pathsSlack*leastS, 0.15) || !strings.Contains(got.Bottleneck, "thin path") {
		t.Errorf("half of the microbatches need %.0f s on the path, and the prediction is %+v", leastS, got)
	}
}

func TestAFarPairThatCarriesMuchIsARiskUntilItsPathIsMeasured(t *testing.T) {
	swarm, work, plan := twoSites()
	swarm.Path, work.ComputeS, work.Microbatches = nil, 0.001, 10_000
	swarm.RTT = func(_, _ int) time.Duration { return 300 * time.Millisecond }
	feared := must(Predict(plan, swarm, work))
	swarm.Path = func(_, _ int) float64 { return 1e4 * mbit }
	if known := must(Predict(plan, swarm, work)); feared.StepS != known.StepS || feared.CostS < 1.2*known.CostS {
		t.Errorf("a step of %.0f s costs %.0f s, and one of %.0f s on a measured path %.0f s", feared.StepS, feared.CostS, known.StepS, known.CostS)
	}
}
