// Package check judges a run from outside: it holds the trainers' record against the four promises,
// and scores each round against its floor. Its verdicts share no code with the system that it judges;
// only a step's predicted time comes from the planner.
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
//
// Recomputing a large round takes long, so machines may share a run: given a step, it judges only that step's rounds.
func Folder(dir string, only uint64) (*Report, error) {
	s, err := scenario.Load(filepath.Join(dir, scenario.FileName))
	if err != nil {
		return nil, fmt.Errorf("is %s the --out folder of a `lab run`? %w", dir, err)
	}
	events, err := history.Read(filepath.Join(dir, history.FileName))
	if err != nil {
		return nil, err
	}
	report, err := Judge(s, events, only)
	if err != nil {
		return nil, err
	}
	text, err := json.MarshalIndent(report, "", " ")
	if err != nil {
		return nil, err
	}
	name := ReportName
	if only > 0 {
		name = fmt.Sprintf("report-%d.json", only)
	}
	return report, os.WriteFile(filepath.Join(dir, name), append(text, '\n'), 0o644)
}

// Judge checks and scores a run, or only one of its steps. The events must be in order of time.
func Judge(s *scenario.Scenario, events []history.Event, only uint64) (*Report, error) {
	if only > uint64(s.Work.Rounds) || only > 0 && s.Work.StateMB > 0 {
		return nil, fmt.Errorf("round %d cannot be judged alone: it must be one of the run's, and a state follows from all rounds before", only)
	}
	r, err := newRun(s, events)
	if err != nil {
		return nil, err
	}
	inParallel(len(r.rounds), roundsAtOnce, func(i int) {
		r.rounds[i].findCounted()
		r.rounds[i].findStart()
		r.rounds[i].findLastRound()
	})
	r.checkPlans()
	r.checkProcesses()
	r.checkEjections()
	r.findEligible()
	inParallel(len(r.rounds), roundsAtOnce, func(i int) {
		if only == 0 || r.rounds[i].step == only {
			r.rounds[i].check()
		}
	})
	r.checkStates(events)
	return r.report(only)
}

// Each round is spread over all cores by itself. A few at once fill the gaps between its phases.
const roundsAtOnce = 4

func (r *round) check() {
	r.checkOneOutcome()
	r.checkAllOrNone()
	r.checkReplies()
	r.checkDeadline()
	r.checkMicrobatchesEnd()
	if r.committed() {
		r.checkPlacement()
		r.checkSlices()
		r.checkAverage()
		r.checkQuorum()
		r.checkMicrobatches()
		r.checkDelivery()
	}
}

// checkProcesses finds crashes. A crash never excuses a peer either: only the scenario does.
func (r *run) checkProcesses() {
	for _, exit := range r.exits {
		explained := slices.ContainsFunc(r.faultsOn[exit.Name], func(f *fault) bool {
			return f.Stops() && f.fromS <= exit.AtS+recordingS && exit.AtS <= f.toS+recordingS
		})
		if !explained {
			r.violate(Crash, "%s ended by itself (%s); see its log", exit.Name, cmp.Or(exit.Message, "no error"))
		}
	}
}

// recordingS is how far apart the lab may record two things that happen together.
const recordingS = 1
