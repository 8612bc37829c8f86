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
	{"a gradient of void work may be handed in", []edit{
		{"../pipeline/station/station.go", "(shift.course.Pipeline.Overlap && !shift.course.Ahead", "(false && !shift.course.Ahead"},
	}},
	{"a trainer works on a newer state than the others", []edit{
		{"../pipeline/station/desk.go", "case state.Step == base &&", "case state.Step >= base &&"},
	}},
	{"a repeat counts in every stage", []edit{
		{"../pipeline/station/census.go", "return m.countedIn>>position&1 == 1", "return m.countedIn>>position&1 == 2"},
	}},
	{"a microbatch that is still moving is dealt again", []edit{
		{"../pipeline/dealer/census.go", "c.resting.RemoveAll(moving)", "_ = moving"},
		{"../pipeline/dealer/census.go", " && !moving.Has(number)", ""},
	}},
}

func TestPlantedAheadBugs(t *testing.T) {
	plantAll(t, plantedAheadBugs, Training.LookingAhead(), "^TestAheadSeeds$")
}
