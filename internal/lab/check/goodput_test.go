package check_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// newLongJob has eight steps, and step n commits at 100 n + 5 s. So five steps are scored, from 305 to 805 s.
// In each, ten trainers compute two microbatches. Four have uplinks of 160 Mbit/s at true size, and six of 1.6.
func newLongJob(t *testing.T) *record {
	r := newJob(t, func(s *scenario.Scenario) { s.Work.Rounds, s.Scale = 8, 10 })
	for _, e := range r.events {
		if e.Kind == history.Worked {
			e.Passes.Computed = 2
		}
	}
	return r
}

func (r *record) abort(step uint64) {
	for _, e := range r.events {
		if e.Receipt != nil && e.Receipt.Step == step {
			e.Receipt.Aborted = "planted"
		}
	}
}

func TestGoodputIsScoredAsWorkedOutByHand(t *testing.T) {
	type scores struct {
		meanStepS, longestGapS float64
		aborted                int
		redone, slowShare      float64
	}
	for name, c := range map[string]struct {
		plant func(*record)
		want  scores
	}{
		"calm":                          {func(*record) {}, scores{100, 100, 0, 0, 0.6}},
		"an abort while it settles":     {func(r *record) { r.abort(3) }, scores{100, 100, 0, 0, 0.6}},
		"two aborts in a row":           {func(r *record) { r.abort(5); r.abort(6) }, scores{500.0 / 3, 300, 2, 40.0 / 100, 0.6}},
		"an abort at the end":           {func(r *record) { r.abort(8) }, scores{125, 100, 1, 20.0 / 100, 0.6}},
		"a long step, and a short one":  {func(r *record) { r.replyAfter(5, 35) }, scores{100, 130, 0, 0, 0.6}},
		"a late result at the very end": {func(r *record) { r.event(history.Reply, "home-0", 8).AtS += 10 }, scores{102, 100, 0, 0, 0.6}},
		"a stall until the lab gives up, at 900 s": {func(r *record) {
			r.events = slices.DeleteFunc(r.events, func(e history.Event) bool { return e.Receipt != nil && e.Receipt.Step >= 7 })
		}, scores{595.0 / 3, 295, 2, 40.0 / 100, 0.6}},
		"a step of 80%": {func(r *record) { r.event(history.HandIn, "uni-0", 5).Microbatches = 0 }, scores{100, 100, 0, 2.0 / 100, 60.0 / 98}},
		"a step of 70%": {func(r *record) {
			r.event(history.HandIn, "uni-0", 5).Microbatches, r.event(history.HandIn, "home-0", 5).Microbatches = 0, 1
		}, scores{100, 200, 0, 3.0 / 100, 59.0 / 97}},
		"repeats, and a request that was given up": {func(r *record) {
			r.event(history.Worked, "uni-1", 4).Passes.Computed += 10
			r.add(history.Event{Kind: history.Worked, AtS: 690, Name: "uni-0", Step: 7, Code: history.CodeNoAnswer, Passes: &history.Passes{Computed: 15}})
		}, scores{100, 100, 0, 25.0 / 125, 0.6}},
		"every uplink is slow":     {func(r *record) { r.Scale = 1 }, scores{100, 100, 0, 0, 1}},
		"20 Mbit/s is slow":        {func(r *record) { r.Entries[0].UpMbit = 2 }, scores{100, 100, 0, 0, 1}},
		"a little more is not":     {func(r *record) { r.Entries[0].UpMbit = 2.01 }, scores{100, 100, 0, 0, 0.6}},
		"a peer contributes twice": {func(r *record) { r.reassign("home-0", "uni-0", 5) }, scores{100, 100, 0, 0, 0.58}},
	} {
		r := newLongJob(t)
		c.plant(r)
		g := r.judge(t).Goodput
		got := scores{float64(g.MeanStepS), float64(g.LongestGapS), g.Aborted, float64(g.Redone), float64(g.SlowShare)}
		if fmt.Sprintf("%.6v", got) != fmt.Sprintf("%.6v", c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

// reassign makes one peer's contribution to a step the second of another.
func (r *record) reassign(from, to string, step uint64) {
	for _, kind := range []history.Kind{history.Worked, history.HandIn} {
		e := r.event(kind, from, step)
		e.Name, e.ID, e.AtS = to, idOf(to), e.AtS+1
	}
	for i, m := range r.receipt(step).Members {
		if m.Name == from {
			r.receipt(step).Members[i].Name, r.receipt(step).Members[i].ID = to, idOf(to)
		}
	}
}

// The GPUs set this limit, and the scored steps last from 305 to 805 s.
func TestTheLimitCountsEachPeerWhileItCouldWork(t *testing.T) {
	for name, c := range map[string]struct {
		fault scenario.Fault
		lost  float64 // of one of the ten GPUs
	}{
		"a hang":     {scenario.Fault{Do: scenario.Freeze, ForS: 100}, 0.2},
		"a pause":    {scenario.Fault{Do: scenario.Pause, ForS: 250}, 0.5},
		"a cut":      {scenario.Fault{Do: scenario.Cut, ForS: 50}, 0.1},
		"a death":    {scenario.Fault{Do: scenario.Kill}, 0.75},
		"a slowdown": {scenario.Fault{Do: scenario.Slow, Compute: 0.5, ForS: 200}, 0.2},
		"a detour":   {scenario.Fault{Do: scenario.Reroute, AddMs: 50}, 0},
	} {
		r := newLongJob(t)
		r.Work.ComputeS, c.fault.Round, c.fault.AfterS = 1000, 4, 30
		r.fire(c.fault, []string{"home-0"})
		l := r.judge(t).Limit
		if got, want := float64(l.LimitS/l.CalmLimitS), 10/(10-c.lost); math.Abs(got-want) > 0.002 {
			t.Errorf("%s makes the limit %v times as long, want %v", name, got, want)
		}
	}
}

func TestTheScoresArePrinted(t *testing.T) {
	r := newLongJob(t)
	r.abort(8)
	want := "mean step 125.00 s, longest gap 100.00 s, 1 aborted; 20% of the computing redone; 100% working in the median; 60% done on uplinks of 2 Mbit/s or less"
	if got := r.judge(t).Table(); !strings.Contains(got, want) {
		t.Errorf("got %s", got)
	}
}

// Step 5 starts at 480 s, and home-0 finishes nothing in it.
func TestWhoCountsAsRunning(t *testing.T) {
	during := func(do scenario.Action, forS float64) func(*record) {
		return func(r *record) { r.fire(scenario.Fault{Round: 4, AfterS: 50, Do: do, ForS: forS}, []string{"home-0"}) }
	}
	joins := func(atS float64) func(*record) {
		return func(r *record) { // its link takes 20 s for the state
			r.Entries[1].JoinsAtRound, r.Work.StateMB = 2, 20*r.Work.VectorMB
			r.event(history.Started, "home-0", 0).AtS = atS
		}
	}
	for name, c := range map[string]struct {
		plant func(*record)
		want  check.Figure
	}{
		"one that rests":              {func(*record) {}, 0.9},
		"not one that is frozen":      {during(scenario.Freeze, 31), 1},
		"one that has thawed":         {during(scenario.Freeze, 29), 0.9},
		"not one that yields":         {during(scenario.Yield, 31), 1},
		"one that is back":            {during(scenario.Yield, 29), 0.9},
		"one that is paused":          {during(scenario.Pause, 31), 0.9},
		"not a joiner of 39 s":        {joins(441), 1},
		"a joiner of two states' age": {joins(439), 0.9},
	} {
		r := newLongJob(t)
		r.event(history.Worked, "home-0", 5).Passes.Backward = nil
		c.plant(r)
		if got := r.judge(t).Steps[4].Working; got != c.want {
			t.Errorf("%s: %v are working, want %v", name, got, c.want)
		}
	}
}

func TestAFrozenOrYieldingPeerIsNotEligibleEvenForAMoment(t *testing.T) {
	for do, want := range map[scenario.Action]int{scenario.Pause: 5, scenario.Freeze: 4, scenario.Yield: 4} {
		r := newLongJob(t)
		r.fire(scenario.Fault{Round: 5, AfterS: 1, Do: do, ForS: 1}, []string{"uni-0"})
		if got := r.judge(t).Rounds[8].Eligible; got != want {
			t.Errorf("with %s, %d are eligible, want %d", do, got, want)
		}
	}
}

func TestAFaultThatFindsNobodyFailsTheRealJob(t *testing.T) {
	r := newLongJob(t)
	r.fire(scenario.Fault{Round: 5, Do: scenario.Kill, Who: "worker"}, nil)
	if err := r.judge(t).Err(); err == nil || !strings.Contains(err.Error(), `kill of round 5 found nobody for "worker"`) {
		t.Errorf("got %v", err)
	}
}

func TestAStepMayNotHaveMoreMicrobatchesThanTheScenarioSays(t *testing.T) {
	r := newJob(t)
	r.Work.Microbatches = 9
	if got := r.judge(t).Violations; !slices.ContainsFunc(got, func(v check.Violation) bool { return v.Rule == check.SplitStep }) {
		t.Errorf("got %v", got)
	}
}
