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
