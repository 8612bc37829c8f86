package admission_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAnAbsurdGradientIsLeftOutBesideARefusedOne(t *testing.T) {
	testkit.KnownBug(t, "an-absurd-one-of-two-commits", "the absurd gradient counts")
	s := after(withWeights(1, 1), keeping(1, pb.Drop_REASON_BAD_INPUT, withWeights(1, awaited)))
	if len(s.Absurd()) > 0 {
		t.Fatal("a sound gradient is left out")
	}
	if s.Seats[0].Norm = 1e8; len(s.Absurd()) == 0 {
		t.Error("the absurd gradient counts")
	}
}
