package check_test

import (
	"math"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

func TestDecidedLeavesOutOnlyTheTimeWithoutALeader(t *testing.T) {
	for name, c := range map[string]struct {
		killed   string
		terms    map[float64]string // from the round's start
		decidedS float64
	}{
		"a follower dies":      {"coordinator-1", nil, 15},
		"the leader dies":      {"coordinator-0", map[float64]string{2.2: "", 5: "coordinator-1"}, 12},
		"it dies unseen":       {"coordinator-0", map[float64]string{5: "coordinator-1"}, 12},
		"it resigns by itself": {"", map[float64]string{3: "", 4: "coordinator-2"}, 14},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRecord(t, nil, twoRounds)
			r.replyAfter(2, 15)
			r.fire(scenario.Fault{Round: 2, AfterS: 2, Do: scenario.Kill}, []string{c.killed})
			r.add(history.Event{Kind: history.Leader, AtS: 1, Name: "coordinator-0"})
			for afterS, leader := range c.terms {
				r.add(history.Event{Kind: history.Leader, AtS: startS(2) + afterS, Name: leader})
			}
			if round := r.judge(t).Rounds[1]; math.Abs(float64(round.DecidedS)-c.decidedS) > 1e-6 || round.WaitS != 15 {
				t.Errorf("decided after %v s of a wait of %v, want %v of 15", round.DecidedS, round.WaitS, c.decidedS)
			}
		})
	}
}

// The round commits after 5 s, and nat-0 needs 12 s more for the result.
func TestAMemberMayGetTheResultAfterTheCommit(t *testing.T) {
	kill := func(afterS float64) func(*record) {
		return func(r *record) {
			r.fire(scenario.Fault{Round: 2, AfterS: afterS, Do: scenario.Kill}, []string{"nat-0"})
			r.remove(history.Reply, "nat-0", 2)
		}
	}
	strangle := func(afterS float64) func(*record) {
		return func(r *record) {
			r.fire(scenario.Fault{Round: 2, AfterS: afterS, Do: scenario.Throttle, DownMbit: mbit / 999}, []string{"nat-0"})
			r.remove(history.Reply, "nat-0", 2)
		}
	}
	for name, c := range map[string]struct {
		change func(*record)
		waitS  float64
		broken bool
	}{
		"the wait lasts until it has": {func(*record) {}, 17, false},
		"it dies while it downloads":  {kill(16), 5, false},
		"it dies long after that":     {kill(26), math.Inf(1), true},
		"it dies long after a dip at the commit": {func(r *record) {
			r.fire(scenario.Fault{Round: 2, AfterS: 4, Do: scenario.Throttle, DownMbit: mbit / 999, ForS: 2}, []string{"nat-0"})
			kill(45)(r)
		}, math.Inf(1), true},
		"its link fails for good while it downloads": {strangle(16), math.Inf(1), false},
		"its link fails for good long after that":    {strangle(26), math.Inf(1), true},
		"its link fails it after the commit": {func(r *record) {
			r.fire(scenario.Fault{Round: 2, AfterS: 6, Do: scenario.Throttle, DownMbit: mbit / 999, ForS: 4.5}, []string{"nat-0"})
			r.event(history.Reply, "nat-0", 2).AtS += 4
		}, 21, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRecord(t, nil, twoRounds, func(s *scenario.Scenario) { s.Entries[3].DownMbit, s.Work.DeadlineS = mbit/12, 30 })
			r.event(history.Reply, "nat-0", 2).AtS += 12
			c.change(r)
			report := r.judge(t)
			missing := slices.ContainsFunc(report.Violations, func(v check.Violation) bool { return v.Rule == check.MissingResult })
			if round := report.Rounds[1]; float64(round.WaitS) != c.waitS || round.DecidedS != 5 || missing != c.broken {
				t.Errorf("decided after %v s, waited %v s, violations %v", round.DecidedS, round.WaitS, report.Violations)
			}
		})
	}
}

func TestThePaceWithoutABarrier(t *testing.T) {
	r := newRecord(t, map[uint64][]string{2: {"home-0"}}, twoRounds, func(s *scenario.Scenario) { s.Work.NoBarrier = true })
	r.event(history.HandIn, "home-1", 2).AtS += 2
	r.event(history.Reply, "home-1", 2).AtS += 4
	pace := r.judge(t).Pace
	const minutes = (periodS + replyS) / 60.0
	home0, home1 := pace.Peers[1], pace.Peers[2]
	if math.Abs(float64(pace.StepsPerMinute)-2/minutes) > 1e-6 || math.Abs(float64(pace.ContributionsPerMinute)-19/minutes) > 1e-6 ||
		!slices.Equal(home0.LeftOut, []uint64{2}) || len(home1.LeftOut) > 0 || home1.WaitsS[2] != 7 {
		t.Errorf("got %+v", pace)
	}
}

func TestAnExcerptMustAgreeWithTheLedger(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*trainer.Receipt)
		broken bool
	}{
		"it has only the peer":  {func(*trainer.Receipt) {}, false},
		"it has another weight": {func(r *trainer.Receipt) { r.Members[0].Weight++ }, true},
		"it has another total":  {func(r *trainer.Receipt) { r.Weight++ }, true},
		"it lacks the peer":     {func(r *trainer.Receipt) { r.Members = nil }, true},
	} {
		r := newRecord(t, nil)
		reply := r.event(history.Reply, "nat-0", 2)
		excerpt := *reply.Receipt
		excerpt.Members = slices.DeleteFunc(slices.Clone(excerpt.Members), func(m trainer.Member) bool { return m.ID != reply.ID })
		excerpt.Excerpt, excerpt.Slices, reply.Receipt = true, nil, &excerpt
		c.change(&excerpt)
		if violations := r.judge(t).Violations; (len(violations) > 0) != c.broken {
			t.Errorf("%s: %v", name, violations)
		}
	}
}
