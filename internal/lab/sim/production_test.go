package sim

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestProductionSeeds(t *testing.T) {
	t.Parallel()
	s := runSeeds(t, States.InProduction(), *seeds/4)
	if s.Adopted > 0 || min(s.Endings, s.Bases[pb.Checkpoint_BASIS_ARCHIVE], s.Bases[pb.Checkpoint_BASIS_SINGLE]) == 0 {
		t.Errorf("the stories are too tame, or a wrong state was settled: %+v", s.TrainingTally)
	}
}

// Those of every seventh seed send none.
func TestProductionSeedsWithoutSketches(t *testing.T) {
	t.Parallel()
	for i := range uint64(*seeds / 15) {
		if r := Run(7*(17+i), nil, States.InProduction()); r.Violation != nil {
			t.Fatalf("seed %d fails %v", r.Seed, r.Violation)
		}
	}
}

func TestProductionSeedsWithoutStates(t *testing.T) {
	t.Parallel()
	runSeeds(t, Averaging.InProduction(), *seeds/4)
}

func TestAThirdOfTheSeedsDrawProduction(t *testing.T) {
	t.Parallel()
	drawn := map[Story]int{}
	for seed := range uint64(3000) {
		drawn[States.OnDrawnTerms().drawTerms(seed)]++
	}
	if n := drawn[States.InProduction()]; n < 900 || n > 1100 || n+drawn[States] != 3000 {
		t.Errorf("the stories are %v", drawn)
	}
}

var plantedProductionBugs = []plantedBug{
	{"a production step commits to one disk", []edit{
		{"../coordinator/warrant/copies.go", "const LeastDisks = 2", "const LeastDisks = 1"},
	}},
	{"a production step commits on one computer's weights", []edit{
		{"../coordinator/conductor/seconds.go", "slices.ContainsFunc(origins, own.isApartFrom)", "isKnown"},
	}},
}

// With sketches no step rests on one machine's state, so few checkpoints do.
var plantedBugsWithoutSketches = []plantedBug{
	{"a production run exports one machine's state", []edit{
		{"../checkpoint/checkpoint.go", "len(by) < 2", "len(by) < 1"},
	}},
	{"a production run settles one machine's state", []edit{
		{"../checkpoint/registrar/record.go", "!l.view.IsProduction && l.hasLongBeenAlone(record)", "l.hasLongBeenAlone(record)"},
	}},
}

func TestPlantedProductionBugs(t *testing.T) {
	t.Parallel()
	plantAll(t, plantedProductionBugs, States.InProduction(), "^TestProductionSeeds$", onTwoMachines)
	plantAll(t, plantedBugsWithoutSketches, States.InProduction(), "^TestProductionSeedsWithoutSketches$", onTwoMachines)
}
