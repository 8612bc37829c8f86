package placement

import (
	"slices"
	"testing"
)

func TestMovesSpareThePeersThatReallyHoldAState(t *testing.T) {
	swarm, plan := lopsided()
	work := pipelined(2, 1000)
	for _, id := range must(Replan(plan, swarm, work, 1)).Moved(plan) {
		swarm.Holders = map[uint64]int{id: plan.StageOf()[id]}
		if moved := must(Replan(plan, swarm, work, 1)).Moved(plan); slices.Contains(moved, id) {
			t.Errorf("moved %v, though %d has its stage's last copy", moved, id)
		}
	}
}

func TestAStagesOnlyCurrentReplicaStays(t *testing.T) {
	swarm, plan := lopsided()
	work := pipelined(2, 1000)
	for _, id := range must(Replan(plan, swarm, work, 1)).Moved(plan) {
		for i := range swarm.Peers {
			swarm.Peers[i].Behind = swarm.Peers[i].ID != id
		}
		if moved := must(Replan(plan, swarm, work, 1)).Moved(plan); slices.Contains(moved, id) {
			t.Errorf("moved %v, though all but %d are behind", moved, id)
		}
	}
}

func TestAHolderThatReturnsGoesBackToItsStage(t *testing.T) {
	swarm, plan := lopsided()
	crowded := plan.Stages[0][0]
	away := crowded[0]
	plan.Stages[0][0], swarm.Holders = crowded[1:], map[uint64]int{away: 0}
	if stage := must(Replan(plan, swarm, pipelined(2, 1000), 1)).StageOf()[away]; stage != 0 {
		t.Errorf("the last holder of stage 0 is put in stage %d", stage)
	}
}

func TestNoStageIsLeftToOnePeerEvenOnOneSite(t *testing.T) {
	swarm, work := alike(4, 1000, 1000), pipelined(2, 1000)
	swarm.Peers[0].Compute = 10 // alone, it would outdo the other three
	pairs := Plan{Stages: [][][]uint64{{{0, 1}}, {{2, 3}}}}
	for _, previous := range []Plan{{}, pairs} {
		if plan := must(Replan(previous, swarm, work, 1)); len(plan.Stages[0][0]) != 2 {
			t.Errorf("after %v comes %v, which one death would stop", previous, plan)
		}
	}
}

func TestAnEmptyStageGetsASecondHolderButNeverTheLast(t *testing.T) {
	for peers, want := range map[int]int{1: 0, 2: 1} {
		swarm, plan := alike(peers, 1000, 1000), Plan{Stages: [][][]uint64{{nil}, {}}}
		swarm.Holders = map[uint64]int{}
		for i, p := range swarm.Peers {
			swarm.Peers[i].Site, swarm.Holders[p.ID] = i, 0
			plan.Stages[0][0] = append(plan.Stages[0][0], p.ID)
		}
		if moved := must(Replan(plan, swarm, pipelined(2, 1000), 1)).Moved(plan); len(moved) != want {
			t.Errorf("of %d holders, %v move to the empty stage, want %d of them", peers, moved, want)
		}
	}
}

func TestInProductionNoStageIsLeftToOneComputer(t *testing.T) {
	swarm, work := alike(4, 1000, 1000), pipelined(2, 1000)
	swarm.Peers[0].Computer, swarm.Peers[1].Computer, swarm.Needs = 7, 7, pairs(2)
	plan := must(Replan(Plan{Stages: [][][]uint64{{{0, 1}}, {{2, 3}}}}, swarm, work, 1))
	if first := plan.Stages[0][0]; slices.Contains(first, 0) == slices.Contains(first, 1) {
		t.Errorf("the plan is %v", plan)
	}
}

func TestNoPairIsPartedForAStageWhoseOtherWorkerMayReturn(t *testing.T) {
	swarm, work := alike(6, 1000, 1000), pipelined(3, 1000)
	swarm.Peers[0].Contributes, swarm.Peers[0].Silent, swarm.Peers[0].Missing = false, true, true
	swarm.Peers[1].Compute = 0.3
	pairs := Plan{Stages: [][][]uint64{{{0, 1}}, {{2, 3}}, {{4, 5}}}}
	plan := must(Replan(pairs, swarm, work, 1))
	for _, stage := range plan.Stages {
		if len(slices.Concat(stage...)) != 2 {
			t.Fatalf("after the return, one death would stop %v", plan)
		}
	}
	swarm.Peers[1].Contributes, swarm.Peers[1].Silent, swarm.Peers[1].Missing = false, true, true
	if plan := must(Replan(pairs, swarm, work, 1)); len(plan.Moved(pairs)) == 0 {
		t.Error("a stage without a worker is sent nobody")
	}
}

func TestNoStageBeginsWithTwoThatWouldWaitForTheArchive(t *testing.T) {
	for peers, fewest := range map[int]int{6: 3, 4: 2} {
		swarm, work := alike(peers, 1000, 1000), pipelined(2, 1000)
		swarm.Peers[0].Compute, work.NeedsThrees = 10, true
		for _, stage := range must(Place(swarm, work, 1)).Stages {
			if size := len(slices.Concat(stage...)); size != fewest {
				t.Errorf("a stage has %d of %d peers", size, peers)
			}
		}
	}
}

func TestPeersThatReturnWithTheirWeightsGoHome(t *testing.T) {
	swarm := alike(12, 1000, 1000)
	for i := range 6 {
		swarm.Peers[6+i].Trained = new(2 - i/2)
	}
	stageOf := must(Replan(Plan{Stages: [][][]uint64{{{0, 1}}, {{2, 3}}, {{4, 5}}}}, swarm, pipelined(3, 1000), 1)).StageOf()
	for _, p := range swarm.Peers[6:] {
		if stageOf[p.ID] != *p.Trained {
			t.Errorf("%d has the weights of stage %d, and is put in %d", p.ID, *p.Trained, stageOf[p.ID])
		}
	}
}

func TestATrainersWeightsCountBeforeAFileOfAnEarlierStage(t *testing.T) {
	swarm := alike(7, 1000, 1000)
	swarm.Peers[6].Trained, swarm.Holders = new(1), map[uint64]int{0: 0, 3: 1, 6: 0}
	if stage := must(Replan(Plan{Stages: [][][]uint64{{{0, 1, 2}}, {{3, 4, 5}}}}, swarm, pipelined(2, 1000), 1)).StageOf()[6]; stage != 1 {
		t.Errorf("it is put in stage %d", stage)
	}
}
