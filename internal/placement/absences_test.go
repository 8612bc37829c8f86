package placement

import (
	"slices"
	"testing"
)

// withoutAGiant has two stages of a fast computer and five ordinary ones. The first stage's fast one is gone.
func withoutAGiant() (Plan, Swarm, Absentee) {
	swarm := alike(12, 400, 400)
	swarm.Peers[0].Compute, swarm.Peers[6].Compute = 5, 5
	giant := Absentee{Peer: swarm.Peers[0]}
	swarm.Peers = slices.Delete(swarm.Peers, 0, 1)
	return Plan{Stages: [][][]uint64{{{1, 2, 3, 4, 5}}, {{6, 7, 8, 9, 10, 11}}}}, swarm, giant
}

func TestNobodyMovesForAnAbsenceUntilItHasLasted(t *testing.T) {
	for forS, wantsMoves := range map[float64]bool{0: false, 5: false, 60: true} {
		plan, swarm, giant := withoutAGiant()
		giant.ForS = forS
		swarm.Absent = []Absentee{giant}
		work := pipelined(2, 200)
		work.Overlap = true
		if moved := must(Replan(plan, swarm, work, 1)).Moved(plan); (len(moved) > 0) != wantsMoves {
			t.Errorf("after %v s, %v move", forS, moved)
		}
	}
}

func TestAnAbsenceElsewhereKeepsNobodyFromMoving(t *testing.T) {
	plan, swarm, _ := withoutAGiant()
	swarm.Absent = []Absentee{{Peer: volunteer(12, 400, 400), Stage: 1}}
	if moved := must(Replan(plan, swarm, pipelined(2, 200), 1)).Moved(plan); len(moved) == 0 {
		t.Error("nobody moves")
	}
}

func TestAStageWithoutWorkersIsSentSomeHoweverShortTheAbsence(t *testing.T) {
	swarm := alike(6, 400, 400)
	swarm.Absent = []Absentee{{Peer: volunteer(6, 400, 400)}, {Peer: volunteer(7, 400, 400)}}
	plan := must(Replan(Plan{Stages: [][][]uint64{nil, {{0, 1, 2, 3, 4, 5}}}}, swarm, pipelined(2, 200), 1))
	if len(plan.Stages[0]) == 0 {
		t.Errorf("the plan is %v", plan)
	}
}
