package check_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

const pipelineS = 20

// newPipeline has two stages of five peers that each finish two microbatches. uni-0 and uni-2 are in the first.
func newPipeline(t *testing.T, changes ...func(*scenario.Scenario)) *record {
	r := newRecord(t, nil, append(changes, func(s *scenario.Scenario) {
		s.Work.Stages, s.Work.Microbatches, s.Work.ComputeS = 2, 10, 5
		for i := range s.Entries {
			s.Entries[i].Weight = 2
		}
	})...)
	for step := uint64(1); step <= uint64(r.Work.Rounds); step++ {
		r.add(history.Event{Kind: history.RoundStarted, AtS: startS(step) - pipelineS, Step: step})
		for i, p := range r.Peers() {
			passes := &history.Passes{Plans: []uint64{1}, Stages: []int{i % 2}, Backward: []uint64{uint64(i / 2), uint64(5 + i/2)}}
			r.add(history.Event{Kind: history.Worked, AtS: startS(step) - 0.1, Name: p.Name, ID: idOf(p.Name), Step: step, Passes: passes})
			r.event(history.HandIn, p.Name, step).Microbatches = 2
		}
	}
	return r
}

func TestASoundPipelineIsScored(t *testing.T) {
	report := newPipeline(t).judge(t)
	if err := report.Err(); err != nil {
		t.Fatal(err)
	}
	if s := report.Steps[1]; s.StepS != pipelineS+replyS || s.PipelineFloorS.String() != "10.00" || s.Microbatches != 10 || s.Lost != 0 || s.PredictedS < 10 {
		t.Errorf("got %+v", s)
	}
}

func TestPlantedMicrobatchesAreFound(t *testing.T) {
	for name, c := range map[string]struct {
		plant func(*history.Passes)
		want  check.Rule
	}{
		"another peer's":          {func(p *history.Passes) { p.Backward[0] = 1 }, check.CountedTwice},
		"one twice":               {func(p *history.Passes) { p.Backward[0] = p.Backward[1] }, check.CountedTwice},
		"fewer than the weight":   {func(p *history.Passes) { p.Backward = p.Backward[:1] }, check.FalseMember},
		"wrong bytes":             {func(p *history.Passes) { p.Wrong = []uint64{5} }, check.WrongMicrobatch},
		"a gradient from nowhere": {func(p *history.Passes) { p.Backward[0] = 99 }, check.WrongMicrobatch},
		"not the next stage's":    {func(p *history.Passes) { p.Backward = p.Backward[:1] }, check.SplitStep},
		"two plans":               {func(p *history.Passes) { p.Plans = []uint64{1, 2} }, check.MixedPlans},
		"another stage":           {func(p *history.Passes) { p.Stages = []int{1} }, check.MixedPlans},
	} {
		r := newPipeline(t)
		c.plant(r.event(history.Worked, "uni-0", 2).Passes)
		if got := r.judge(t).Violations; !slices.ContainsFunc(got, func(v check.Violation) bool { return v.Rule == c.want && v.Round == 2 }) {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}

// The round takes one second.
func TestAnOutageFromTheMicrobatchesExcusesOnlyIfItOutlastsAHiccup(t *testing.T) {
	for name, c := range map[string]struct {
		afterS, forS float64
		eligible     int
	}{
		"over before the round":  {-10, 9, 5},
		"2 s into the round":     {-10, 12, 5},
		"further into the round": {-10, 12.5, 4},
		"given up too soon":      {-0.5, 35, 5},
	} {
		r := newPipeline(t)
		r.replyAfter(2, 1)
		r.fire(scenario.Fault{Round: 2, AfterS: c.afterS, Do: scenario.Pause, ForS: c.forS}, []string{"uni-0"})
		if got := r.judge(t).Rounds[2].Eligible; got != c.eligible {
			t.Errorf("%s: %d are eligible, want %d", name, got, c.eligible)
		}
	}
}

func TestAStepThatOnlyOneStageAbortsIsFound(t *testing.T) {
	r := newPipeline(t)
	r.event(history.Reply, "uni-0", 2).Receipt.Aborted = "by itself"
	if got := r.judge(t).Violations; !slices.ContainsFunc(got, func(v check.Violation) bool { return v.Rule == check.SplitStep }) {
		t.Errorf("got %v", got)
	}
}

// The first stage hands in some time after the last one, whose round is over at once by its receipt.
func TestALateStageExplainsAnothersWaitOnlySoFar(t *testing.T) {
	for name, c := range map[string]struct {
		computes, idles float64 // in deadlines: before its microbatches are over, and after
		silent, overran bool
		broken          bool
	}{
		"it computes on":                 {computes: 4},
		"the other's receipt owns up":    {computes: 4, overran: true, broken: true},
		"it computes without end":        {computes: 14, broken: true},
		"it hands in a little late":      {computes: 4, idles: 0.5},
		"it is waited for until it does": {idles: 4, broken: true},
		"it never hands in":              {idles: 4, silent: true, broken: true},
	} {
		r := newPipeline(t)
		last, lateS := uint64(r.Work.Rounds), (c.computes+c.idles)*r.Work.DeadlineS
		for i, p := range r.Peers() {
			r.event(history.Reply, p.Name, last).AtS += lateS
			if i%2 == 0 {
				r.event(history.Worked, p.Name, last).AtS += c.computes * r.Work.DeadlineS
				if r.event(history.HandIn, p.Name, last).AtS += lateS; c.silent {
					r.remove(history.HandIn, p.Name, last)
				}
			}
		}
		if c.overran {
			r.event(history.Reply, "uni-1", last).Receipt.ElapsedS = lateS
		}
		got := r.judge(t).Violations
		if slices.ContainsFunc(got, func(v check.Violation) bool { return v.Rule == check.MissedHardEnd }) != c.broken {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// Being named in the plan must not lower a floor, or list a peer as idled, unless the peer really sat the round out.
func TestNoMemberCountsAsIdled(t *testing.T) {
	r := newRecord(t, nil)
	for _, c := range r.Coordinators() {
		r.event(history.LedgerPlan, c.Name, 0).Placement.Idled = []string{idOf("home-0"), idOf("helper-0")}
	}
	if got, plain := r.judge(t).Rounds[0], newRecord(t, nil).judge(t).Rounds[0]; len(got.Idled) > 0 || got.FloorS != plain.FloorS {
		t.Errorf("%v are idled, and the floor is %v instead of %v", got.Idled, got.FloorS, plain.FloorS)
	}
}

func TestARoundIsTimedFromTheLastPlannedHandIn(t *testing.T) {
	for early, wantS := range map[bool]check.Figure{true: replyS, false: replyS + 5} {
		r := newPipeline(t)
		r.event(history.Worked, "uni-0", 2).AtS -= 5
		handIn := r.event(history.HandIn, "uni-0", 2)
		handIn.AtS, handIn.Early = handIn.AtS-5, early
		if got := r.judge(t).Rounds[2]; got.WaitS != wantS || got.StepS != pipelineS+replyS {
			t.Errorf("with a hand-in 5 s ahead, planned: %v, the wait is %v s, and the step %v s", early, got.WaitS, got.StepS)
		}
	}
}

func TestNoStragglerPutsOffTheClockOfAnEarlyHandIn(t *testing.T) {
	r := newPipeline(t)
	last, lateS := uint64(r.Work.Rounds), 2*r.Work.HardEndS()
	for _, p := range r.Peers() {
		r.event(history.Reply, p.Name, last).AtS += lateS
		if handIn := r.event(history.HandIn, p.Name, last); p.Name == "uni-0" {
			handIn.Early, r.event(history.Worked, p.Name, last).Early = true, true
		} else {
			handIn.AtS += lateS
		}
	}
	if got := r.judge(t).Violations; !slices.ContainsFunc(got, func(v check.Violation) bool { return v.Rule == check.MissedDeadline }) {
		t.Errorf("got %v", got)
	}
}

func TestMicrobatchesAreHeldToTheScenariosLimit(t *testing.T) {
	for limitS, wantLate := range map[float64]bool{pipelineS - 1: true, pipelineS + 1: false} {
		r := newPipeline(t)
		r.Work.MicrobatchesWithinS = limitS
		if err := r.judge(t).Err(); (err != nil) != wantLate {
			t.Errorf("with a limit of %v s, the verdict is %v", limitS, err)
		}
	}
}
