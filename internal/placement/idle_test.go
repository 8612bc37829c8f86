package placement

import (
	"slices"
	"testing"
)

// withSlowUplinks is 20 peers, of which the first four take 40 s to upload, and the others 4 s.
func withSlowUplinks() Swarm {
	swarm := alike(20, 100, 400)
	for i := range 4 {
		swarm.Peers[i].Up = 10 * mbit
	}
	return swarm
}

func TestSlowUplinksAreIdledOnlyIfTheyCostMoreThanTheyBring(t *testing.T) {
	swarm := withSlowUplinks()
	for microbatches, want := range map[int][]uint64{0: nil, 100: {0, 1, 2, 3}, 10_000: nil} {
		work := pipelined(2, microbatches)
		plan := must(Place(swarm, work, 1))
		if checkPlan(t, plan, swarm, work); !slices.Equal(plan.Idled, want) {
			t.Errorf("with %d microbatches, %v are idled, not %v", microbatches, plan.Idled, want)
		}
		if stepS := must(Predict(plan, swarm, work)).StepS; want != nil && stepS > 20 {
			t.Errorf("a step still takes %.1f s", stepS)
		}
	}
}

func TestAnIdledPeerWorksAgainWhenItsUplinkIsFast(t *testing.T) {
	swarm, work := withSlowUplinks(), pipelined(2, 100)
	plan := must(Place(swarm, work, 1))
	swarm.Peers[0].Up = 100 * mbit
	newcomer := volunteer(20, 100, 400)
	newcomer.Untried = true
	swarm.Peers = append(swarm.Peers, newcomer)
	if plan = must(Replan(plan, swarm, work, 1)); !slices.Equal(plan.Idled, []uint64{1, 2, 3, 20}) {
		t.Errorf("%v are idled, want the three that are still slow, and the one that may be", plan.Idled)
	}
	if plan = must(Replan(plan, alike(21, 100, 400), work, 1)); plan.Idled != nil {
		t.Errorf("%v are still idled", plan.Idled)
	}
}

func TestMostPeersMayRestIfEveryStageKeepsThreeAtWork(t *testing.T) {
	for fast, want := range map[int]int{8: 12, 6: 14, 5: 0} {
		swarm := alike(20, 10, 400)
		for i := range fast {
			swarm.Peers[i].Up = 1000 * mbit
		}
		plan := must(Place(swarm, pipelined(2, 10), 1))
		working := plan.Except(plan.Idles).Stages
		if len(plan.Idled) != want || min(len(slices.Concat(working[0]...)), len(slices.Concat(working[1]...))) < 3 {
			t.Errorf("with %d fast peers the plan is %v", fast, plan)
		}
	}
}

func TestThoseWhoHaveAStagesStateRestOnlyOnceOthersHaveIt(t *testing.T) {
	swarm, work := alike(6, 10, 400), pipelined(2, 10)
	plan := must(Place(swarm, work, 1))
	for id := range uint64(8) {
		swarm.Peers = append(swarm.Peers, volunteer(6+id, 1000, 1000))
	}
	if plan = must(Replan(plan, swarm, work, 1)); plan.Idled != nil {
		t.Errorf("%v rest before the newcomers have a seat", plan.Idled)
	}
	if plan = must(Replan(plan, swarm, work, 1)); len(plan.Idled) != 6 {
		t.Errorf("the plan is %v once they have caught up", plan)
	}
}

func TestNobodyIsIdledOnALinkThatWasNeverFull(t *testing.T) {
	swarm := withSlowUplinks()
	swarm.Peers[4].Up, swarm.Peers[5].Up, swarm.Peers[5].Unfilled = 15*mbit, 15*mbit, true
	if plan := must(Place(swarm, pipelined(2, 100), 1)); !plan.Idles(0) || plan.Idles(5) {
		t.Errorf("%v are idled", plan.Idled)
	}
}

func TestNobodyIsIdledForTheNoiseInAMeasurement(t *testing.T) {
	swarm, noise := alike(60, 10, 400), seeded(1)
	for i := range swarm.Peers {
		swarm.Peers[i].Up *= 0.85 + 0.2*noise.Float64()
	}
	swarm.Peers[0].Up, swarm.Peers[1].Up = 1000*mbit, 1000*mbit
	if plan := must(Place(swarm, pipelined(2, 10), 1)); plan.Idled != nil {
		t.Errorf("%v are idled", plan.Idled)
	}
}

func TestAWaveOfNewcomersRestsUntilItIsMeasuredAndIdlesNobodyElse(t *testing.T) {
	swarm, work := withSlowUplinks(), pipelined(2, 100)
	plan := must(Place(swarm, work, 1))
	for id := range uint64(20) {
		newcomer := volunteer(20+id, 100, 400)
		newcomer.Untried = true
		swarm.Peers = append(swarm.Peers, newcomer)
	}
	if plan = must(Replan(plan, swarm, work, 1)); len(plan.Idled) != 4+20 || plan.Idled[4] != 20 {
		t.Errorf("%d of %d peers are idled", len(plan.Idled), len(swarm.Peers))
	}
}

func TestIdlingLeavesEveryStageAWorker(t *testing.T) {
	var swarm Swarm
	for i, up := range []float64{20, 100, 100, 50, 20, 100, 10, 10, 100, 100, 500} {
		swarm.Peers = append(swarm.Peers, volunteer(uint64(i+1), up, max(up, 100)))
	}
	work := Work{Stages: 8, GroupMin: 16, GroupMax: 64, VectorBytes: 650e6, Microbatches: 32, ActivationBytes: 500e3, ComputeS: 0.2}
	first := must(Place(swarm, work, 1))
	for other := uint64(2); other <= 4; other++ {
		plan := must(Replan(first, swarm.Filter(func(p Peer) bool { return p.ID != 1 && p.ID != other }), work, 1))
		for stage, groups := range plan.Stages {
			if !slices.ContainsFunc(slices.Concat(groups...), func(id uint64) bool { return !plan.Idles(id) }) {
				t.Errorf("without peers 1 and %d, nobody works in stage %d of %v", other, stage, plan)
			}
		}
	}
}

func TestRestingPeersAreWokenOnlyIfThatPaysForTheirStates(t *testing.T) {
	swarm := withSlowUplinks()
	plan := must(Place(swarm, pipelined(1, 50), 1))
	for stateBytes, want := range map[float64]int{150e6: 0, 1e12: 4} {
		work := pipelined(1, 10_000)
		work.StateBytes = stateBytes
		if next := must(Replan(plan, swarm, work, 1)); len(plan.Idled) != 4 || len(next.Idled) != want {
			t.Errorf("with states of %g bytes, %v of %v still rest", stateBytes, next.Idled, plan.Idled)
		}
	}
}

func TestSlowPeersThatMayNotRestAreSpares(t *testing.T) {
	swarm, work := alike(6, 1, 100), pipelined(2, 20)
	swarm.Peers[0].Up, swarm.Peers[3].Up, work.Noise = 100*mbit, 100*mbit, 0.05
	plan := Plan{Stages: [][][]uint64{{{0, 1, 2}}, {{3, 4, 5}}}}
	if spares := must(Predict(plan, swarm, work)).Spares; len(spares) != 4 || spares[0] || spares[3] {
		t.Errorf("the spares are %v", spares)
	}
	swarm.Peers[0].Silent = true
	if spares := must(Predict(plan, swarm, work)).Spares; spares[1] || spares[2] {
		t.Errorf("%v are spares, though the first stage has nobody else", spares)
	}
}

func TestAStageThatNeedsASlowReplicaIsSentAFastOne(t *testing.T) {
	swarm, work := alike(7, 1000, 1000), pipelined(2, 10)
	swarm.Peers[0].Up = 10 * mbit
	plan := must(Replan(Plan{Stages: [][][]uint64{{{0, 1, 2}}, {{3, 4, 5, 6}}}}, swarm, work, 1))
	if len(slices.Concat(plan.Stages[0]...)) != 4 || plan.Idled != nil {
		t.Fatalf("the first plan is %v", plan)
	}
	if plan = must(Replan(plan, swarm, work, 1)); !plan.Idles(0) {
		t.Errorf("once the newcomer has the state, the plan is %v", plan)
	}
}

func TestNobodyRestsWhileTheWorkersAloneKeepTheStates(t *testing.T) {
	swarm, work := withSlowUplinks(), pipelined(2, 100)
	plan := must(Place(swarm, work, 1))
	work.NobodyRests = true
	if fresh, next := must(Place(swarm, work, 1)), must(Replan(plan, swarm, work, 1)); plan.Idled == nil || fresh.Idled != nil || next.Idled != nil {
		t.Errorf("%v were idled, and now %v or %v are", plan.Idled, fresh.Idled, next.Idled)
	}
}

func TestARefitShowsThatASearchIsDueOnceSlowLinesMayRest(t *testing.T) {
	swarm, work := withSlowUplinks(), pipelined(2, 100)
	unsure := swarm.Filter(func(Peer) bool { return true })
	for i := range unsure.Peers {
		unsure.Peers[i].Unfilled = true
	}
	plan := must(Place(unsure, work, 1))
	_, wasS, _ := Refit(plan, unsure, work)
	refitted, costS, err := Refit(plan, swarm, work)
	if err != nil || !refitted.Equal(plan) || costS < 1.5*wasS {
		t.Errorf("%v becomes %v, and its figure of %.1f becomes %.1f: %v", plan, refitted, wasS, costS, err)
	}
}

func TestWithOverlapSlowLinesWorkThoughTheirRestWouldGainAFewPercent(t *testing.T) {
	var swarm Swarm
	for _, kind := range []struct {
		count    int
		up, down float64
	}{{6, 4, 100}, {12, 8, 200}, {8, 50, 300}, {6, 100, 100}, {5, 400, 400}, {3, 1000, 1000}} {
		for range kind.count {
			swarm.Peers = append(swarm.Peers, volunteer(uint64(len(swarm.Peers)), kind.up, kind.down))
		}
	}
	work := Work{
		Stages: 2, GroupMin: 16, GroupMax: 64, VectorBytes: 81e6, Noise: 0.05, Overlap: true,
		Microbatches: 1500, ActivationBytes: 117e3, Coded: true, ComputeS: 0.04,
	}
	if plan := must(Place(swarm, work, 1)); plan.Idled != nil {
		t.Errorf("%d of %d peers are idled", len(plan.Idled), len(swarm.Peers))
	}
}

func TestNewcomersThatComeOneByOneAreSpreadBeforeTheyAreMeasured(t *testing.T) {
	swarm, work := withSlowUplinks(), pipelined(2, 100)
	plan, inStage := must(Place(swarm, work, 1)), [2]int{}
	for id := uint64(20); id < 28; id++ {
		newcomer := volunteer(id, 100, 400)
		newcomer.Untried = true
		swarm.Peers = append(swarm.Peers, newcomer)
		plan = must(Replan(plan, swarm, work, 1))
		inStage[plan.StageOf()[id]]++
	}
	if min(inStage[0], inStage[1]) < 3 {
		t.Errorf("the stages get %v", inStage)
	}
}

func TestOneStagesRoundHasTheLinksToItselfSoFastComputersOnSlowLinesWork(t *testing.T) {
	swarm := Swarm{Nominal: true}
	for _, kind := range []struct {
		count           int
		upMbit, compute float64
	}{{2, 1000, 10}, {8, 100, 0.3}, {8, 50, 1}, {4, 20, 6}, {8, 20, 0.4}} {
		for range kind.count {
			p := volunteer(uint64(len(swarm.Peers)), kind.upMbit, max(200, kind.upMbit))
			p.Compute, p.Reachable = kind.compute, kind.upMbit > 20
			swarm.Peers = append(swarm.Peers, p)
		}
	}
	work := pipelined(1, 600)
	work.VectorBytes, work.Noise, work.Overlap = 200e6, 0.05, true
	if plan := must(Place(swarm, work, 1)); plan.Idled != nil {
		t.Errorf("%v are idled", plan.Idled)
	}
}

func TestANewcomerOfTheSlowestKindAtWorkWorksThoughAnOutlierRests(t *testing.T) {
	swarm := alike(42, 100, 400)
	for i := range 9 {
		swarm.Peers[i].Up = 40 * mbit
	}
	swarm.Peers[9].Up = mbit
	plan := Plan{Stages: make([][][]uint64, 2), Idled: []uint64{9}}
	for id := range uint64(41) {
		plan.Stages[id%2] = [][]uint64{append(slices.Concat(plan.Stages[id%2]...), id+1)}
	}
	if plan, _, err := Refit(plan, swarm, pipelined(2, 2000)); err != nil || !slices.Equal(plan.Idled, []uint64{9}) {
		t.Errorf("%v are idled: %v", plan.Idled, err)
	}
}
