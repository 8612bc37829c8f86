package sim

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// Any change may give one seed another course, so the bug is open for as long as any of these fails.
func TestFreshSeedsWithStatesPass(t *testing.T) {
	testkit.KnownBug(t, "seeds-with-states-fail", "still fails")
	for seed, story := range map[uint64]Story{
		450:       States,
		520003751: Ties.WithEditions(),
		520012316: States.AsHeavy().LookingAhead().WithEditions(),
		530029703: States.AsHeavy(),
	} {
		if v := Run(seed, nil, story).Violation; v != nil {
			t.Errorf("seed %d still fails: %v", seed, v)
		}
	}
}
