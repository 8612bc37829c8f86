package check_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// The coordinators are down from 1 s to 3 s of a round whose deadline is 20 s.
func TestARollCallExcusesOnlyItsOwnTimeWithoutALeader(t *testing.T) {
	all := []string{"coordinator-0", "coordinator-1", "coordinator-2"}
	for name, c := range map[string]struct {
		do            scenario.Action
		peerIsAway    bool
		ledS, handInS float64
		late          bool
	}{
		"in time by the leader's clock": {scenario.Kill, true, 18, 36, false},
		"late by the leader's clock":    {scenario.Kill, true, 18, 39, true},
		"a leader was soon back":        {scenario.Kill, true, 6, 36, true},
		"no peer is away":               {scenario.Kill, false, 18, 36, true},
		"none has restarted":            {scenario.Pause, true, 18, 36, true},
		"the roll call is too long":     {scenario.Kill, true, 30, 44, true},
	} {
		r := newRecord(t, nil, twoRounds)
		r.fire(scenario.Fault{Round: 2, AfterS: 1, Do: c.do, ForS: 2}, all)
		if c.peerIsAway {
			r.fire(scenario.Fault{Round: 2, Do: scenario.Pause, ForS: 15}, []string{"home-0"})
		}
		r.add(history.Event{Kind: history.Leader, AtS: startS(2) + 1})
		r.add(history.Event{Kind: history.Leader, AtS: startS(2) + c.ledS, Name: all[0]})
		r.event(history.HandIn, "home-0", 2).AtS = startS(2) + c.handInS
		r.replyAfter(2, c.handInS+1)
		violations := r.judge(t).Violations
		if slices.ContainsFunc(violations, func(v check.Violation) bool { return v.Rule == check.MissedDeadline }) != c.late {
			t.Errorf("%s: got %v", name, violations)
		}
	}
}
