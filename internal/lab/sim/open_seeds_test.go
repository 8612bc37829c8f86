package sim

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAMovedMembersSaveIsComparedBeforeAnotherIsBelievedAlone(t *testing.T) {
	testkit.KnownBug(t, "seeds-with-states-fail", "alone is believed for step 1, though p1 has trained beside it")
	if v := Run(530029703, nil, States.AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestAPipelineRegainsItsSpeedOnceItsLinksHave(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "a-link-that-was-slow-stays-slow", "no 2 rounds in a row have answered every peer; in round 10,")
	if v := Run(610001230, nil, Custody.LookingAhead()).Violation; v != nil {
		t.Error(v)
	}
}

func TestARunThatEndsUnannouncedBesideAWrongTrainerLeavesItsLastStep(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "unsaid-ends-leave-no-last-checkpoint", "the last checkpoint of stage 0 is of step 6, not 8")
	if v := Run(610004138, nil, States.WithTarget()).Violation; v != nil {
		t.Error(v)
	}
}
