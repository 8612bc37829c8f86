package sim

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestSeedsWithOverlapOrNoiseThatStillFail(t *testing.T) {
	for symptom, c := range map[string]struct {
		story Story
		seed  uint64
	}{
		"rounding that it has let add up": {Ties.LookingAhead(), 5046},
	} {
		t.Run(symptom, func(t *testing.T) {
			testkit.KnownBug(t, "seeds-with-overlap-or-noise-fail", symptom)
			if v := Run(c.seed, nil, c.story).Violation; v != nil {
				t.Error(v)
			}
		})
	}
}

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
