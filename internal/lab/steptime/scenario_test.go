package steptime

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

var (
	file      = flag.String("scenario", "", "the `file` to time")
	seeds     = flag.Int("seeds", 1, "how many runs")
	steps     = flag.Int("steps", 0, "in place of the scenario's")
	depth     = flag.Int("depth", 0, "how many steps may be open, in place of the scenario's")
	churn     = flag.Float64("churn", -1, "per cent a minute, in place of the scenario's")
	noFaults  = flag.Bool("no-faults", false, "leave the scenario's list of faults out")
	leastUp   = flag.Float64("least-up", 0, "slower uplinks rest, in Mbit/s")
	misjudged = flag.Float64("misjudged", 0.05, "the share by which a trainer's speed may be misjudged")
	dips      = flag.Float64("dips", 0, "per cent of the uplinks that fall in a minute, unannounced")
	rough     = flag.Float64("rough", 0, "the most of a line that parcels may lack for some seconds, as a share")
	traces    = flag.Bool("events", false, "print the faults, repairs and steps")
)

func TestScenario(t *testing.T) {
	if *file == "" {
		t.Skip("it only measures: name a -scenario")
	}
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(*file)
			if err != nil {
				t.Fatal(err)
			}
			s.Seed += seed
			s.SetRounds(cmp.Or(*steps, s.Work.Rounds))
			if *churn >= 0 {
				s.Churn.PercentPerMinute = *churn
			}
			if *noFaults {
				s.Faults = nil
			}
			t.Log(run(t, Setup{Scenario: s, Depth: cmp.Or(*depth, depthOf(s)), LeastUpMbit: *leastUp, Misjudged: *misjudged, DipsPercent: *dips, Roughness: *rough}))
		})
	}
}

func depthOf(s *scenario.Scenario) int {
	if s.Work.Overlap {
		return 2
	}
	return 1
}

func run(t *testing.T, setup Setup) Result {
	t.Helper()
	var log io.Writer
	if *traces {
		log = os.Stdout
	}
	result, err := Run(setup, log)
	if err != nil {
		t.Fatal(err)
	}
	return result
}
