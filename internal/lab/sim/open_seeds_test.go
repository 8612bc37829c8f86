package sim

import (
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
	testkit.KnownBug(t, "a-link-that-was-slow-stays-slow", "no 2 rounds in a row have answered every peer; in round 10,")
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
