package sim

import (
	"fmt"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAMovedMembersSaveIsComparedBeforeAnotherIsBelievedAlone(t *testing.T) {
	if v := Run(530029703, nil, States.AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestAPipelineRegainsItsSpeedOnceItsLinksHave(t *testing.T) {
	t.Parallel()
	if v := Run(610001230, nil, Custody.LookingAhead()).Violation; v != nil {
		t.Error(v)
	}
}

func TestARunThatEndsUnannouncedBesideAWrongTrainerLeavesItsLastStep(t *testing.T) {
	t.Parallel()
	if v := Run(610004138, nil, States.WithTarget()).Violation; v != nil {
		t.Error(v)
	}
}

func TestAnArchiveThatCannotReplayItsMishapLeavesTheLastStep(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "seeds-with-states-fail", "the last checkpoint of stage 0 is of step")
	if v := Run(706004606, nil, States).Violation; v != nil {
		t.Error(v)
	}
}

func TestAHaltEndsOnceAMemberThatDifferedFromTheArchiveIsSoundAgain(t *testing.T) {
	t.Parallel()
	if v := Run(706001131, nil, States.WithTarget().AsHeavy().WithEditions()).Violation; v != nil {
		t.Error(v)
	}
}

func TestAStageWhoseLastResultOnlyAForgerClaimsGoesOn(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "seeds-with-states-fail", "no 2 rounds in a row have answered every peer; in round 11,")
	if v := Run(706006308, nil, States.WithTarget()).Violation; v != nil {
		t.Error(v)
	}
}

func TestAnEditionAwaitsTheCheckpointOfAFirstStepThatShowedNoState(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "seeds-with-editions-that-still-fail", "edition 1 begins with step 2, and stage 0 has no settled checkpoint")
	if v := Run(705001682, nil, Ties.AsHeavy().LookingAhead().WithEditions()).Violation; v != nil {
		t.Error(v)
	}
}

func TestALeaverStaysForTheNewcomersBesideADeadArchive(t *testing.T) {
	t.Parallel()
	if v := Run(801002917, nil, Custody).Violation; v != nil {
		t.Error(v)
	}
}

func TestAMovedMembersSaveIsTriedAgainstBothOtherSavers(t *testing.T) {
	t.Parallel()
	if v := Run(801017854, nil, States.WithTarget().AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestAStageWithOnlyANewcomerGetsItsLastCheckpointAtOnce(t *testing.T) {
	t.Parallel()
	if v := Run(801008069, nil, Custody.AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestAnArchivesFirstStateWaitsForNoDeposit(t *testing.T) {
	t.Parallel()
	if v := Run(801017687, nil, States.WithTarget().AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestAnArchiveWhoseFirstWeightsAreLostOffersTheLastStep(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "rotten-first-weights-leave-one-machines-word", "the archive offers an export of step 0")
	if v := Run(801016760, nil, States.WithTarget().AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestThreeSaversThatEndUnannouncedAndDifferLeaveTheLastStep(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "unsaid-ends-leave-no-last-checkpoint", "the last checkpoint of stage 0 is of step 4, not 6")
	if v := Run(801018416, nil, States.WithTarget().AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestTwoLikeSavesOfFourLeaveTheLastStep(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "unsaid-ends-leave-no-last-checkpoint", "the last checkpoint of stage 0 is of step 3, not 4")
	if v := Run(970000149, nil, States).Violation; v != nil {
		t.Error(v)
	}
}

func TestOtherSeedsWithStates(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		seed    uint64
		story   Story
		symptom string
	}{
		{950002952, States.WithTarget(), "no 2 rounds in a row have answered every peer"},
		{950005525, States.WithGuard(), "the archive's copy is long gone"},
		{970004130, States.WithTarget().AsHeavy(), "though no volunteer has erred"},
		{980003168, Archiving.WithTarget().AsHeavy(), "no 2 rounds in a row have answered every peer"},
		{960000652, States, "after a trainer asked for microbatches"},
		{960002379, States.AsHeavy(), "is undecided after"},
		{960001089, Custody, "must not own"},
		{960005518, Custody.WithTarget(), "archive removes a file of step 3"},
	} {
		t.Run(fmt.Sprint(c.seed), func(t *testing.T) {
			testkit.KnownBug(t, "seeds-with-states-fail", c.symptom)
			if v := Run(c.seed, nil, c.story).Violation; v != nil {
				t.Error(v)
			}
		})
	}
}

func TestFirstWeightsThatHaveGivenWayHideNoStall(t *testing.T) {
	t.Parallel()
	for seed, story := range map[uint64]Story{950000243: States, 960009173: States.WithGuard()} {
		if v := Run(seed, nil, story).Violation; v != nil {
			t.Error(v)
		}
	}
}
