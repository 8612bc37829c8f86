package sim

import "testing"

func TestSeedsWithALyingOwnerThatOnceFailed(t *testing.T) {
	t.Parallel()
	for seed, story := range map[uint64]Story{47: Rogues, 310: Rogues, 348: Rogues, 1150: Rogues, 789: Rogues.WithTarget(), 610015343: Rogues.WithTarget()} {
		if v := Run(seed, nil, story).Violation; v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

func TestTheGuardWrongsNobodyInStormsWithStates(t *testing.T) {
	t.Parallel()
	runSeeds(t, States.WithGuard(), *seeds/20)
}

func TestADoubledWeightIsSuspendedAndARuinousSignPausesTheRun(t *testing.T) {
	t.Parallel()
	const doubling, ruining, period = 8, 13, 14
	var tally RogueTally
	for round := range uint64(3) {
		for _, seed := range []uint64{doubling + period*round, ruining + period*round} {
			result := Run(seed, nil, Rogues)
			if tally.add(result.RogueTally); result.Violation != nil {
				t.Errorf("seed %d: %v", seed, result.Violation)
			}
		}
	}
	if tally.Suspended == 0 || tally.Paused == 0 {
		t.Errorf("the guard has done too little: %+v", tally)
	}
}

func TestRogueSeeds(t *testing.T) {
	t.Parallel()
	for _, story := range []Story{Rogues, Rogues.WithTarget()} {
		s := runSeeds(t, story, max(14, *seeds/25)) // it takes 14 to have every vice
		t.Logf("%+v in %d seeds", s.RogueTally, s.Seeds)
		if s.LeftOut == 0 || s.Suspended == 0 || s.Reinstated != s.Suspended {
			t.Errorf("the guard had little to do: %+v", s.RogueTally)
		}
	}
}
