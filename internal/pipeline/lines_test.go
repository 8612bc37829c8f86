package pipeline

import (
	"math"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestARoundHasWhatParcelsLeaveOfALinkAndAtLeastHalf(t *testing.T) {
	settings := &pb.Pipeline{ActivationBytes: 10_000} // a microbatch is 20 kB in the middle, and 10 at an end
	for _, c := range []struct {
		stage int
		rate  float32
		want  float64
	}{{1, 1, 0.8}, {2, 1, 0.9}, {1, 5, 0.5}, {1, 0, 1}, {1, float32(math.NaN()), 1}} {
		if got := RoundsShare(settings, c.stage, 3, c.rate, 100_000); !(math.Abs(got-c.want) < 1e-9) {
			t.Errorf("in stage %d, at %v microbatches a second, it has %v, not %v", c.stage, c.rate, got, c.want)
		}
	}
}

func TestOnlyTheSlowestLinesKeepMuchInReserve(t *testing.T) {
	const flowS = 6
	reserve := func(bitS float64) float64 { return 1 - bitS/flowS - SpareShare(false, bitS, bitS, flowS) }
	if fast, slow := reserve(0.2), reserve(1.5); fast > 0.01 || slow < 0.25 {
		t.Errorf("a fast line keeps %.2f of its uplink, and a slow one %.2f", fast, slow)
	}
	if first, later := SpareShare(true, 1, 0.2, flowS), SpareShare(false, 1, 0.2, flowS); first >= later || SpareShare(true, 60, 20, flowS) <= 0 {
		t.Errorf("the first stage has %.2f and a later one %.2f, or a very slow line has nothing", first, later)
	}
}
