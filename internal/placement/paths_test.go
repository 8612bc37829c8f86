package placement

import (
	"slices"
	"testing"
)

func TestTwoThinPathsSpeakForAllBetweenTheirSites(t *testing.T) {
	swarm := alike(4, 1000, 1000)
	swarm.Peers[2].Site, swarm.Peers[3].Site = 1, 1
	one := []Limit{{0, 2, 3 * mbit}, {0, 99, mbit}, {1, 2, 0}}
	if PathsOf(swarm.Peers, one) != nil {
		t.Error("one path, a stranger's and a cut make a limit")
	}
	plan, work := Plan{Stages: [][][]uint64{{{0, 1}}, {{2, 3}}}}, pipelined(2, 10)
	freeS := must(Predict(plan, swarm, work)).StepS
	swarm.Path = PathsOf(swarm.Peers, slices.Concat(one, []Limit{{0, 3, 2 * mbit}}))
	if there, back := swarm.Path(1, 3), swarm.Path(3, 1); there != 3*mbit || back != 0 {
		t.Errorf("an unused path carries %g there and %g back", there, back)
	}
	if thinS := must(Predict(plan, swarm, work)).StepS; thinS < freeS+1 {
		t.Errorf("a step takes %.1f s on thin paths, and %.1f on others", thinS, freeS)
	}
}
