package sim

import "testing"

func TestEditionSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, Training.LookingAhead().WithEditions(), *seeds/20)
	if s := runSeeds(t, States.WithEditions(), *seeds/25); min(s.Editions, s.Relaunches, s.Rewinds, s.Takeovers) == 0 {
		t.Errorf("the changes are too tame: %+v", s)
	}
}

func TestPlantedEditionBugs(t *testing.T) {
	plantAll(t, []plantedBug{{"a replay takes no heed of editions", []edit{
		{inReplica + "next.go", `receipt.Aborted == "" && !r.IsOf(receipt.Edition)`, "false"},
	}}}, Training.LookingAhead().WithEditions(), "^TestEditionSeeds$", onlyResults)
}
