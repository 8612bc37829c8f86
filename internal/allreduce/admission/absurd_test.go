package admission_test

import (
	"testing"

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

func TestALoneFirstStepDoesNotMakeAnAbsurdNormUsual(t *testing.T) {
	testkit.KnownBug(t, "a-lone-first-step-blunts-the-absurd-rule", "the absurd gradient counts")
	switch got := after(withNorms(1e8), withNorms(1e8, 1, 1, 1, 1)).Absurd(); {
	case len(got) == 0:
		t.Error("the absurd gradient counts")
	case len(got) > 1 || got[0].Seat != 0:
		t.Errorf("sound gradients are left out: %v", got)
	}
}
