package timetable

import (
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

func work(name string, step uint64, microbatches int, busyS float64, code string, atS ...float64) []history.Event {
	return []history.Event{
		{Kind: history.Worked, Name: name, Step: step, AtS: atS[2], Microbatches: microbatches, Passes: &history.Passes{BeganS: atS[0], LastForwardS: atS[1], BusyS: busyS}},
		{Kind: history.HandIn, Name: name, Step: step, AtS: atS[3]},
		{Kind: history.Holding, Name: name, Step: step, AtS: atS[4]},
		{Kind: history.Reply, Name: name, Step: step, AtS: atS[5], Op: trainer.OpAverage, Code: code},
	}
}

func TestTheTimeOfTwoWorkersAddsUp(t *testing.T) {
	s := &scenario.Scenario{Entries: []scenario.Entry{scenario.NewEntry("home", 1, "a", 8, 80), scenario.NewEntry("uni", 1, "a", 80, 80)}}
	events := []history.Event{
		{Kind: history.Started, Name: "home-0", Entry: "home"}, {Kind: history.Started, Name: "uni-0", Entry: "uni"},
		{Kind: history.RoundStarted, Step: 4, AtS: 100}, {Kind: history.RoundEnded, Step: 4, AtS: 110},
		{Kind: history.Sent, Name: "home-0", Step: 4, Bytes: 5e6, ReceivedBytes: 10e6},
		{Kind: history.Used, Name: "uni-0", Step: 4, Usage: &history.Usage{CPUS: 20}},
		{Kind: history.FaultFired, AtS: 105, Hit: []string{"resting-0"}},
	}
	events = append(events, work("uni-0", 3, 9, 9, "", 80, 81, 82, 83, 84, 85)...)
	events = append(events, work("uni-0", 4, 3, 3, "", 100, 104, 106, 106, 108, 110)...)
	events = append(events, work("home-0", 4, 1, 1, "", 102, 103, 106, 107, 109, 110)...)
	events = append(events, work("uni-0", 5, 3, 3, trainer.CodeAborted, 110, 111, 112, 113, 114, 115)...)

	want := Timetable{
		Calm: Steps{
			Count: 1, Tails: [marks]Tail{{0, 2, 2}, {3, 4, 4}, {6, 6, 6}, {6, 7, 7}, {8, 9, 9}, {10, 10, 10}},
			ComputingS: 2, WaitingS: [marks]float64{1, 1.375, 1.625, 0.5, 2, 1.5},
		},
		TypicalWaitS: 3, SlowWaitS: 4,
		Lines: []Line{
			{UpMbit: 8, Workers: 1, Work: 0.25, Computing: 0.1, Sending: 0.5, Receiving: 0.1, Last: [marks]int{1, 0, 1, 1, 1, 1}},
			{UpMbit: 80, Workers: 1, Work: 0.75, Computing: 0.3, Cores: 2, Last: [marks]int{LastForward: 1}},
		},
	}
	if diff := cmp.Diff(want, Of(s, events), cmpopts.EquateApprox(0, 1e-9)); diff != "" {
		t.Error(diff)
	}
	struck := Of(s, append(events, history.Event{Kind: history.FaultFired, AtS: 105, Hit: []string{"home-0"}}))
	if struck.Calm.Count != 0 || struck.Struck != want.Calm {
		t.Errorf("a step in which a worker was struck is summed up as %+v", struck)
	}
}
