package sim

import "testing"

func TestNoiseSeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Averaging.WithNoise(), *seeds/4); min(s.Mixed, s.Corrections, s.Takeovers) == 0 {
		t.Errorf("the stories with a bound on the noise are too tame: %+v", s.TargetTally)
	}
	runSeeds(t, Training.WithNoise(), *seeds/20)
}
