package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wan"
)

const demoIntroduction = `Twelve volunteers on three continents, with uplinks from 20 to 400 Mbit/s, average 8 MB gradients.
Each is a real process. The floor is the least time in which their links could move the bytes.
`

const loopbackWarning = `
Without network namespaces, this runs on loopback under each peer's own bandwidth limit. Delay is not shaped.
`

// Demo runs a small swarm with equal slices and with weighted ones, and compares them.
// It moves to loopback by itself if the network cannot be emulated.
func Demo(ctx context.Context, out string, loopback bool, progress io.Writer) error {
	fmt.Fprint(progress, demoIntroduction)
	window, err := OpenWindow(progress)
	if err != nil {
		return err
	}
	defer window.Close()
	err = wan.ErrUnavailable
	if !loopback {
		err = compareSlices(ctx, Run{Out: out, Progress: progress, Window: window})
	}
	if errors.Is(err, wan.ErrUnavailable) {
		fmt.Fprint(progress, loopbackWarning)
		err = compareSlices(ctx, Run{Out: out, Progress: progress, Window: window, Loopback: true})
	}
	return err
}

func compareSlices(ctx context.Context, base Run) error {
	var medians []check.Spreads
	for _, slices := range []string{"equal", "weighted"} {
		run := base
		run.Scenario, run.Out = demoScenario(base.Loopback), filepath.Join(base.Out, slices)
		run.Handicaps = []string{"--slices", slices}
		run.Scenario.Name += "-" + slices
		fmt.Fprintf(run.Progress, "\n=== With %s slices ===\n\n", slices)
		report, err := run.Judge(ctx)
		if err != nil {
			return err
		}
		medians = append(medians, report.Summary.All)
	}
	equal, weighted := medians[0], medians[1]
	fmt.Fprintf(base.Progress, "\nThe median round took %s s with equal slices (%s x the floor), and %s s with weighted ones (%s x).\n",
		equal.WaitS.Median, equal.Ratio.Median, weighted.WaitS.Median, weighted.Ratio.Median)
	return nil
}

func demoScenario(loopback bool) *scenario.Scenario {
	s := &scenario.Scenario{
		Name: "demo", Seed: 1, Network: scenario.ThreeContinents(), CoordinatorSites: []string{"virginia"},
		Entries: []scenario.Entry{
			scenario.NewEntry("cable", 3, "tokyo", 20, 200),
			scenario.NewEntry("flat", 3, "frankfurt", 50, 100),
			scenario.NewEntry("metro", 3, "tokyo", 100, 100),
			scenario.NewEntry("campus", 3, "virginia", 400, 400),
		},
		Work: scenario.NewWork(8, 2, 60),
	}
	if loopback { // so that the floor has no delay either
		for _, row := range s.Network.RTTMs {
			clear(row)
		}
	}
	return s
}
