// Package bench runs the one-machine benchmarks with two builds in turn, and draws the page that compares them.
package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/lab/check"
)

// The builds that are compared.
const (
	Baseline = "baseline"
	Now      = "now"
)

var builds = []string{Baseline, Now}

// A benchmark is a scenario, and the bars that it should meet. A bar of 0 is none.
type benchmark struct {
	name, scenario, about string
	flags                 []string

	medianRatio, p99Ratio, worstOverMedian, firstRatio float64
}

var lossy = []string{"--loss-percent", "0.1"}

var benchmarks = []benchmark{
	{
		name: "volunteers-16", scenario: "volunteers-16", about: "16 peers from 10 Mbit/s to 1 Gbit/s. The slowest uplink sets the floor.",
		medianRatio: 1.10, worstOverMedian: 1.15, firstRatio: 2,
	},
	{
		name: "mixed-64", scenario: "mixed-64", about: "64 peers from 80 Mbit/s up. Nearly every link must be full all round.",
		medianRatio: 1.25, worstOverMedian: 1.15, firstRatio: 2,
	},
	{
		name: "fast-16", scenario: "fast-16", about: "16 peers from 200 Mbit/s up. Rounds are so short that round trips and the commit show.",
		medianRatio: 1.35, worstOverMedian: 1.15, firstRatio: 2,
	},
	{name: "volunteers-16-loss", scenario: "volunteers-16", flags: lossy, about: "The first, with 0.1% loss on every path.", medianRatio: 1.5},
	{name: "mixed-64-loss", scenario: "mixed-64", flags: lossy, about: "The second, with 0.1% loss on every path.", medianRatio: 1.5},
	{
		name: "campus-48", scenario: "campus-48", medianRatio: 0.3,
		about: "Two campuses, each behind one port that the system must find. Summing inside them first beats the flat floor.",
	},
	{
		name: "commonweal-640-small", scenario: "commonweal-640-small", medianRatio: 1.3, p99Ratio: 2,
		about: "The main job with an eighth of the vector: 640 peers in 8 stages, with churn and faults. The plot shows each round's worst stage.",
	},
}

// A Series is some benchmarks to run.
type Series struct {
	Scenarios string
	Only      []string
	Runs      int
	// Binaries are by build. A build without one is left out.
	Binaries map[string]string
	Commit   string
	Out      string
	Progress io.Writer
}

// Measure runs the builds in turn, so that a machine's moods hit both alike. Each run is saved as it ends.
func (s Series) Measure(ctx context.Context) error {
	chosen, err := choose(s.Only)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(s.Out, 0o750); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(s.Out, runsName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, b := range chosen {
		for turn := range s.Runs * len(builds) {
			build := builds[turn%len(builds)]
			if s.Binaries[build] == "" {
				continue
			}
			r, err := s.measure(ctx, b, build, filepath.Join(s.Out, fmt.Sprintf("%s-%s-%d", b.name, build, 1+turn/len(builds))))
			if err == nil {
				err = json.NewEncoder(io.MultiWriter(file, s.Progress)).Encode(r)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func choose(only []string) ([]benchmark, error) {
	var chosen []benchmark
	var names []string
	for _, b := range benchmarks {
		if names = append(names, b.name); len(only) == 0 || slices.Contains(only, b.name) {
			chosen = append(chosen, b)
		}
	}
	if len(chosen) < len(only) {
		return nil, fmt.Errorf("--only names an unknown benchmark: choose from %s", strings.Join(names, ", "))
	}
	return chosen, nil
}

// measure makes one run. One that broke a promise is a result like any other; only one without a report is an error.
func (s Series) measure(ctx context.Context, b benchmark, build, dir string) (run, error) {
	if err := os.RemoveAll(dir); err != nil {
		return run{}, err
	}
	arguments := append([]string{"lab", "run", filepath.Join(s.Scenarios, b.scenario+".yaml"), "--out", dir}, b.flags...)
	lab := exec.CommandContext(ctx, s.Binaries[build], arguments...) //nolint:gosec // the binary that the user named
	lab.Stdout, lab.Stderr = s.Progress, s.Progress
	fmt.Fprintf(s.Progress, "\n== %s, %s\n", b.name, build)
	failed := lab.Run()

	var report check.Report
	text, err := os.ReadFile(filepath.Join(dir, check.ReportName))
	if err == nil {
		err = json.Unmarshal(text, &report)
	}
	if err != nil {
		return run{}, fmt.Errorf("%s left no report; see what it printed above: %w", lab, errors.Join(failed, err))
	}
	r := summarise(&report)
	if r.Benchmark, r.Build = b.name, build; build == Now {
		r.Commit = s.Commit
	}
	return r, nil
}
