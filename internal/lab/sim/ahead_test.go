package sim

import "testing"

func TestAheadSeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Training.LookingAhead(), *seeds/20); s.Ahead < s.Microbatches/4 || s.Aborts == 0 {
		t.Errorf("hardly any step was computed ahead, or none aborted: %+v", s)
	}
}

func TestAStageOfHungTrainersIsMendedInTimeWithOverlap(t *testing.T) {
	if v := Run(1000, nil, Hangs.LookingAhead()).Violation; v != nil {
		t.Error(v)
	}
}

var plantedAheadBugs = []plantedBug{
	{"work that was done ahead outlives the abort of the step before", []edit{
		{"../coordinator/conductor/passage.go", ` && s.last.Aborted == "" &&`, " &&"},
	}},
	{"a trainer works on the state from before an abort", []edit{
		{"../step/messages.go", "k.Base <= after && ", ""},
		{"../peer/core/tasks.go", "case c.At.Step < base:", "case c.At.Step+1 < base:"},
	}},
}

func TestPlantedAheadBugs(t *testing.T) {
	plantAll(t, plantedAheadBugs, Training.LookingAhead(), "^TestAheadSeeds$")
}

func TestDeepSeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Churn.GoingDeep(), *seeds/20); s.Deep < s.Ahead/4 || s.Takeovers == 0 {
		t.Errorf("hardly any step was computed three ahead, or no leader was replaced: %+v", s)
	}
}

var plantedDeepBugs = []plantedBug{
	{"a third step takes a state from before an abort", []edit{
		{"../coordinator/conductor/passage.go", "earliest = s.last.Key.Base", "earliest -= min(1, earliest)"},
	}},
}

func TestDeepStormSeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Training.LookingAhead().GoingDeep(), *seeds/20); s.Deep == 0 {
		t.Errorf("no step was computed three ahead: %+v", s)
	}
}

func TestPlantedDeepBugs(t *testing.T) {
	plantAll(t, plantedDeepBugs, Training.LookingAhead().GoingDeep(), "^TestDeepStormSeeds$")
}
