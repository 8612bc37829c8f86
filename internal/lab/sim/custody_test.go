package sim

import "testing"

func TestCustodySeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Custody, *seeds/10); min(s.Endings, s.Rollbacks) == 0 {
		t.Errorf("the seeds have done too little: %+v", s)
	}
}

var plantedCustodyBugs = []plantedBug{
	{"the ledger's record passes for a copy", []edit{
		{inRegistrar + "proofs.go", "if !proof.Replaces(s.base) || s.isBereft {", "if proof = checkpoint.WayTo(s.base); false {"},
		{inRegistrar + "custody.go", "if step < s.floor {", "if step < s.floor && false {"},
	}},
	{"a leaver waits for no heir", []edit{
		{inRegistrar + "leavers.go", "return len(heirs) > 0 && ", "return false && "},
	}},
	{"a silent archive is no heir", []edit{
		{inRegistrar + "leavers.go", "those(s.view.Absent, ", "those(nil, "},
	}},
}

func TestPlantedCustodyBugs(t *testing.T) {
	plantAll(t, plantedCustodyBugs, Custody, "^TestCustodySeeds$", copyReplaced)
}
