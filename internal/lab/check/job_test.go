package check_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

// newJob is newPipeline as the real job. The stages begin 18 and 17 s before the hand-ins, and the last forward pass is 4 s before.
func newJob(t *testing.T, changes ...func(*scenario.Scenario)) *record {
	r := newPipeline(t, changes...)
	r.Work.MicrobatchTokens = 1000
	for _, e := range r.events {
		if e.Kind == history.Worked {
			e.Passes.BeganS, e.Passes.LastForwardS, e.Passes.BusyS = startS(e.Step)-18+float64(e.Passes.Stages[0]), startS(e.Step)-4, 10
		}
	}
	return r
}

func TestTheRealJobIsTimedFromEndToEnd(t *testing.T) {
	r := newJob(t)
	r.event(history.Reply, "home-0", 3).AtS += 7
	report := r.judge(t)
	third, last := report.Steps[2], report.Steps[3]
	got := []check.Figure{third.Time.StartingS, third.Time.FillingS, third.Time.FlowingS, third.Time.DrainingS, third.Time.HandingInS, third.Time.AveragingS, third.Time.FetchingS}
	if want := []string{"77.00", "1.00", "13.00", "3.90", "0.10", "5.00", "7.00"}; !slices.EqualFunc(got, want, func(f check.Figure, s string) bool { return f.String() == s }) {
		t.Errorf("the phases are %v, want %v", got, want)
	}
	if third.StepS.String() != "107.00" || last.StepS.String() != "93.00" || report.StepS.Median != last.StepS || report.Rounds[7].StepS != last.StepS {
		t.Errorf("the steps took %v and %v s, and the summary has %v", third.StepS, last.StepS, report.StepS)
	}
	if report.TokensPerS.String() != "107.53" || last.Working != 1 || last.Computing.String() != "0.11" {
		t.Errorf("%v tokens a second, with %v working and %v computing", report.TokensPerS, last.Working, last.Computing)
	}
}

func TestAStepWaitsOnlyForThoseWhoWorkInTheNext(t *testing.T) {
	r := newJob(t)
	r.event(history.Reply, "home-0", 2).AtS += 7
	r.event(history.Worked, "home-0", 3).Passes.Backward = nil
	r.event(history.Reply, "uni-0", 2).AtS += 90 // after it has begun the next step, so in a replay
	report := r.judge(t)
	if second, third := report.Steps[1], report.Steps[2]; second.StepS.String() != "100.00" || third.Working != 0.9 {
		t.Errorf("step 2 took %v s, and %v worked in step 3", second.StepS, third.Working)
	}
}

func TestWhatSpoilsAStep(t *testing.T) {
	for name, c := range map[string]struct {
		plant  func(*record)
		spoilt bool
	}{
		"errors at their limits": {func(r *record) {
			p := r.event(history.Worked, "uni-1", 4).Passes
			p.ActivationError, p.BackError = 0.001, 0.012
		}, false},
		"an activation":     {func(r *record) { r.event(history.Worked, "uni-1", 4).Passes.ActivationError = 0.0011 }, true},
		"the way back":      {func(r *record) { r.event(history.Worked, "uni-0", 4).Passes.BackError = 0.0121 }, true},
		"80% counted":       {func(r *record) { r.event(history.HandIn, "uni-0", 4).Microbatches = 0 }, false},
		"under 80% counted": {func(r *record) { r.Work.Microbatches = 13 }, true},
		"a wrong result":    {func(r *record) { r.event(history.Reply, "uni-0", 4).ResultHash = "other" }, true},
	} {
		r := newJob(t)
		c.plant(r)
		if step := r.judge(t).Steps[3]; (step.StepS.String() == "-") != c.spoilt || (step.Spoilt != "") != c.spoilt {
			t.Errorf("%s: the step took %v s (%s)", name, step.StepS, step.Spoilt)
		}
	}
}

func TestAnIdledPeerThatOwnsNothingIsNotOmittedInTheRealJob(t *testing.T) {
	for tokens, omitted := range map[int][]string{0: {"home-0"}, 1000: {}} {
		r := newRecord(t, map[uint64][]string{2: {"home-0"}})
		r.Work.MicrobatchTokens = tokens
		r.event(history.LedgerPlan, "coordinator-0", 0).Placement.Idled = []string{idOf("home-0")}
		if got := r.judge(t).Rounds[1].Omitted; !slices.Equal(got, omitted) {
			t.Errorf("with %d tokens, %v are omitted", tokens, got)
		}
	}
}

func TestAJoinerIsTimedAgainstItsLink(t *testing.T) {
	r := newRecord(t, map[uint64][]string{1: {"nat-0"}, 2: {"nat-0"}}, func(s *scenario.Scenario) { s.Entries[3].JoinsAtRound = 2 })
	r.Work.StateMB = 20 * r.Work.VectorMB // which takes 20 s from 190 s on, and step 2 commits meanwhile
	if got := r.judge(t).Joiners; len(got) != 1 || got[0].Peer != "nat-0" || got[0].WorkedS != 110 || got[0].LeastS.String() != "21.00" {
		t.Errorf("got %+v", got)
	}
}

func TestTheArchiveIsAsFarAsItsFilesLead(t *testing.T) {
	r := newRecord(t, nil)
	for step, files := range []history.Files{{}, {Results: []uint64{1, 2}}, {Results: []uint64{2, 3}}, {States: []uint64{1, 2}, Results: []uint64{3}}} {
		r.add(history.Event{Kind: history.Archived, AtS: startS(uint64(step+1)) + replyS, Step: uint64(step + 1), Files: &files})
	}
	if got := r.judge(t).ArchiveBehind; !slices.Equal(got, []uint64{1, 0, 3, 1}) {
		t.Errorf("got %v", got)
	}
}

func TestALinksBytesAreAccountedFor(t *testing.T) {
	r := newJob(t)
	r.event(history.Worked, "home-0", 1).Passes.OutputBytes = 100_000
	r.add(history.Event{Kind: history.Sent, AtS: startS(1) + replyS, Name: "home-0", Step: 1, Bytes: 1e6, ReceivedBytes: 2e6})
	links := r.judge(t).Links
	vectorsMB := check.Figure(4 * r.Work.VectorMB)
	if len(links) != 1 || links[0].Up.ActivationsMB != 0.1 || links[0].Up.OwningMB != 0 || links[0].Up.CapacityMB.String() != "0.30" ||
		(100*links[0].Up.OwnMB).String() != (100*vectorsMB).String() || links[0].Down.OtherMB.String() != (2-vectorsMB).String() {
		t.Errorf("got %+v", links)
	}
}

func TestOnlyAPeerThatMisbehavedMayBeEjectedAndItStaysOut(t *testing.T) {
	out := map[uint64][]string{3: {"helper-0"}, 4: {"helper-0"}}
	for name, c := range map[string]struct {
		absent map[uint64][]string
		badIn  uint64
		want   []check.Rule
	}{
		"rightly":          {out, 2, nil},
		"before its deed":  {out, 3, []check.Rule{check.WrongEjection}},
		"and let in again": {map[uint64][]string{3: {"helper-0"}}, 2, []check.Rule{check.NotKeptOut}},
	} {
		r := newRecord(t, c.absent)
		r.fire(scenario.Fault{Round: int(c.badIn), Do: scenario.Misbehave, With: scenario.Flips, ForS: 10}, []string{"helper-0"})
		r.event(history.HandIn, "helper-0", 2).Gain = -1
		r.receipt(2).Suspended = []trainer.Drop{{ID: idOf("helper-0"), Name: "helper-0", Reason: "direction"}}
		report := r.judge(t)
		if !slices.EqualFunc(report.Violations, c.want, func(v check.Violation, rule check.Rule) bool { return v.Rule == rule }) {
			t.Errorf("%s: got %v", name, report.Violations)
		}
		if len(report.Ejected) != 1 || report.Ejected[0].Round != 2 || report.Misbehaved[0].EjectedIn != 2 {
			t.Errorf("%s: got %+v and %+v", name, report.Ejected, report.Misbehaved)
		}
		if isOmitted := len(report.Rounds[3].Omitted) > 0; isOmitted && c.want == nil {
			t.Errorf("%s: it is omitted", name)
		}
	}
}

func TestNoHonestGradientMayBeLeftOutAsWild(t *testing.T) {
	r := newRecord(t, map[uint64][]string{2: {"helper-0"}})
	r.receipt(2).Dropped = []trainer.Drop{{ID: idOf("helper-0"), Name: "helper-0", Reason: "bad_input", Detail: "its gradient is wild"}}
	if got := r.judge(t).Violations; !slices.ContainsFunc(got, func(v check.Violation) bool { return v.Rule == check.WrongCut }) {
		t.Errorf("got %v", got)
	}
}

func TestNobodyMayBeWeighedDown(t *testing.T) {
	for _, isBad := range []bool{false, true} {
		r := newRecord(t, nil)
		cut := &r.receipt(2).Members[0]
		if cut.Weight, cut.ClaimedWeight = cut.Weight/2, cut.Weight; isBad {
			r.fire(scenario.Fault{Round: 2, Do: scenario.Misbehave, With: scenario.Flips, ForS: 10}, []string{cut.Name})
			r.event(history.HandIn, cut.Name, 2).Gain = -1
		}
		got := r.judge(t).Violations
		if !slices.ContainsFunc(got, func(v check.Violation) bool { return v.Rule == check.WrongCut }) {
			t.Errorf("it is bad: %v; got %v", isBad, got)
		}
	}
}

func TestOnlyANeighboursForgeryExcusesWrongBytes(t *testing.T) {
	for forger, violations := range map[string]int{"uni-1": 0, "uni-2": 1} {
		r := newJob(t)
		r.event(history.Worked, "uni-0", 2).Passes.Wrong = []uint64{5}
		r.event(history.Worked, forger, 2).Passes.Forged = []uint64{5}
		if got := r.judge(t).Violations; len(got) != violations {
			t.Errorf("forged by %s: got %v", forger, got)
		}
	}
}
