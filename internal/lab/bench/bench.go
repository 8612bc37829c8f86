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

	"github.com/commonweal/swarmweave/internal/lab/check"
)

// The builds that are compared.
const (
	Baseline = "baseline"
	Now      = "now"
)

var builds = []string{Baseline, Now}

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
	r.Benchmark, r.Build = b.name, build
	if build == Now {
		r.Commit = s.Commit
	}
	return r, nil
}
