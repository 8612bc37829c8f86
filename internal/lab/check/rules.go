package check

import (
	"fmt"
	"slices"
)

// A Rule is one thing that the system must never do.
type Rule string

// The rules. All but the last five spell out the four promises.
const (
	TwoOutcomes   Rule = "two-outcomes"   // one stage and step has different receipts
	SplitStep     Rule = "split-step"     // a stage of a pipeline commits a step that another does not, or with other microbatches, or under half, or too many
	WrongResult   Rule = "wrong-result"   // bytes or a digest that the receipt and inputs do not give
	MissingResult Rule = "missing-result" // an eligible member never got the average
	CountedTwice  Rule = "counted-twice"
	FalseMember   Rule = "false-member"  // a hand-in or weight that no trainer sent, or a poisoned one
	WrongReply    Rule = "wrong-reply"   // a reply that its receipt contradicts
	WrongState    Rule = "wrong-state"   // a gradient computed on, or a load of, other weights than the stage's
	WrongRefusal  Rule = "wrong-refusal" // a sound replica is called diverged

	BadCover Rule = "bad-cover" // a gap or an overlap among the slices
	BadOwner Rule = "bad-owner" // a zero-throughput or unreachable peer owns a slice

	MissedDeadline Rule = "missed-deadline"
	MissedHardEnd  Rule = "missed-hard-end" // a round was open for more than 1.5 deadlines + 5 s
	NotTold        Rule = "not-told"        // a peer was left out in silence

	MixedPlans      Rule = "mixed-plans"
	WrongMicrobatch Rule = "wrong-microbatch" // a trainer was given what its neighbours did not make

	TooLittleWeight Rule = "too-little-weight" // a commit without most of the stage, which was only slow
	LostReceipt     Rule = "lost-receipt"      // a coordinator lacks an outcome that was announced
	WrongEjection   Rule = "wrong-ejection"    // a peer is put out that has not misbehaved
	WrongCut        Rule = "wrong-cut"         // such a peer counts for less than its weight
	NotKeptOut      Rule = "not-kept-out"      // one that was put out takes part again
	Crash           Rule = "crash"             // a process ended, and no fault explains it
)

// A Violation is one broken rule. Round is 0 if it concerns the whole run.
type Violation struct {
	Rule  Rule   `json:"rule"`
	Round uint64 `json:"round"`
	Stage int    `json:"stage"`
	What  string `json:"what"`
}

func (v Violation) String() string {
	if v.Round == 0 {
		return fmt.Sprintf("%s: %s", v.Rule, v.What)
	}
	return fmt.Sprintf("round %d, stage %d: %s: %s", v.Round, v.Stage, v.Rule, v.What)
}

func (r *run) violate(rule Rule, format string, args ...any) {
	r.violations = append(r.violations, Violation{Rule: rule, What: fmt.Sprintf(format, args...)})
}

func (r *round) violate(rule Rule, format string, args ...any) {
	v := Violation{Rule: rule, Round: r.step, Stage: r.stage, What: fmt.Sprintf(format, args...)}
	if !slices.Contains(r.violations, v) {
		r.violations = append(r.violations, v)
	}
}
