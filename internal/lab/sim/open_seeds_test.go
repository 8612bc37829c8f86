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
