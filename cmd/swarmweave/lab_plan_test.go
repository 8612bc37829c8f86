package main

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/planning"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func plan(t *testing.T, flags string) (string, error) {
	return swarmweave(t, t.TempDir(), strings.Fields("plan --model 1.3B --noise 0.05 --codec compact "+flags)...)
}

func TestPlanComparesOnlyWhatTheGPUsCanHold(t *testing.T) {
	t.Parallel()
	const links = "--links 6x100:10GB:nat,2x100:24GB "
	var all planning.Comparison
	testkit.Check(t, json.Unmarshal([]byte(testkit.Must(plan(t, links+"--compare --json"))), &all))
	dense := map[int]planning.Design{}
	for _, d := range all.Designs {
		// The weights, a gradient and AdamW's state alone take 21 GB, and there are eight GPUs.
		if fits := d.Stages > 1 && d.Stages <= 8 && (d.Stages == 2 || d.MemoryGB <= 10); fits != (d.StepS > 0) || d.MemoryGB < 21/float64(d.Stages) {
			t.Errorf("got %+v", d)
		} else if !fits {
			continue
		}
		if d.Shorter == 1 {
			dense[d.Stages] = d
		} else if d.TokensPerS < dense[d.Stages].TokensPerS {
			t.Errorf("%+v is slower than %+v", d, dense[d.Stages])
		}
		if working := d.Kinds[0].Working; d.Stages == 2 && working != 2 {
			t.Errorf("%d work in two stages, though only two GPUs can hold one", working)
		}
	}

	var one planning.Report
	testkit.Check(t, json.Unmarshal([]byte(testkit.Must(plan(t, links+"--stages 8 --json"))), &one))
	if len(all.Designs) != 15 || math.Abs(one.Prediction.StepS/dense[8].StepS-1) > 0.01 {
		t.Errorf("of %d designs, eight stages take %g s, and alone %g s", len(all.Designs), dense[8].StepS, one.Prediction.StepS)
	}
	if text := testkit.Must(plan(t, links+"--compare --stages 2")); !strings.Contains(text, "2 of 8") || !strings.Contains(text, "cannot tell") {
		t.Errorf("got:\n%s", text)
	}
}

func TestPlanCountsShortVectorsAndANarrowBoundary(t *testing.T) {
	t.Parallel()
	predicted := func(flags string) (busyS, averagingS float64) {
		var r planning.Report
		testkit.Check(t, json.Unmarshal([]byte(testkit.Must(plan(t, "--links 6x10 --stages 2 --json "+flags))), &r))
		return r.Prediction.BusyS, r.Prediction.Stages[0].AveragingS
	}
	busyS, averagingS := predicted("")
	if thinBusyS, thinAveragingS := predicted("--shorter 8 --boundary 500"); thinBusyS > busyS/3 || thinAveragingS > averagingS/6 {
		t.Errorf("microbatches take %g s for %g, and averaging %g s for %g", thinBusyS, busyS, thinAveragingS, averagingS)
	}
}

func TestPlanRefusesWhatCannotBeTrained(t *testing.T) {
	t.Parallel()
	for flags, want := range map[string]string{
		"--links 4x100:8GB --stages 2":          "too few GPUs",
		"--links 4x100:nat:8GB":                 "in that order",
		"--links 4x100 --shorter 0":             "give 1 for whole vectors",
		"--links 4x100 --compare --shorter 1e9": "give 1 for whole vectors",
		"--links 4x100 --boundary 1M":           "at most the model's width",
	} {
		if printed, err := plan(t, flags); err == nil || !strings.Contains(printed+err.Error(), want) {
			t.Errorf("%s gives %v:\n%s", flags, err, printed)
		}
	}
}
