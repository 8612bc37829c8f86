package sim

import (
	"fmt"
	"strings"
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

func TestAnArchiveThatCannotReplayItsMishapPausesNoRun(t *testing.T) {
	t.Parallel()
	const symptom = "though no volunteer has erred"
	testkit.KnownBug(t, "seeds-with-states-fail", symptom)
	wantNoRetakeToShow(t, symptom, 706004606, States, 16)
}

// It passes over the retakes that pause, which the test above has.
func TestAnArchiveThatCannotReplayItsMishapLeavesTheLastStep(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "seeds-with-states-fail", string(lastStepKept))
	for retake := uint64(70); retake < 270; retake++ {
		v := Run(706004606, nil, States.Retake(retake)).Violation
		if v != nil && v.Promise == lastStepKept {
			t.Fatalf("retake %d fails %v", retake, v)
		}
	}
}

func TestAHaltEndsOnceAMemberThatDifferedFromTheArchiveIsSoundAgain(t *testing.T) {
	t.Parallel()
	if v := Run(706001131, nil, States.WithTarget().AsHeavy().WithEditions()).Violation; v != nil {
		t.Error(v)
	}
}

func TestPipelinesThatOnceStoodStillGoOn(t *testing.T) {
	t.Parallel()
	for seed, story := range map[uint64]Story{
		950002952: States.WithTarget().Retake(33), 960000652: States.Retake(209),
		470000056: States.WithNoise().AsHeavy().LookingAhead().Retake(170), 7037: Ring.WithNoise().AsLarge(), 706006308: States.WithTarget().Retake(36),
		3298: Ties.WithNoise().LookingAhead(), 6700020: Hangs.LookingAhead(), 6700175: Hangs.LookingAhead(),
	} {
		if v := Run(seed, nil, story).Violation; v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

func TestAStageWhoseLastTrainerHangsHoldsNoStepUp(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{6700003, 6700085, 6700111} {
		if v := Run(seed, nil, Hangs.LookingAhead()).Violation; v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

// Other stories pass if the organiser has to do that.
func TestNoEditionMustBeCalledOff(t *testing.T) {
	t.Parallel()
	const symptom = "the organiser calls the edition off"
	testkit.KnownBug(t, "seeds-with-editions-that-still-fail", symptom)
	for retake := range uint64(100) {
		var transcript strings.Builder
		if Run(77000, &transcript, Disks.WithTarget().WithEditions().Retake(retake)); strings.Contains(transcript.String(), symptom) {
			t.Fatalf("in retake %d, %s", retake, symptom)
		}
	}
}

func TestAnEditionAwaitsTheCheckpointOfAFirstStepThatShowedNoState(t *testing.T) {
	t.Parallel()
	if v := Run(705001682, nil, Ties.AsHeavy().LookingAhead().WithEditions().Retake(40)).Violation; v != nil {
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
	const symptom = "the archive offers an export of step 0"
	testkit.KnownBug(t, "rotten-first-weights-leave-one-machines-word", symptom)
	wantNoRetakeToShow(t, symptom, 801016760, States.WithTarget().AsHeavy(), 1)
}

func TestTwoThatDriftApartAndEndUnannouncedLeaveTheLastStep(t *testing.T) {
	t.Parallel()
	const symptom = "and the last checkpoint of stage 0 is of step"
	testkit.KnownBug(t, "unsaid-ends-leave-no-last-checkpoint", symptom)
	wantNoRetakeToShow(t, symptom, 44, Ties, 0)
}

func TestOtherSeedsWithStates(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		seed    uint64
		story   Story
		retake  uint64
		symptom string
	}{
		{950005525, States.WithGuard(), 7, "the archive's copy is long gone"},
		{980003168, Archiving.WithTarget().AsHeavy(), 4, "no 2 rounds in a row have answered every peer"},
		{960002379, States.AsHeavy(), 66, "is undecided after"},
		{960001089, Custody, 0, "must not own"},
		{1139, States.InProduction(), 2, "with the turnout {present:0"},
	} {
		t.Run(fmt.Sprint(c.seed), func(t *testing.T) {
			testkit.KnownBug(t, "seeds-with-states-fail", c.symptom)
			wantNoRetakeToShow(t, c.symptom, c.seed, c.story, c.retake)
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
