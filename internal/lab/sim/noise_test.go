package sim

import "testing"

func TestNoiseSeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Averaging.WithNoise(), *seeds/4); min(s.Mixed, s.Corrections, s.Takeovers) == 0 {
		t.Errorf("the stories with a bound on the noise are too tame: %+v", s.TargetTally)
	}
	runSeeds(t, Training.WithNoise(), *seeds/20)
}

func TestTheNoiseKeepsItsBoundOnceAMemberIsLeftOut(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{4, 11} {
		if r := Run(seed, nil, Rogues.WithNoise()); r.Violation != nil || r.LeftOut == 0 {
			t.Errorf("seed %d leaves %d out: %v", seed, r.LeftOut, r.Violation)
		}
	}
}

func TestAResultThatIsGivenUpCostsNoPartsOnTheirWay(t *testing.T) {
	t.Parallel()
	for story, seeds := range map[Story][]uint64{Guests: {299, 341, 411, 445, 447, 487}, Averaging: {5031, 5110}} {
		for _, seed := range seeds {
			if v := Run(seed, nil, story.WithNoise()).Violation; v != nil {
				t.Errorf("%s %d: %v", story, seed, v)
			}
		}
	}
}

func TestAHandInThatOnlyAReplacedLeaderHeardGetsItsWholeDeadline(t *testing.T) {
	t.Parallel()
	if v := Run(39, nil, Training.WithNoise()).Violation; v != nil {
		t.Error(v)
	}
}
