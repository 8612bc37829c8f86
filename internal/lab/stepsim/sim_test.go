package stepsim

import (
	"flag"
	"reflect"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

var seeds = flag.Int("seeds", 300, "how many storms to run")

func TestStorms(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); *seek != "" && seed <= uint64(*seeds); seed++ {
		if _, err := Run(Storm(seed), nil); err != nil && !passesOver(err) {
			t.Fatalf("seed %d fails %v", seed, err)
		}
	}
	tally, err := Sweep(t.Context(), 1, *seeds, Storm)
	testkit.Check(t, err)
	t.Log(tally)
	for _, count := range []int{tally.Commits, tally.Shortened, tally.Fences, tally.Yields, tally.LateWrites, tally.LaterContributions, tally.Aborts[step.NoWorker], tally.Aborts[step.RefusedTwice]} {
		if count == 0 {
			t.Fatal("something that the storms are meant to bring about has never happened")
		}
	}
}

func TestARunReplaysFromItsSeed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		first, second := testkit.Must(Run(Storm(seed), nil)), testkit.Must(Run(Storm(seed), nil))
		if first.LeaderTime = second.LeaderTime; !reflect.DeepEqual(first, second) {
			t.Fatalf("seed %d gives\n%v\nand then\n%v", seed, first, second)
		}
	}
}

func realJob(t *testing.T) Setup {
	s, err := FromScenario(testkit.Must(scenario.Load("../../../scenarios/real-job-160.yaml")), 40, 1)
	testkit.Check(t, err)
	s.Steps, s.Deaths = 20, 0
	return s
}

func TestACalmStepTakesOneEntryAndOnePassForEachCell(t *testing.T) {
	t.Parallel()
	tally := testkit.Must(Run(realJob(t), nil))
	if tally.Entries != tally.Steps || tally.LaterContributions != 0 || tally.Passes > tally.Cells+1e-3 {
		t.Fatal(tally)
	}
}

func TestAFullLinkIsNotTakenForAStalledWorker(t *testing.T) {
	t.Parallel()
	s := realJob(t)
	s.Depth, s.WindowS, s.Steps = 3, 12, 40
	if tally := testkit.Must(Run(s, nil)); tally.Fences > 0 || tally.Seconds/float64(tally.Steps) > 1.15*s.FloorS() {
		t.Fatal(tally)
	}
}

func TestKeptParcelsSpareTheOtherStages(t *testing.T) {
	t.Parallel()
	s := realJob(t)
	s.Deaths = 0.05
	local := testkit.Must(Run(s, nil))
	for i := range s.Machines {
		s.Machines[i].HasMasks, s.Machines[i].KeptBytes = true, 0
	}
	whole := testkit.Must(Run(s, nil))
	if local.Fences == 0 || local.Commits != s.Steps || whole.Commits != s.Steps || 4*(local.Passes-local.Cells) > whole.Passes-whole.Cells {
		t.Fatalf("with kept parcels:\n%v\nwith whole trips:\n%v", local, whole)
	}
}
