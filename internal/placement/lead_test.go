package placement

import (
	"maps"
	"slices"
	"testing"
)

func TestSlowUplinksThatStillComputeGetALead(t *testing.T) {
	swarm, work := withSlowUplinks(), pipeline(2, 1000)
	plan := must(Random(swarm, work, 1))
	p := must(Predict(plan, swarm, work))
	if got := slices.Sorted(maps.Keys(p.LeadsS)); !slices.Equal(got, []uint64{0, 1, 2, 3}) {
		t.Errorf("%v have a lead", got)
	}
	if p.AveragingS > 30 {
		t.Errorf("their uploads of 40 s still cost the step %.1f s", p.AveragingS)
	}
}

func TestNobodyGetsALeadWhereAllUplinksAreAlike(t *testing.T) {
	swarm, work := alike(20, 10, 400), pipeline(2, 1000)
	if p := must(Predict(must(Place(swarm, work, 1)), swarm, work)); len(p.LeadsS) > 0 {
		t.Errorf("the leads are %v", p.LeadsS)
	}
}
