package check_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

func TestEveryContributorMustBeOnTheStagesState(t *testing.T) {
	for name, tamper := range map[string]func(*record){
		"": func(*record) {},
		"a step is skipped": func(r *record) {
			r.event(history.HandIn, "home-1", 3).State = r.event(history.HandIn, "home-1", 2).State
		},
		"a bad load": func(r *record) {
			r.add(history.Event{Kind: history.Loaded, AtS: r.endS(), Name: "home-1", Step: 2, State: history.Damaged})
		},
	} {
		r := newRecord(t, nil, func(s *scenario.Scenario) { s.Work.StateMB = 1 })
		state := history.FirstState(r.Seed, 0)
		for step := range uint64(r.Work.Rounds) {
			for _, p := range r.Peers() {
				r.event(history.HandIn, p.Name, step+1).State = state
			}
			state = state.After(r.event(history.Reply, "uni-0", step+1).ResultHash)
		}
		tamper(r)
		violations := r.judge(t).Violations
		found := slices.ContainsFunc(violations, func(v check.Violation) bool { return v.Rule == check.WrongState })
		if found != (name != "") || len(violations) > 1 {
			t.Errorf("%q: %v", name, violations)
		}
	}
}

func TestAMoveExcusesAPeerThatHandsInNothingWhileItFetches(t *testing.T) {
	for stateMB, want := range map[float64][]uint64{0: {2, 3, 4}, 0.01: {3, 4}} {
		out := []string{"home-0"}
		r := newRecord(t, map[uint64][]string{2: out, 3: out, 4: out}, func(s *scenario.Scenario) { s.Work.Stages, s.Work.StateMB = 2, stateMB })
		moved := &trainer.Plan{Version: 2, FirstStep: 2, Stages: make([][][]string, 2)}
		moved.Stages[1-r.event(history.HandIn, "home-0", 1).Stage] = [][]string{{idOf("home-0")}}
		r.add(history.Event{Kind: history.LedgerPlan, AtS: r.endS(), Name: "coordinator-0", Placement: moved})
		var got []uint64
		for _, round := range r.judge(t).Rounds {
			if slices.Contains(round.Omitted, "home-0") {
				got = append(got, round.Round)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("with %v MB of state: omitted in %v, want %v", stateMB, got, want)
		}
	}
}

func TestOnlyADivergedReplicaIsRefusedAndExcused(t *testing.T) {
	for _, diverged := range []bool{true, false} {
		r := newRecord(t, map[uint64][]string{2: {"home-0"}}, func(s *scenario.Scenario) { s.Work.StateMB = 1 })
		r.event(history.Reply, "uni-0", 2).Receipt.Dropped = []trainer.Drop{{ID: idOf("home-0"), Name: "home-0", Reason: "diverged"}}
		r.add(history.Event{Kind: history.HandIn, AtS: startS(2), Name: "home-0", ID: idOf("home-0"), Step: 2, Weight: 3, Diverged: diverged})
		report := r.judge(t)
		blamed := slices.ContainsFunc(report.Violations, func(v check.Violation) bool { return v.Rule == check.WrongRefusal })
		if omitted := slices.Contains(report.Rounds[1].Omitted, "home-0"); blamed == diverged || omitted == diverged {
			t.Errorf("diverged is %v: the refusal is blamed: %v, and the peer omitted: %v", diverged, blamed, omitted)
		}
	}
}
