package sim

import "testing"

func TestExtraValuesTravelExactlyAndCountInNoNorm(t *testing.T) {
	t.Parallel()
	for _, story := range []Story{Averaging.WithTarget(), Averaging.WithNoise(), Training, Training.WithTarget(), Archiving.WithNoise()} {
		runSeeds(t, story.WithExtras(), *seeds/40)
	}
}
