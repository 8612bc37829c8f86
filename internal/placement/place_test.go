package placement

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/slicing"
)

func near(got, want, tolerance float64) bool { return math.Abs(got/want-1) <= tolerance }

func TestASeedGivesOnePlanInAnyOrderOfPeers(t *testing.T) {
	sites := [][2]float64{{0, 0}, {0, 90}, {150, 0}, {150, 20}, {70, 70}, {9, 9}}
	peers, work := uneven(40, seeded(1)).Peers, pipelined(3, 200)
	first := must(Place(onSites(peers, sites), work, 7))
	slices.Reverse(peers)
	if second := must(Place(onSites(peers, sites), work, 7)); !first.Equal(second) {
		t.Errorf("%v, and then %v", first, second)
	}
}

func TestAveragingAloneGetsEvenStagesAndGroups(t *testing.T) {
	swarm, work := uneven(320, seeded(2)), averaging(4)
	plan := must(Place(swarm, work, 1))
	checkPlan(t, plan, swarm, work)
	m := must(newModel(swarm, work))
	var sizes, perRate []float64
	for _, groups := range m.groupsOf(plan) {
		if len(groups) != 2 || !m.sound(groups) {
			t.Errorf("groups %v", groups)
		}
		for _, group := range groups {
			sizes, perRate = append(sizes, float64(len(group))), append(perRate, m.membersPerRate([][]int{group}))
		}
	}
	if slices.Max(sizes) > 1.15*slices.Min(sizes) || slices.Max(perRate) > 1.25*slices.Min(perRate) {
		t.Errorf("sizes %v have members per owned rate of %v", sizes, perRate)
	}
}

// campuses is two ports with 16 fast peers behind each, and 16 slower peers outside.
func campuses() Swarm {
	swarm := alike(48, 100, 100)
	swarm.Ports = map[int]Port{1: {300 * mbit, 300 * mbit}, 2: {200 * mbit, 200 * mbit}}
	for i := range swarm.Peers {
		if p := &swarm.Peers[i]; i%3 > 0 {
			p.Up, p.Down, p.Port = 1000*mbit, 1000*mbit, i%3
		}
	}
	return swarm
}

func TestPeersBehindAPortSumAmongThemselves(t *testing.T) {
	swarm, work := campuses(), averaging(1)
	flat := must(Place(alike(48, 100, 100), work, 1))
	if len(flat.Stages[0]) != 1 {
		t.Fatalf("with no ports known, groups are %v", flat.Stages[0])
	}
	plan := must(Replan(flat, swarm, work, 1))
	for _, group := range plan.Stages[0] {
		if slices.ContainsFunc(group, func(id uint64) bool { return id%3 != group[0]%3 }) {
			t.Errorf("group %v straddles a port", group)
		}
	}
	if got, was := must(Predict(plan, swarm, work)).StepS, must(Predict(flat, swarm, work)).StepS; got > was/3 {
		t.Errorf("%.1f s, against %.1f s flat", got, was)
	}
}

func TestPredictedAveragingAgreesWithTheMinimax(t *testing.T) {
	swarms := []Swarm{campuses(), alike(2, 100, 100), alike(200, 100, 100)}
	for seed := range uint64(10) {
		swarm := uneven(5+10*int(seed), seeded(seed))
		for i := range swarm.Peers { // or the slowest uplink would decide every case
			swarm.Peers[i].Up = max(swarm.Peers[i].Up, 300*mbit)
			swarm.Peers[i].Down = max(swarm.Peers[i].Down, 300*mbit)
		}
		swarms = append(swarms, Swarm{Peers: swarm.Peers})
	}
	for i, swarm := range swarms {
		plan := must(Place(swarm, averaging(1), 1))
		problem := slicing.Problem{Bytes: 50e6}
		for port := range len(swarm.Ports) {
			problem.Ports = append(problem.Ports, slicing.Port(swarm.Ports[port+1]))
		}
		for g, group := range plan.Stages[0] {
			for _, id := range group {
				p := swarm.Peers[id]
				problem.Peers = append(problem.Peers,
					slicing.Peer{Up: p.Up, Down: p.Down, Group: g, Contributes: p.Contributes, Aggregates: p.mayOwn(), Port: p.Port})
			}
		}
		if got, want := must(Predict(plan, swarm, averaging(1))).Stages[0].AveragingS, must(slicing.Minimax(problem)).Seconds; !near(got, want, 0.1) {
			t.Errorf("swarm %d: predicted %.2f s, and the minimax takes %.2f s", i, got, want)
		}
	}
}

func TestAPipelineByHand(t *testing.T) {
	swarm, work := alike(4, 100, 100), pipelined(2, 100)
	swarm.Peers[0].Compute = 3
	plan := Plan{Stages: [][][]uint64{{{0, 1}}, {{2, 3}}}}
	got := must(Predict(plan, swarm, work))
	// Stage 1 does 4 a second. A microbatch computes 0.25 s and 0.5 s, and crosses in 0.04 s each way. A pair swaps one vector.
	if !near(got.BusyS, 25, 1e-9) || got.FillS < 1 || got.FillS > 2.5 || !near(got.Stages[0].AveragingS, 4, 1e-3) {
		t.Errorf("got %+v", got)
	}
	if !near(got.Stages[0].BusyS, 12.5, 1e-9) || !slices.Equal(got.Stages[0].Neighbours, [][2]uint64{{0, 2}, {0, 3}, {1, 3}}) || !strings.Contains(got.Bottleneck, "stage 1") {
		t.Errorf("got %+v", got)
	}
}

func TestTwoPeersBehindNATPayForARelay(t *testing.T) {
	swarm, work := alike(4, 100, 100), pipelined(2, 100)
	swarm.Peers[0].Reachable, swarm.Peers[2].Reachable = false, false
	plan := Plan{Stages: [][][]uint64{{{0, 1}}, {{2, 3}}}}
	direct := must(Predict(plan, swarm, work)).Stages[0]
	if slices.Contains(direct.Neighbours, [2]uint64{0, 2}) {
		t.Errorf("neighbours %v need a relay", direct.Neighbours)
	}
	swarm.Peers[3].Contributes = false
	if relayed := must(Predict(plan, swarm, work)).Stages[0]; !near(relayed.SlowestLinkS, 2*direct.SlowestLinkS, 1e-9) {
		t.Errorf("%.3f s relayed, %.3f s direct", relayed.SlowestLinkS, direct.SlowestLinkS)
	}
}

func TestAPeerWithoutTheMemoryOnlyAggregates(t *testing.T) {
	swarm, work := alike(6, 100, 100), pipelined(2, 100)
	swarm.Peers[0].MemoryBytes = 1e6
	plan := must(Place(swarm, work, 1))
	checkPlan(t, plan, swarm, work)
	itsStage := func(swarm Swarm) StageLoad { return must(Predict(plan, swarm, work)).Stages[plan.StageOf()[0]] }
	withoutIt := itsStage(swarm.Filter(func(p Peer) bool { return p.ID != 0 }))
	if stage := itsStage(swarm); stage.BusyS != withoutIt.BusyS || stage.Owners != stage.Peers {
		t.Errorf("its stage is %+v", stage)
	}
}

func TestNoStageLivesOnOneSite(t *testing.T) {
	peers := alike(12, 1000, 1000).Peers
	for i := range 3 {
		peers[i].Site = 1
	}
	swarm := onSites(peers, [][2]float64{{0, 0}, {0, 250}})
	for _, work := range []Work{averaging(3), pipelined(3, 10)} {
		for s, stage := range must(Predict(must(Place(swarm, work, 1)), swarm, work)).Stages {
			if stage.Sites != 2 {
				t.Errorf("stage %d is on %d sites", s, stage.Sites)
			}
		}
	}
}

func TestAnInfeasibleSwarmGetsItsReasonAndStillAPlan(t *testing.T) {
	for want, spoil := range map[string]func(*Peer){
		"contributes": func(p *Peer) { p.Contributes = false },
		"memory":      func(p *Peer) { p.MemoryBytes = 1 },
		"aggregate":   func(p *Peer) { p.Reachable = false },
	} {
		swarm, work := alike(3, 100, 100), pipelined(2, 10)
		spoil(&swarm.Peers[0])
		spoil(&swarm.Peers[1])
		swarm.Peers[2].Reachable = want != "aggregate" // one owner would do for both stages
		if err := Feasible(swarm, work); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q in it", err, want)
		}
		plan := must(Place(swarm, work, 1))
		checkPlan(t, plan, swarm, work)
		if len(must(Predict(plan, swarm, work)).Flaws) == 0 {
			t.Errorf("%s: no flaw in %v", want, plan)
		}
	}
}

func TestWithATargetSlowUplinksSendFewerBits(t *testing.T) {
	swarm, work := withSlowUplinks(), averaging(2)
	for targetS, wantS := range map[float64]float64{0: 44.3, 10: 9.4, 1: 1.9} { // one bit a value takes 1.5 s
		work.TargetS = targetS
		if gotS := must(Predict(must(Place(swarm, work, 1)), swarm, work)).RoundS; !near(gotS, wantS, 0.1) {
			t.Errorf("with a target of %v s a round takes %.1f s, not %v", targetS, gotS, wantS)
		}
	}
}

func TestCodedActivationsWeighOnTheFirstStagesUplinks(t *testing.T) {
	swarm, work := alike(20, 10, 100), pipelined(2, 10_000)
	work.ComputeS = 0.01
	for coded, want := range map[bool]int{false: 10, true: 12} {
		work.Coded = coded
		if first := len(slices.Concat(must(Place(swarm, work, 1)).Stages[0]...)); first != want {
			t.Errorf("coded %v: the first stage has %d peers, want %d", coded, first, want)
		}
	}
}

func TestAStageThatHangsOnOneStrongPeerCostsMore(t *testing.T) {
	swarm, work := alike(8, 1000, 1000), pipelined(2, 1000)
	for i, compute := range []float64{9, 1, 1, 1, 3, 3, 3, 3} {
		swarm.Peers[i].Compute = compute
	}
	plan := Plan{Stages: [][][]uint64{{{0, 1, 2, 3}}, {{4, 5, 6, 7}}}}
	frail := must(Predict(plan, swarm, work))
	for i := range 4 {
		swarm.Peers[i].Compute = 3
	}
	even := must(Predict(plan, swarm, work))
	if frail.CostS/frail.StepS < 1.1*even.CostS/even.StepS {
		t.Errorf("a stage that hangs on one peer costs %.1f s for a step of %.1f, and an even one %.1f for %.1f", frail.CostS, frail.StepS, even.CostS, even.StepS)
	}
}
