package sim

import "testing"

func TestFalseMeansDoNotCommitInStepsWithFewMembers(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{47, 310, 348} {
		if v := Run(seed, nil, Rogues).Violation; v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

func TestRogueSeeds(t *testing.T) {
	t.Parallel()
	for _, story := range []Story{Rogues, Rogues.WithTarget()} {
		s := runSeeds(t, story, max(7, *seeds/50))
		t.Logf("%+v in %d seeds", s.RogueTally, s.Seeds)
		if s.WeighedDown == 0 || s.Suspended == 0 || s.Reinstated != s.Suspended {
			t.Errorf("the guard had little to do: %+v", s.RogueTally)
		}
	}
}
