package placement

import (
	"slices"
	"testing"
)

// homes has the links of a crowd of volunteers, each estimated within a fifth.
func homes(n int, seed uint64) Swarm {
	links := [][2]float64{{1, 10}, {1, 10}, {2, 20}, {2, 20}, {2, 20}, {5, 30}, {5, 30}, {10, 10}, {10, 10}, {40, 40}, {100, 100}}
	random, swarm := seeded(seed), Swarm{}
	for id := range uint64(n) {
		link := links[random.IntN(len(links))]
		p := volunteer(id, link[0]*(0.9+0.2*random.Float64()), link[1])
		p.Reachable, p.Site = link[0] > 2, random.IntN(9)
		swarm.Peers = append(swarm.Peers, p)
	}
	return swarm
}

func sizes(plan Plan) (sizes []int) {
	for _, groups := range plan.Stages {
		sizes = append(sizes, len(slices.Concat(groups...)))
	}
	return sizes
}

func TestOneSlowDownlinkDoesNotEmptyItsStage(t *testing.T) {
	swarm, work := homes(320, 1), averaging(8)
	work.VectorBytes = 5e6
	plan := must(Place(swarm, work, 1))
	for _, down := range []float64{0.05, 0.7} {
		swarm.Peers[5].Down = down * mbit
		for _, next := range []Plan{must(Replan(plan, swarm, work, 1)), must(Place(swarm, work, 1))} {
			if slices.Min(sizes(next)) < 30 {
				t.Errorf("with a downlink of %v Mbit/s, the stages have %v peers", down, sizes(next))
			}
		}
	}
}

func TestJoinersOfARunThatOnlyAveragesGoWhereOthersHaveFallenSilent(t *testing.T) {
	for stage := range 3 {
		swarm, work := alike(15, 100, 100), averaging(3)
		plan := must(Place(swarm, work, 1))
		for _, id := range plan.Stages[stage][0][:3] {
			swarm.Peers[id].Silent = true
			swarm.Peers = append(swarm.Peers, volunteer(100+id, 100, 100))
		}
		if next := must(Replan(plan, swarm, work, 1)); sizes(next)[stage] != 8 || len(next.Moved(plan)) > 0 {
			t.Errorf("three of stage %d are silent and three have come, and the plan is %v", stage, next)
		}
	}
}
