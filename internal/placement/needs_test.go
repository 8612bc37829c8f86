package placement

import (
	"slices"
	"testing"
)

func pairs(stages int) []Need { return slices.Repeat([]Need{{Trainers: 2, Disks: 2}}, stages) }

// lacked counts, with arithmetic of its own, the computers that a plan's stages are short of two.
func lacked(plan Plan, swarm Swarm) (lack int) {
	for _, groups := range plan.Stages {
		computers := map[uint64]bool{}
		for _, id := range slices.Concat(groups...) {
			if p := swarm.Peers[id]; p.Contributes {
				computers[p.Computer] = true
			}
		}
		lack += max(0, 2-len(computers))
	}
	return lack
}

// Each peer holds its stage's state at a site of its own, so most moves cost some stage a copy.
func TestNoStageLacksAComputerThatAnotherCanSpareAndMovesEnd(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		random := seeded(seed)
		stages := 2 + random.IntN(7)
		swarm, work := uneven(2*stages-1+random.IntN(4), random), pipelined(stages, 100)
		swarm.Needs, swarm.Holders = pairs(stages), map[uint64]int{}
		plan, trainers := Plan{Stages: make([][][]uint64, stages)}, 0
		for i := range swarm.Peers {
			p, stage := &swarm.Peers[i], i
			if i >= stages {
				stage = random.IntN(stages)
			}
			p.Computer, swarm.Holders[p.ID], plan, trainers = p.ID+1, stage, plan.With(p.ID, stage), trainers+count(p.Contributes)
		}
		for name, next := range map[string]Plan{"replanned": must(Replan(plan, swarm, work, 1)), "mended": must(Mend(plan, plan, swarm, work))} {
			checkPlan(t, next, swarm, work)
			if got, least := lacked(next, swarm), max(0, 2*stages-trainers); got != least {
				t.Errorf("seed %d: %v is %s as %v, which lacks %d computers, not %d", seed, plan, name, next, got, least)
			}
			for stage, groups := range next.Stages {
				if !slices.ContainsFunc(slices.Concat(groups...), func(id uint64) bool { return swarm.Holders[id] == stage }) {
					t.Errorf("seed %d: %s, stage %d has no holder left in %v", seed, name, stage, next)
				}
			}
			if again := must(Mend(next, next, swarm, work)); !again.Equal(next) {
				t.Errorf("seed %d: %v is mended again, to %v", seed, next, again)
			}
		}
	}
}

func TestAStageGivesUpItsSecondSiteForAnothersSecondComputer(t *testing.T) {
	swarm := alike(4, 1000, 1000)
	swarm.Needs, swarm.Holders = pairs(2), map[uint64]int{0: 0, 1: 0, 3: 1}
	swarm.Peers[1].Site, swarm.Peers[2].Computer, swarm.Peers[3].Computer = 1, 7, 7
	plan := must(Replan(Plan{Stages: [][][]uint64{{{0, 1, 2}}, {{3}}}}, swarm, pipelined(2, 1000), 1))
	if stageOf := plan.StageOf(); stageOf[0] == stageOf[1] || stageOf[2] == stageOf[3] {
		t.Errorf("the plan is %v", plan)
	}
}

func TestAMendKeepsTheMoverThatIsOnItsWay(t *testing.T) {
	swarm, plan := alike(4, 1000, 1000), Plan{Stages: [][][]uint64{{{0, 1, 2}}, {{3}}}}
	swarm.Needs = pairs(2)
	for mover := range uint64(3) {
		if moved := must(Mend(plan, plan.With(mover, 1), swarm, pipelined(2, 1000))).Moved(plan); !slices.Equal(moved, []uint64{mover}) {
			t.Errorf("%v move in place of %d", moved, mover)
		}
	}
}
