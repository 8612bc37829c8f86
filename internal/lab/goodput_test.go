package lab_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestFaultsMeetWorkersAtTheirWorstMomentsAndAJoinerPaysForItsState(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	printed, err := labRun(t, "worst-moments-12.yaml", out).CombinedOutput()
	mustHavePassed(t, printed, err)
	report := mustOnlyHaveAborted(t, out, printed, err)
	events := testkit.Must(history.Read(filepath.Join(out, history.FileName)))
	find := func(kind history.Kind, name string, fromS float64) int {
		return slices.IndexFunc(events, func(e history.Event) bool { return e.Kind == kind && e.Name == name && e.AtS >= fromS })
	}

	fired := map[scenario.Action]history.Event{}
	for _, e := range events {
		if e.Kind == history.FaultFired {
			fired[e.Fault.Do] = e
		}
	}
	if len(fired) != 4 {
		t.Fatalf("not all four faults fired:\n%s", printed)
	}
	for do, f := range fired {
		before := events[:slices.IndexFunc(events, func(e history.Event) bool { return e.FaultID == f.FaultID })]
		hasWorked := func(e history.Event) bool {
			return e.Kind == history.Worked && e.Name == f.Hit[0] && len(e.Passes.Backward) > 0
		}
		isMoment := func(e history.Event) bool {
			return e.Step == uint64(f.Fault.Round) && (e.Kind == history.HandIn && e.Name == f.Hit[0] || e.Kind == history.RoundEnded)
		}
		if !slices.ContainsFunc(before, hasWorked) || f.Fault.At == scenario.AtUpload && !slices.ContainsFunc(before, isMoment) {
			t.Errorf("the %s came before %s had worked, or uploaded", do, f.Hit[0])
		}
	}

	yield := fired[scenario.Yield]
	joinedS := events[find(history.Started, "late-0", 0)].AtS
	loaded := find(history.Loaded, "late-0", 0)
	for what, ok := range map[string]bool{
		"a leaver exits":          find(history.Exited, fired[scenario.Leave].Hit[0], fired[scenario.Leave].AtS) >= 0,
		"one that yields returns": find(history.Started, yield.Hit[0], yield.AtS) >= 0,
		"a joiner pays":           loaded < 0 || events[loaded].AtS-joinedS > 8, // 20 MB at 20 Mbit/s, unless it rests
		"scores":                  report.MeanStepS > 0 && report.LongestGapS > 0 && report.Redone < 1 && report.SlowShare < 1,
	} {
		if !ok {
			t.Errorf("wrong: %s\n%s", what, printed)
		}
	}
}
