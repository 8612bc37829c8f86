package bench

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
)

// runFile saves a run of three rounds, over a floor of 40 s.
func runFile(t *testing.T, benchmark string, waitS check.Figure, overloaded bool) string {
	t.Helper()
	report := check.Report{Overloaded: overloaded}
	for round := range uint64(3) {
		report.Rounds = append(report.Rounds, check.Round{Round: round + 1, Committed: true, WaitS: waitS, Ratio: waitS / 40})
	}
	report.Summary.FromRound3 = check.Spreads{WaitS: check.Spread{Median: waitS, Worst: waitS}, Ratio: check.Spread{Median: waitS / 40}}
	r := summarise(&report)
	r.Benchmark, r.Build = benchmark, Now
	line, _ := json.Marshal(r)
	path := filepath.Join(t.TempDir(), runsName)
	if err := os.WriteFile(path, line, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestThePageShowsTheNewestRunsOfEachBenchmarkAndWhatTheyMiss(t *testing.T) {
	docs := t.TempDir()
	for _, files := range [][]string{
		{runFile(t, "volunteers-16", 99, false), runFile(t, "volunteers-16-loss", check.Figure(math.Inf(1)), false)},
		{runFile(t, "volunteers-16", 43, false), runFile(t, "volunteers-16", 44.16, false), runFile(t, "volunteers-16", 42, true)},
	} {
		if err := Redraw(docs, files); err != nil {
			t.Fatal(err)
		}
	}
	page, _ := os.ReadFile(filepath.Join(docs, "benchmarks.md"))
	for _, want := range []string{
		"| 43.00, 44.16, 42.00 |  | 1.075, 1.104, 1.050 | met in 1 of 3 runs |", "the emulator was overloaded", "met in 0 of 1 runs", "not run yet",
	} {
		if !strings.Contains(string(page), want) {
			t.Errorf("the page lacks %q:\n%s", want, page)
		}
	}
	if _, err := os.Stat(filepath.Join(docs, folder, "volunteers-16.svg")); err != nil {
		t.Error(err)
	}
}

func TestAnUnknownBenchmarkIsRefused(t *testing.T) {
	if _, err := choose([]string{"fast-16", "fast-17"}); err == nil || !strings.Contains(err.Error(), "mixed-64-loss") {
		t.Errorf("got %v, want the list of names", err)
	}
}
