package conductor_test

import (
	"testing"
	"time"
)

func TestAHolderBehindNATWithoutASeatDialsItsSeekerOrThatOnesRelay(t *testing.T) {
	const owner, seeker, holder = 3, 4, 5
	for address, callee := range map[string]uint64{"open:7400": seeker, "": owner} {
		p := newParade([]uint64{14, 10}, []uint64{1, 2, 6, 7}, []uint64{owner, seeker})
		p.join(holder)
		p.reports[holder].Address, p.reports[seeker].Address, p.reports[seeker].Sought = "", address, []uint64{holder}
		p.pass(t, 4*time.Second)
		calls, ways := p.orders[holder].GetCalls(), p.orders[seeker].GetWays()
		if len(calls) != 1 || calls[0].Id != callee || len(ways) != 1 || (ways[0].Relay.GetId() == owner) != (callee == owner) {
			t.Errorf("the seeker at %q is told the ways %v, and the holder to dial %v", address, ways, calls)
		}
	}
}
