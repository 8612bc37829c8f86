// Package check judges a run from outside: it holds the trainers' record against the four promises,
// and scores each round against its floor. It shares no code with the system that it judges.
package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// ReportName is the report in a run's folder.
const ReportName = "report.json"

// Folder judges the scenario and the history in a run's folder, and writes the report beside them.
// An error means that it could not judge; the verdict is the report's Err.
func Folder(dir string) (*Report, error) {
	s, err := scenario.Load(filepath.Join(dir, scenario.FileName))
	if err != nil {
		return nil, fmt.Errorf("is %s the --out folder of a `lab run`? %w", dir, err)
	}
	events, err := history.Read(filepath.Join(dir, history.FileName))
	if err != nil {
		return nil, err
	}
	report, err := Judge(s, events)
	if err != nil {
		return nil, err
	}
	text, err := json.MarshalIndent(report, "", " ")
	if err != nil {
		return nil, err
	}
	return report, os.WriteFile(filepath.Join(dir, ReportName), append(text, '\n'), 0o644)
}

// Judge checks and scores a run. The events must be in order of time.
func Judge(s *scenario.Scenario, events []history.Event) (*Report, error) {
	r, err := newRun(s, events)
	if err != nil {
		return nil, err
	}
	r.checkPlans()
	r.checkProcesses()
	r.findEligible()
	inParallel(len(r.rounds), r.roundsAtOnce(), func(i int) { r.rounds[i].check() })
	r.checkStates(events)
	return r.report()
}

// Each round is spread over all cores by itself. A few at once fill the gaps between its phases.
func (r *run) roundsAtOnce() int {
	if r.isCoded() {
		return 1
	}
	return 4
}

func (r *round) check() {
	r.checkOneOutcome()
	r.checkReplies()
	r.checkDeadline()
	if r.committed() {
		r.checkPlacement()
		r.checkSlices()
		r.checkAverage()
		r.checkMicrobatches()
		r.checkDelivery()
	}
}

// A Rule is one thing that the system must never do.
type Rule string

// The rules. All but the last two spell out the four promises.
const (
	TwoOutcomes   Rule = "two-outcomes"   // one stage and step has different receipts
	WrongResult   Rule = "wrong-result"   // bytes or a digest that the receipt and inputs do not give
	MissingResult Rule = "missing-result" // an eligible member never got the average
	CountedTwice  Rule = "counted-twice"
	FalseMember   Rule = "false-member" // a hand-in or weight that no trainer sent, or a poisoned one
	WrongReply    Rule = "wrong-reply"  // a reply that its receipt contradicts
	WrongState    Rule = "wrong-state"  // a gradient computed on, or a load of, other weights than the stage's

	BadCover Rule = "bad-cover" // a gap or an overlap among the slices
	BadOwner Rule = "bad-owner" // a zero-throughput or unreachable peer owns a slice

	MissedDeadline Rule = "missed-deadline"
	NotTold        Rule = "not-told" // a peer was left out in silence

	MixedPlans      Rule = "mixed-plans"
	WrongMicrobatch Rule = "wrong-microbatch" // a trainer was given what its neighbours did not make

	LostReceipt Rule = "lost-receipt" // a coordinator lacks an outcome that was announced
	Crash       Rule = "crash"        // a process ended, and no fault explains it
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

// checkProcesses finds crashes. A crash never excuses a peer either: only the scenario does.
func (r *run) checkProcesses() {
	for _, exit := range r.exits {
		explained := slices.ContainsFunc(r.faultsOn[exit.Name], func(f *fault) bool {
			return f.stops() && f.fromS <= exit.AtS+recordingS && exit.AtS <= f.toS+recordingS
		})
		if !explained {
			r.violate(Crash, "%s ended by itself (%s); see its log", exit.Name, cmp.Or(exit.Message, "no error"))
		}
	}
}

// recordingS is how far apart the lab may record two things that happen together.
const recordingS = 1
