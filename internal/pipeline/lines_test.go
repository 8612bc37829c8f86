package pipeline

import "testing"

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
