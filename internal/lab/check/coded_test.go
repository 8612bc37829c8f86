package check_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/reference"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// recode makes a record's rounds again in its codec, on whole vectors. A peer's feedback is lost where forgets says so.
func (r *record) recode(forgets func(name string, step uint64) bool) {
	codec, feedback := r.Work.Codec, map[string][]byte{}
	for step := range uint64(r.Work.Rounds) {
		receipt := r.event(history.Reply, "uni-0", step+1).Receipt
		groups := make([][]reference.Term, 2)
		for i := range receipt.Members {
			m := &receipt.Members[i]
			if forgets(m.Name, receipt.Step) {
				delete(feedback, m.Name)
			}
			if term := (reference.Term{Weight: m.Weight}); m.Weight > 0 {
				term.Coded, feedback[m.Name] = codec.Contribute(inputOf(m.Name, receipt), feedback[m.Name])
				m.HandIn, groups[m.Group] = digest(term.Coded)[:16], append(groups[m.Group], term)
			}
			r.event(history.Reply, m.Name, receipt.Step).HandIn = m.HandIn
		}
		result := codec.Average(groups, receipt.Step, 0)
		r.settle(receipt, codec.Plain(result, int(receipt.Values)))
		receipt.Codec, receipt.Digest = string(codec), digest(result)
	}
}

func TestFeedbackIsDueExceptAfterARestart(t *testing.T) {
	for _, codec := range reference.Codecs[1:] {
		for _, forgotten := range []bool{false, true} {
			for _, restarted := range []bool{false, true} {
				r := newRecord(t, map[uint64][]string{2: {"home-2"}}, func(s *scenario.Scenario) { s.Work.Codec, s.Work.VectorMB = codec, 0.15 })
				if restarted {
					r.add(history.Event{Kind: history.Started, AtS: startS(3) - 1, Name: "home-2"})
				}
				r.recode(func(name string, step uint64) bool { return forgotten && name == "home-2" && step == 3 })
				violations := r.judge(t).Violations
				caught := slices.ContainsFunc(violations, func(v check.Violation) bool { return v.Rule == check.FalseMember && v.Round == 3 })
				if wrong := forgotten != restarted; caught != wrong || (!wrong && len(violations) > 0) {
					t.Errorf("%s, forgotten %v, restarted %v: got %v", codec, forgotten, restarted, violations)
				}
			}
		}
	}
}
