package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/check"
)

const runsName = "runs.jsonl"

// A run is what is kept of one report: a line in a file.
type run struct {
	Benchmark  string        `json:"benchmark"`
	Build      string        `json:"build"`
	Commit     string        `json:"commit,omitempty"`
	Cores      int           `json:"cores"`
	CPUPercent int           `json:"cpu_percent"`
	FromRound3 check.Spreads `json:"from_round_3"`
	// These are by round, and of its worst stage.
	WaitsS []check.Figure `json:"waits_s"`
	Ratios []check.Figure `json:"ratios"`
	// Flaws are the reasons why the run does not count.
	Flaws []string `json:"flaws,omitempty"`
}

func summarise(report *check.Report) run {
	r := run{FromRound3: report.Summary.FromRound3}
	for _, machine := range report.Summary.Machines {
		r.Cores, r.CPUPercent = machine.Cores, int(machine.MeanCPUPercent)
	}
	for _, round := range check.WorstStages(report.Rounds) {
		r.WaitsS, r.Ratios = append(r.WaitsS, round.WaitS), append(r.Ratios, round.Ratio)
	}
	flaw := func(is bool, what string) {
		if is {
			r.Flaws = append(r.Flaws, what)
		}
	}
	flaw(len(report.Violations) > 0, "a promise was broken")
	flaw(len(report.Rounds) == 0 || slices.ContainsFunc(report.Rounds, func(round check.Round) bool { return !round.Committed }), "a round did not commit")
	flaw(slices.ContainsFunc(report.Rounds, func(round check.Round) bool { return len(round.Omitted) > 0 }), "a peer was omitted")
	flaw(report.Overloaded, "the emulator was overloaded")
	return r
}

func readRuns(paths ...string) (runs []run, err error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for lines := json.NewDecoder(bytes.NewReader(text)); lines.More(); {
			var r run
			if err := lines.Decode(&r); err != nil {
				return nil, fmt.Errorf("%s is not a file that `benchmarks run` wrote: %w", path, err)
			}
			runs = append(runs, r)
		}
	}
	return runs, nil
}

// merge keeps the old runs of only those benchmarks that have no new ones.
func merge(old, fresh []run) []run {
	old = slices.DeleteFunc(old, func(r run) bool { return len(runsOf(fresh, r.Benchmark)) > 0 })
	return append(old, fresh...)
}

// runsOf picks a benchmark's runs, the baseline's first.
func runsOf(all []run, benchmark string) (runs []run) {
	for _, build := range builds {
		for _, r := range all {
			if r.Benchmark == benchmark && r.Build == build {
				runs = append(runs, r)
			}
		}
	}
	return runs
}

func (r run) worstOverMedian() check.Figure {
	return r.FromRound3.WaitS.Worst / r.FromRound3.WaitS.Median
}

func (r run) firstRatio() check.Figure {
	if len(r.Ratios) == 0 {
		return check.Figure(math.Inf(1))
	}
	return r.Ratios[0]
}
