package admission_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/admission"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAnAbsurdGradientIsLeftOutBesideARefusedOne(t *testing.T) {
	s := after(withWeights(1, 1), keeping(1, pb.Drop_REASON_BAD_INPUT, withWeights(1, awaited)))
	if len(s.Absurd()) > 0 {
		t.Fatal("a sound gradient is left out")
	}
	if s.Seats[0].Norm = 1e8; len(s.Absurd()) == 0 {
		t.Error("the absurd gradient counts")
	}
}

func TestAnAbsurdGradientIsLeftOutBesideZeros(t *testing.T) {
	for norm, want := range map[float64]int{300: 0, 1e8: 1} {
		s := after(withWeights(1, 1, 1), withWeights(1, 1, 1))
		s.Seats[0].Norm, s.Seats[1].Norm, s.Seats[2].Norm = norm, 0, 0
		if got := s.Absurd(); len(got) != want {
			t.Errorf("a norm of %g gets %v", norm, got)
		}
	}
}

// joined is the step after four have joined a founder whose norms are the largest, and have made one step with it.
func joined(stepsAlone uint64, founder float64) admission.Stage {
	five := withWeights(1, 1, 1, 1, 1)
	five.Seats[0].Norm = founder
	first := after(withNorms(founder), five)
	first.Last.Step = stepsAlone
	return after(first, five)
}

func TestALoneFirstStepDoesNotMakeAnAbsurdNormUsual(t *testing.T) {
	if got := joined(1, 1e8).Absurd(); len(got) != 1 || got[0].Seat != 0 {
		t.Errorf("it leaves out %v", got)
	}
	if got := joined(1, 900).Last.Scale; got.Norm != 900 {
		t.Errorf("a founder that is not absurd leaves the scale %v", got)
	}
}

func TestAFounderThatHasLongBeenAloneDoesNotMakeAnAbsurdNormUsual(t *testing.T) {
	testkit.KnownBug(t, "a-lone-first-step-blunts-the-absurd-rule", "the absurd gradient counts")
	switch got := joined(40, 1e8).Absurd(); {
	case len(got) == 0:
		t.Error("the absurd gradient counts")
	case len(got) > 1 || got[0].Seat != 0:
		t.Errorf("sound gradients are left out: %v", got)
	}
}

func TestAJoinerWithUnlearntDataLowersNoScale(t *testing.T) {
	s := after(withWeights(1, 1), withWeights(1, 1, 1))
	s.Seats[0].Norm, s.Seats[1].Norm = 1e-6, 1e-6
	if got := s.Scale(); got.Norm != 1 {
		t.Errorf("the scale is %v", got)
	}
}

func TestItTakesTwoToMakeAnAbsurdScaleUsual(t *testing.T) {
	for name, c := range map[string]struct {
		steps admission.Stage
		want  *pb.Scale
	}{
		"a lone norm":   {withNorms(1e8), &pb.Scale{Weight: 1, Norm: 1}},
		"a lone weight": {withWeights(1e8, 0), &pb.Scale{Weight: 1, Norm: 1}},
		"a lone rise":   {withNorms(900), &pb.Scale{Weight: 1, Norm: 900}},
		"two norms":     {withNorms(1e8, 1e8), &pb.Scale{Weight: 1, Norm: 1e8}},
	} {
		s := after(withNorms(1, 1, 1), c.steps)
		for range 40 {
			s = after(s, c.steps)
		}
		if got := s.Last.Scale; got.Weight != c.want.Weight || got.Norm != c.want.Norm {
			t.Errorf("%s leaves the scale %v", name, got)
		}
	}
}

func TestALoneMembersTrueScaleBecomesUsual(t *testing.T) {
	testkit.KnownBug(t, "a-lone-members-true-scale-stays-absurd", "the sound gradient is left out")
	s := withNorms(1e-4)
	for range 30 {
		s = after(s, withNorms(1))
	}
	for range 2 {
		s = after(s, withWeights(1, 1))
	}
	s = after(s, keeping(1, pb.Drop_REASON_SILENT, withWeights(1, awaited)))
	if len(s.Absurd()) > 0 {
		t.Error("the sound gradient is left out")
	}
	if s.Seats[0].Norm = 1e8; len(s.Absurd()) == 0 {
		t.Error("an absurd gradient counts")
	}
}
