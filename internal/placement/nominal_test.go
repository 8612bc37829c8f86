package placement

import "testing"

func TestALinesRateCarriesFewerMicrobatchesThanAMeasuredOne(t *testing.T) {
	swarm, work := alike(12, 100, 100), averaging(3)
	work.Microbatches, work.ActivationBytes, work.ComputeS = 100, 4e6, 0.01
	plan := must(Place(swarm, work, 1))
	measuredS := must(Predict(plan, swarm, work)).BusyS
	swarm.Nominal = true
	nominalS := must(Predict(plan, swarm.Filter(func(Peer) bool { return true }), work)).BusyS
	if ratio := nominalS / measuredS; ratio < 1.05 || ratio > 1.15 {
		t.Errorf("the microbatches take %.1f s by the lines' rates, and %.1f s by measured ones", nominalS, measuredS)
	}
}
