package placement

import (
	"slices"
	"testing"
)

func TestPeersArrivingOneByOneAlwaysHaveAPlan(t *testing.T) {
	for _, work := range []Work{averaging(1), averaging(4), pipelined(3, 100)} {
		for _, work.MovesAreFree = range []bool{false, true} {
			all := uneven(14, seeded(1))
			all.Peers[0].Up, all.Peers[0].Down, all.Peers[0].Reachable = 0, 0, false
			var plan Plan
			var prediction Prediction
			for n := range uint64(len(all.Peers) + 1) {
				swarm := all.Filter(func(p Peer) bool { return p.ID < n })
				plan = must(Replan(plan, swarm, work, 1))
				checkPlan(t, plan, swarm, work)
				prediction = must(Predict(plan, swarm, work))
			}
			if len(prediction.Flaws) > 0 {
				t.Errorf("%+v: with everyone there: %v", work, prediction.Flaws)
			}
		}
	}
}

func TestNothingChangesWithoutAReason(t *testing.T) {
	for _, work := range []Work{averaging(1), averaging(2), pipelined(2, 500)} {
		swarm := uneven(140, seeded(3))
		plan := must(Place(swarm, work, 1))
		noise := seeded(4)
		for i := range swarm.Peers {
			swarm.Peers[i].Up *= 0.95 + 0.1*noise.Float64()
		}
		for _, work.MovesAreFree = range []bool{false, true} {
			if next := must(Replan(plan, swarm, work, 2)); !next.Equal(plan) {
				t.Errorf("%+v: the plan changed, and moved %v", work, next.Moved(plan))
			}
		}
	}
}

func TestChurnMovesNobodyWhoOnlyAverages(t *testing.T) {
	all, work := uneven(200, seeded(5)), averaging(2)
	var plan Plan
	for first := uint64(0); first <= 40; first += 4 {
		swarm := all.Filter(func(p Peer) bool { return p.ID >= first && p.ID < first+160 })
		next := must(Replan(plan, swarm, work, first))
		checkPlan(t, next, swarm, work)
		if moved := next.Moved(plan); len(moved) > 0 {
			t.Errorf("moved %v", moved)
		}
		plan = next
	}
}

// lopsided is 40 equal peers, of which a second stage has only 10.
func lopsided() (Swarm, Plan) {
	plan := Plan{Stages: [][][]uint64{{nil}, {nil}}}
	for id := range uint64(40) {
		stage := plan.Stages[count(id >= 30)]
		stage[0] = append(stage[0], id)
	}
	return alike(40, 100, 100), plan
}

func TestPeersMoveOnlyWhenItPays(t *testing.T) {
	swarm, plan := lopsided()
	work := pipelined(2, 1000)
	if moved := must(Replan(plan, swarm, work, 1)).Moved(plan); len(moved) < 9 || len(moved) > 10 {
		t.Errorf("moved %v, want about the 10 that level the stages", moved)
	}
	work.StateBytes = 1e11
	if moved := must(Replan(plan, swarm, work, 1)).Moved(plan); len(moved) != 0 {
		t.Errorf("moved %v, though each needs hours to fetch the state", moved)
	}
	work.MovesAreFree = true
	if moved := must(Replan(plan, swarm, work, 1)).Moved(plan); len(moved) != 10 {
		t.Errorf("moved %v, want the 10 that level the stages", moved)
	}
}

func TestAPeerThatHasJustMovedStays(t *testing.T) {
	swarm, plan := lopsided()
	for i := range swarm.Peers {
		swarm.Peers[i].JustMoved = true
	}
	if moved := must(Replan(plan, swarm, pipelined(2, 1000), 1)).Moved(plan); len(moved) != 0 {
		t.Errorf("moved %v again", moved)
	}
}

func TestAStageKeepsHoldersOnTwoSites(t *testing.T) {
	for seed := range uint64(20) {
		swarm, work := uneven(10, seeded(seed)), pipelined(3, 1000)
		work.StateBytes = 0
		// Some peers are not in the plan yet. They hold nothing, so they must not stand in for those who do.
		plan := must(Random(swarm.Filter(func(p Peer) bool { return p.ID < 7 }), work, seed))
		moved := must(Replan(plan, swarm, work, seed)).Moved(plan)
		stayers := swarm.Filter(func(p Peer) bool { return !slices.Contains(moved, p.ID) })
		before, after := must(Predict(plan, swarm, work)), must(Predict(plan, stayers, work))
		for s := range plan.Stages {
			if after.Stages[s].Sites < min(2, before.Stages[s].Sites) {
				t.Errorf("seed %d: moving %v leaves stage %d on %d sites", seed, moved, s, after.Stages[s].Sites)
			}
		}
	}
}

func TestAStageThatLostItsOwnersGetsOne(t *testing.T) {
	swarm, plan := lopsided()
	for i := 30; i < 40; i++ {
		swarm.Peers[i].Reachable = false
	}
	next := must(Replan(plan, swarm, averaging(2), 1))
	if flaws := must(Predict(next, swarm, averaging(2))).Flaws; len(flaws) > 0 {
		t.Error(flaws)
	}
}

func TestNobodyIsSentToAStageThatIsOutOfStepUnlessItIsShortOfPeers(t *testing.T) {
	swarm := alike(8, 100, 100)
	for i := range swarm.Peers {
		swarm.Peers[i].Reachable = i < 2 || i == 6
	}
	ownerless, empty := Plan{Stages: [][][]uint64{{{0, 1, 2, 3}}, {{4, 5, 7}}}}, Plan{Stages: [][][]uint64{{{0, 1, 2, 3, 4, 5, 6, 7}}, nil}}
	short, last := ownerless.With(7, 0), ownerless.With(7, 0).With(5, 0)
	for _, c := range []struct {
		plan            Plan
		steps           []uint64
		wantMore, joins bool
	}{
		{ownerless, []uint64{50, 45}, true, false},
		{ownerless, []uint64{50, 10}, false, false},
		{ownerless, []uint64{10, 50}, false, false},
		{ownerless, []uint64{50, 45}, true, true},
		{ownerless, []uint64{10, 50}, true, true},
		{ownerless, []uint64{50, 10}, false, true},
		{empty, []uint64{50, 10}, true, true},
		{short, []uint64{50, 10}, true, true},
		{short, []uint64{10, 50}, false, false},
		{last, []uint64{50, 10}, true, false},
		{last, []uint64{50, 10}, true, true},
	} {
		present := swarm.Filter(func(p Peer) bool { return p.ID != 6 || c.joins })
		present.Steps = c.steps
		next := must(Replan(c.plan, present, averaging(2), 1))
		if more := len(slices.Concat(next.Stages[1]...)) > len(slices.Concat(c.plan.Stages[1]...)); more != c.wantMore {
			t.Errorf("at steps %v, %v becomes %v", c.steps, c.plan, next)
		}
	}
}

func TestAPlanThatWasMadeOnWrongFiguresIsMended(t *testing.T) {
	for stateBytes, within := range map[float64]float64{0: 1 + moveToll + replanGain, 150e6: 1.15} {
		swarm, work := uneven(120, seeded(6)), pipelined(5, 300)
		work.VectorBytes, work.StateBytes = 10e6, stateBytes
		plan, best := must(Random(swarm, work, 1)), must(Predict(must(Place(swarm, work, 1)), swarm, work)).CostS
		for replans := range 2 {
			next := must(Replan(plan, swarm, work, 1))
			moved := next.Moved(plan)
			stayers := swarm.Filter(func(p Peer) bool { return !slices.Contains(moved, p.ID) })
			if before, during := must(Predict(plan, swarm, work)).StepS, must(Predict(plan, stayers, work)).StepS; stateBytes > 0 && during > 1.25*before {
				t.Errorf("while %d peers fetch their states, a step takes %.1f s instead of %.1f", len(moved), during, before)
			}
			if plan = next; replans > 0 && stateBytes == 0 && len(moved) > 0 {
				t.Errorf("a second replan moves %v", moved)
			}
		}
		if got := must(Predict(plan, swarm, work)).CostS; got > within*best {
			t.Errorf("with a state of %v, it costs %.1f s, and a fresh plan %.1f s", stateBytes, got, best)
		}
	}
}

func TestAJoinerTakesThePlaceOfAPeerThatHasFallenSilent(t *testing.T) {
	for silent := range 8 {
		swarm, work := alike(8, 100, 100), pipelined(4, 100)
		plan := must(Place(swarm, work, 1))
		swarm.Peers[silent].Silent = true
		swarm.Peers = append(swarm.Peers, volunteer(8, 100, 100))
		next := must(Replan(plan, swarm, work, 1))
		if stages := next.StageOf(); stages[8] != stages[uint64(silent)] || len(next.Moved(plan)) > 0 {
			t.Errorf("peer %d is silent, and %v becomes %v", silent, plan.Stages, next.Stages)
		}
	}
}

func TestALaggingStageWithUnderHalfOfTheMeanIsGivenNewcomers(t *testing.T) {
	for lagging, wantMore := range map[int]bool{4: true, 8: false} {
		swarm, ids := alike(24, 100, 100), make([]uint64, 22)
		for i := range ids {
			ids[i] = uint64(i)
		}
		swarm.Steps = []uint64{50, 10}
		next := must(Replan(Plan{Stages: [][][]uint64{{ids[lagging:]}, {ids[:lagging]}}}, swarm, averaging(2), 1))
		if more := len(slices.Concat(next.Stages[1]...)) > lagging; more != wantMore {
			t.Errorf("with %d peers in the lagging stage, the plan becomes %v", lagging, next)
		}
	}
}

// A peer whose trainer does nothing owns only as a guest, so a stage that has all the owners, and none at work, commits nothing.
func TestNoStageKeepsAllTheOwnersWhileTheyAreOffWork(t *testing.T) {
	swarm := Swarm{Holders: map[uint64]int{3: 1, 4: 1, 5: 0, 6: 0}}
	for id := range uint64(6) {
		isOwner := id >= 4
		swarm.Peers = append(swarm.Peers, Peer{
			ID: id + 1, Site: int(id % 2), Up: 1e7, Down: 1e7, Reachable: true, Aggregates: isOwner, Contributes: !isOwner, OffWork: isOwner, Paused: isOwner,
		})
	}
	before := Plan{Stages: [][][]uint64{{{1, 2, 5, 6}}, {{3, 4}}}}
	plan, err := Replan(before, swarm, Work{Stages: 2, GroupMin: 2, GroupMax: 64, VectorBytes: 1e6}, 1)
	if stageOf := plan.StageOf(); err != nil || stageOf[5] == stageOf[6] {
		t.Errorf("the plan is %v (%v)", plan.Stages, err)
	}
}

// A leader whose placement takes two minutes counts as stuck, and so would each of its successors.
func TestACrowdThatJoinsAtOnceIsAdmittedWithLittleWork(t *testing.T) {
	const peers, stages = 10_000, 125
	m := must(newModel(alike(peers, 100, 100), averaging(stages)))
	var layout [][]int
	allocations := testing.AllocsPerRun(1, func() { layout = m.admit(make([][]int, stages), slices.Repeat([]int{joiner}, peers)) })
	if allocations > peers*stages/4 { // each pricing of a whole layout makes one at least
		t.Errorf("it made %.0f allocations", allocations)
	}
	if i := slices.IndexFunc(layout, func(stage []int) bool { return len(stage) != peers/stages }); i >= 0 {
		t.Errorf("stage %d has %d peers", i, len(layout[i]))
	}
}

func TestAMoveMustPayBeforeChurnHasChangedTheStages(t *testing.T) {
	swarm, work := alike(16, 100, 100), pipelined(2, 1000)
	work.Overlap = true
	plan := Plan{Stages: [][][]uint64{{{0, 1, 2, 3, 4, 5, 6}}, {{7, 8, 9, 10, 11, 12, 13, 14, 15}}}}
	work.StateBytes = 2e9
	for perMinute, want := range map[float64]int{0.001: 1, 0.1: 0} {
		for i := range swarm.Peers {
			swarm.Peers[i].Hazard = perMinute / 60
		}
		if moved := must(Replan(plan, swarm, work, 1)).Moved(plan); len(moved) != want {
			t.Errorf("if %v of the peers leave in a minute, %v move", perMinute, moved)
		}
	}
}
