package check_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

// A repair is step 2 of a pipeline whose trainers contribute. uni-2 dies as it uploads, and uni-0 computes its microbatches again.
type repair struct {
	*record
	// work and handIn are uni-0's second contribution.
	work, handIn history.Event
	member       *trainer.Member
}

func newRepair(t *testing.T, afterS float64) *repair {
	r := &repair{record: newPipeline(t)}
	for i := range r.events {
		switch e := &r.events[i]; e.Kind {
		case history.Worked, history.HandIn:
			e.Serial, e.Early = e.Step, true
		case history.Reply:
			e.Op, e.HandIn = trainer.OpResult, ""
		case history.LedgerReceipt:
			for i := range e.Receipt.Members {
				e.Receipt.Members[i].Contributions = []trainer.Contribution{{Serial: e.Receipt.Step, Weight: 2, Microbatches: 2}}
			}
		}
	}
	r.fire(scenario.Fault{Round: 2, AfterS: 1.5, Do: scenario.Kill, ForS: 60}, []string{"uni-2"})
	r.remove(history.Reply, "uni-2", 2)
	r.replyAfter(2, afterS+replyS)

	r.work, r.handIn = *r.event(history.Worked, "uni-0", 2), *r.event(history.HandIn, "uni-0", 2)
	r.work.Serial, r.work.AtS, r.work.Passes = 9, startS(2)+afterS, &history.Passes{Plans: []uint64{1}, Stages: []int{0}, Backward: []uint64{1, 6}}
	r.handIn.Serial, r.handIn.AtS, r.handIn.Seed = 9, startS(2)+afterS, r.handIn.Seed+1

	receipt := r.event(history.Reply, "uni-0", 2).Receipt
	receipt.Members = slices.DeleteFunc(receipt.Members, func(m trainer.Member) bool { return m.Name == "uni-2" })
	receipt.Slices = []trainer.Slice{{Owner: idOf("uni-0"), To: values}, {Group: 1, Owner: idOf("uni-0"), To: values}}
	r.member = &receipt.Members[0]
	r.member.Contributions = append(r.member.Contributions, trainer.Contribution{Serial: 9, Weight: 2, Microbatches: 2})
	return r
}

// judge first makes the receipt and the result that a peer would have made of the contributions.
func (r *repair) judge(t *testing.T) *check.Report {
	receipt := r.event(history.Reply, "uni-0", 2).Receipt
	folded, second := inputOf("uni-0", receipt), make([]byte, 4*values)
	history.FillInput(second, r.handIn.Seed, 0)
	r.member.Weight = 2
	for _, c := range r.member.Contributions[1:] {
		folded, r.member.Weight = plainMean([][]byte{folded, second}, []float64{r.member.Weight, c.Weight})
	}
	r.member.HandIn = digest(folded)[:16]
	r.settle(receipt, averageWith(receipt, map[string][]byte{"uni-0": folded}))
	r.events = append(r.events, r.work, r.handIn)
	return r.record.judge(t)
}

func TestARepairIsAcceptedAndScored(t *testing.T) {
	report := newRepair(t, 4).judge(t)
	if err := report.Err(); err != nil {
		t.Fatal(err)
	}
	if row := report.Rounds[2]; row.Microbatches != 10 || row.WaitS != 4+replyS || len(row.Omitted) > 0 {
		t.Errorf("got %+v", row)
	}
}

func TestPlantedRepairsAreFound(t *testing.T) {
	for name, c := range map[string]struct {
		plant func(*repair)
		want  check.Rule
	}{
		"its own microbatch again":  {func(r *repair) { r.work.Passes.Backward[0] = 0 }, check.CountedTwice},
		"a living peer's":           {func(r *repair) { r.work.Passes.Backward[0] = 2 }, check.CountedTwice},
		"only some of the dead's":   {func(r *repair) { r.member.Contributions = r.member.Contributions[:1] }, check.SplitStep},
		"under another plan":        {func(r *repair) { r.work.Passes.Plans = []uint64{2} }, check.MixedPlans},
		"on another base":           {func(r *repair) { r.work.Passes.Base = new(uint64(0)) }, check.WrongMicrobatch},
		"heavier than its passes":   {func(r *repair) { r.work.Passes.Backward = []uint64{1} }, check.FalseMember},
		"one that was never made":   {func(r *repair) { r.member.Contributions[1].Serial++ }, check.FalseMember},
		"one that had to be spoilt": {func(r *repair) { r.handIn.Poisoned = true }, check.FalseMember},
		"the contribution twice": {func(r *repair) {
			r.member.Contributions = append(r.member.Contributions, r.member.Contributions[1])
		}, check.CountedTwice},
	} {
		r := newRepair(t, 4)
		c.plant(r)
		if got := r.judge(t).Violations; !slices.ContainsFunc(got, func(v check.Violation) bool { return v.Rule == c.want && v.Round == 2 }) {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}

func TestARepairMayPassTheDeadlineButNotTheHardEnd(t *testing.T) {
	const deadlineS, hardEndS = 20, 35
	for afterS, isLate := range map[float64]bool{deadlineS + 3: false, hardEndS: true} {
		if got := newRepair(t, afterS).judge(t).Violations; (len(got) > 0) != isLate {
			t.Errorf("after %v s, got %v", afterS, got)
		}
	}
}

func TestARoundThatIsCalledOffNeedsARepairAndHasItsHardEndToo(t *testing.T) {
	for name, c := range map[string]struct {
		ranS, replyS float64
		lost         int
		isLate       bool
	}{
		"in time":              {12, 0, 2, false},
		"with nothing lost":    {12, 0, 0, true},
		"with a deadline left": {2, 0, 2, true},
		"after its hard end":   {36, 0, 2, true},
		"before a late round":  {12, 36, 2, true},
	} {
		r := newRepair(t, 50)
		r.replyAfter(2, 50+replyS+c.replyS)
		receipt := r.event(history.Reply, "uni-0", 2).Receipt
		receipt.CalledOffS, receipt.Repairs = []float64{c.ranS}, []trainer.Repair{{Name: "uni-2", Microbatches: c.lost}}
		if got := r.judge(t).Violations; (len(got) > 0) != c.isLate {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAContributorThatIsLeftOutMustBeTold(t *testing.T) {
	for _, isTold := range []bool{false, true} {
		r := newRepair(t, 4)
		r.remove(history.FaultFired, "", 0)
		if isTold {
			r.add(history.Event{
				Kind: history.Reply, AtS: startS(2) + 5, Name: "uni-2", ID: idOf("uni-2"), Step: 2, Op: trainer.OpResult, Code: trainer.CodeSuspended,
			})
		}
		if got := r.judge(t).Violations; slices.ContainsFunc(got, func(v check.Violation) bool { return v.Rule == check.NotTold }) == isTold {
			t.Errorf("told: %v, got %v", isTold, got)
		}
	}
}
