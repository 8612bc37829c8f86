package sim

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestSeedsThatHaveFoundFaultsOfCheckpointsPass(t *testing.T) {
	for name, c := range map[string]struct {
		story Story
		seed  uint64
	}{
		"a stage empties while another's trainers finish":       {Lies, 1420000},
		"a checker is moved as it objects":                      {States.AsHeavy(), 1470118},
		"a custodian has removed the file that it checked":      {Ties, 1461055},
		"an archive lacks only an old file":                     {States, 1450164},
		"all volunteers die after slow steps":                   {Disks, 1430121},
		"a replay overtakes a save of the wrong state":          {Disks, 1430132},
		"a lone member keeps its state from the archive":        {States, 1450492},
		"all who save each step are moved after the last":       {Archiving, 7100428},
		"an archive has audited an unsettled checkpoint":        {States.AsHeavy(), 7100505},
		"the first weights' only holder garbles them":           {States.WithTarget(), 7100668},
		"a lone member's checkpoint gives way to the archive's": {Disks, 8001096},
		"another stage's newest files rot in the archive":       {States.AsHeavy(), 9000084},
		"two replicas tie for good after a long replay":         {Ties.AsHeavy(), 8101935},
		"ties keep a team from saving":                          {Ties.WithTarget().AsHeavy(), 8104403},
		"a custodian that has only results is moved":            {States.WithTarget().AsHeavy(), 8104345},
		"a stage loses its trainers for good":                   {Hangs.LookingAhead(), 7188},
		"a forger never gives its save":                         {States.WithTarget().AsHeavy(), 8105160},
		"an archive cannot replay its mishap":                   {Disks, 2350056},
		"a step is appointed again after a failed replay":       {States.WithTarget().AsHeavy(), 401003306},
		"an author is moved as it parts":                        {Archiving.WithTarget().AsHeavy(), 401003839},
		"an archive errs on its way from step 0":                {States.WithTarget(), 401014057},
		"an archive has saved the very bytes that are accepted": {Disks.AsHeavy(), 401017890},
		"an archive has every result, and no checkpoint":        {States.AsHeavy(), 401017284},
		"an old checkpoint on one disk is accepted":             {States.WithTarget(), 401006415},
		"a trainer is replaced amid its inspection":             {Training.WithEditions(), 520010767},
		"a wrong save is of the step that is reloaded":          {States.AsHeavy().LookingAhead().WithEditions(), 520006308},
		"a custodian is replaced as it takes a file":            {Ties.AsHeavy(), 540003358},
		"a tie costs a checker the save that it has reported":   {Training.AsHeavy(), 530017371},
		"ties put every checkpoint off":                         {Ties.LookingAhead(), 5046},
		"a chunk was refused long before its fetch goes on":     {States.WithTarget(), 610001565},
		"a moved replica hears of an old disagreement":          {Ties.LookingAhead(), 610009324},
		"a moved leaver has its last stage's only result":       {Custody, 610002978},
		"a rewind goes to the step of a wrong save":             {States, 590000095},
		"a tie disowns a save as its bytes are named":           {States, 610002910},
		"a forger disputes each leaver's save in turn":          {Lies.AsHeavy(), 700002748},
		"two leavers have each differed from a forger":          {States.WithTarget(), 700000642},
		"a forger echoes the save of the last who stays":        {Lies.WithTarget().AsHeavy(), 700005580},
		"an archive's lost first weights have given way":        {States, 700002277},
		"a step follows the way back from a replay":             {Ties.LookingAhead().WithEditions(), 701000270},
		"an archive crosses an edition below the floor":         {States.AsHeavy().LookingAhead().WithEditions(), 7126},
		"a halt's only member once failed to save":              {Ties.AsHeavy().LookingAhead().WithEditions(), 7074},
		"peers return as an edition begins without them":        {Disks.AsHeavy().LookingAhead().WithEditions(), 7012},
		"a halt is called off for lack of a member":             {Disks.WithTarget().WithEditions(), 77000},
		"a replay's save is all that is left of a checkpoint":   {Disks.WithEditions(), 703003671},
		"an abort follows a save that may wait":                 {Ties.AsHeavy().LookingAhead(), 703003930},
		"only one of a halt's two lone members can replay":      {Ties.AsHeavy().LookingAhead().WithEditions(), 703003948},
		"an archive errs on its way from an old save":           {States.WithTarget(), 610017705},
		"an archive in a dispute has lost its save":             {States.WithTarget().WithEditions(), 706003112},
		"an archive takes up a result that it had mended":       {Disks.WithEditions(), 712000275},
		"slow steps take long to a checkpoint":                  {Ties.LookingAhead(), 5033},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if v := Run(c.seed, nil, c.story).Violation; v != nil {
				t.Error(v)
			}
		})
	}
}

func TestARoundThatWaitsForAnotherStageIsOfferedToAnArchiveThatHasComeMeanwhile(t *testing.T) {
	if v := Run(1470260, nil, States.AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestADigestThatChangesWhileItsOnlyHolderWaitsIsNotCommitted(t *testing.T) {
	if v := Run(610008607, nil, Guests).Violation; v != nil {
		t.Error(v)
	}
}

func TestTwoThatRoundDifferentlyAgreeAgainAfterOneWasLongAlone(t *testing.T) {
	t.Parallel()
	for seed, story := range map[uint64]Story{610000888: Ties.AsHeavy(), 610016481: Ties} {
		if v := Run(seed, nil, story).Violation; v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

func TestAnArchivesOwnMishapPausesNoRun(t *testing.T) {
	if v := Run(7000140, nil, Disks).Violation; v != nil {
		t.Error(v)
	}
}

func TestASlowJoinerBesideALoneMemberGetsIn(t *testing.T) {
	testkit.KnownBug(t, "a-slow-joiner-trails-a-lone-member", "no 2 rounds in a row have answered every peer")
	r := Run(8003167, nil, Ties.WithTarget().Retake(2))
	for n := uint64(3); r.Violation == nil && n < 100; n++ {
		r = Run(8003167, nil, Ties.WithTarget().Retake(n))
	}
	if r.Violation != nil {
		t.Error(r.Violation)
	}
	if r.Violation != nil && r.Commits < 25 {
		t.Errorf("the lone member has stalled too, after %d commits", r.Commits)
	}
}

func TestAStoryEndsThoughAStageHasLostItsFirstWeights(t *testing.T) {
	if v := Run(8200292, nil, States).Violation; v != nil {
		t.Error(v)
	}
}

func TestAStageWhoseTrainersAreGoneBeforeTheFirstStepIsGivenOthers(t *testing.T) {
	if v := Run(9250032, nil, Hangs).Violation; v != nil {
		t.Error(v)
	}
}
