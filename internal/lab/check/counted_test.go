package check_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/trainer"
)

// refuseFirst has uni-0 hand in other work of the same weight in step 2, before that which counts.
func (r *record) refuseFirst(passes history.Passes) {
	work, handIn := *r.event(history.Worked, "uni-0", 2), *r.event(history.HandIn, "uni-0", 2)
	work.AtS, work.Passes = startS(2)-1, &passes
	handIn.AtS, handIn.Seed = startS(2)-0.9, handIn.Seed+1
	refusal := history.Event{Kind: history.Reply, AtS: startS(2) - 0.8, Name: "uni-0", ID: handIn.ID, Step: 2, Op: trainer.OpAverage, Code: trainer.CodeStale}
	r.events = append(r.events, work, handIn, refusal)
}

func TestOfTwoHandInsOfEqualWeightTheNamedOneIsJudged(t *testing.T) {
	sound := history.Passes{Base: new(uint64(1)), Plans: []uint64{1}, Stages: []int{0}, Backward: []uint64{0, 5}}
	void := history.Passes{Base: new(uint64(0)), Plans: []uint64{1}, Stages: []int{0}, Backward: []uint64{1, 5}}

	r := newPipeline(t)
	r.refuseFirst(void)
	if got := r.judge(t).Violations; len(got) > 0 {
		t.Errorf("the void work was refused, but got %v", got)
	}

	r = newPipeline(t)
	r.event(history.Worked, "uni-0", 2).Passes = &void
	r.refuseFirst(sound)
	got := r.judge(t).Violations
	for _, want := range []check.Rule{check.WrongMicrobatch, check.CountedTwice, check.SplitStep} {
		if !slices.ContainsFunc(got, func(v check.Violation) bool { return v.Rule == want }) {
			t.Errorf("the void work counts, but got no %s among %v", want, got)
		}
	}
}

func TestARefusedHandInDoesNotExcuseALateOne(t *testing.T) {
	r := newPipeline(t)
	r.refuseFirst(*r.event(history.Worked, "uni-0", 2).Passes)
	r.event(history.HandIn, "uni-0", 2).AtS += r.Work.DeadlineS + 2
	r.replyAfter(2, r.Work.DeadlineS+2.5)
	if got := r.judge(t).Violations; !slices.ContainsFunc(got, func(v check.Violation) bool { return v.Rule == check.MissedDeadline }) {
		t.Errorf("got %v", got)
	}
}

func TestARefusedHandInAddsNoMicrobatches(t *testing.T) {
	r := newPipeline(t)
	r.refuseFirst(history.Passes{Backward: []uint64{0, 1, 2}})
	r.events[len(r.events)-2].Weight, r.events[len(r.events)-2].Microbatches = 3, 3
	if got := r.judge(t).Rounds[2].Microbatches; got != 10 {
		t.Errorf("%d microbatches count", got)
	}
}
