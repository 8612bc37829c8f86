package check_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/line"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

func competing(direction scenario.Direction, afterS, forS float64) scenario.Fault {
	return scenario.Fault{Round: 2, Do: scenario.Compete, Direction: direction, AfterS: afterS, ForS: forS}
}

// Undisturbed, home-0 needs one second, and the round trip is 0.1.
func TestFloorUnderCompetingFlowsAndReroutes(t *testing.T) {
	up := competing(scenario.Up, 0, 0)
	for name, c := range map[string]struct {
		faults []scenario.Fault
		floorS float64
	}{
		"one flow":           {[]scenario.Fault{up}, 2.1},
		"two flows":          {[]scenario.Fault{up, up}, 3.1},
		"one each way":       {[]scenario.Fault{up, competing(scenario.Down, 0, 0)}, 2.1},
		"one that ends":      {[]scenario.Fault{competing(scenario.Up, 0, 0.4)}, 1.3},
		"one after the need": {[]scenario.Fault{competing(scenario.Up, 2, 0)}, 1.1},
		"a reroute":          {[]scenario.Fault{{Round: 2, Do: scenario.Reroute, AddMs: 80}}, 1.18},
	} {
		r := newRecord(t, nil)
		for _, f := range c.faults {
			r.fire(f, []string{"home-0"})
		}
		rounds := r.judge(t).Rounds
		if got := rounds[1]; math.Abs(float64(got.FloorS)-c.floorS) > 0.002 || got.Eligible != 10 || rounds[0].Contested {
			t.Errorf("%s: a floor of %.4f for %d peers, want %v", name, float64(got.FloorS), got.Eligible, c.floorS)
		}
	}
}

func TestACompetingFlowExcusesOnlyWhomAFairShareWouldFail(t *testing.T) {
	for needsS, omitted := range map[float64]bool{7.9: true, 8.1: false} { // of the 16 that are usable
		r := newRecord(t, map[uint64][]string{2: {"home-0"}}, func(s *scenario.Scenario) { s.Entries[1].UpMbit /= needsS })
		r.fire(competing(scenario.Up, 0, 0), []string{"home-0"})
		if got := r.judge(t).Rounds[1].Omitted; slices.Contains(got, "home-0") != omitted {
			t.Errorf("with %v s for a vector, %v are omitted", needsS, got)
		}
	}
}

func TestARoughLineCountsAtItsMeanRateUntilItCouldHaveMovedAVector(t *testing.T) {
	const epoch = 500 * time.Millisecond
	rough := line.Line{Wander: line.Wander{Least: 0.2, EveryS: 1}, Stall: line.Stall{EveryS: 2, LongestS: 1}}
	r := newRecord(t, nil, func(s *scenario.Scenario) { s.Entries[3].Line = rough })
	if _, err := check.Judge(r.Scenario, r.events, 0); err == nil {
		t.Error("a line was judged without its epoch")
	}
	r.add(history.Event{Kind: history.LineStarted, Name: "nat-0", AtS: epoch.Seconds()})
	trace := rough.Trace(r.Seed, "nat-0")
	for _, round := range r.judge(t).Rounds {
		start := scenario.Seconds(startS(round.Round)) - epoch
		wantS := (trace.When(trace.Airtime(start)+time.Second) - start).Seconds() + 0.1
		if math.Abs(float64(round.FloorS)-wantS) > 1e-3 || wantS < 1.15 {
			t.Errorf("round %d has a floor of %v, want %v", round.Round, round.FloorS, wantS)
		}
	}
}

func TestAHouseholdsShareCountsOnlyWhileItsPeerMovesVectors(t *testing.T) {
	r := newRecord(t, nil)
	id := len(r.events)
	r.fire(competing(scenario.Up, 0, 0), []string{"home-0"})
	sample := func(afterS, share float64, contested bool) {
		r.add(history.Event{
			Kind: history.Competed, Name: "home-0", FaultID: id, AtS: startS(2) + afterS,
			ForS: 1, Bytes: uint64(share * 4 * values), Contested: contested,
		})
	}
	sample(1, 0.25, true)
	sample(2, 0.75, true)
	sample(3, 1, false)
	sample(50, 1, true) // a probe between rounds
	if got := r.judge(t).Household; len(got) != 1 || got[0].Peer != "home-0" || math.Abs(float64(got[0].Share)-0.5) > 1e-6 {
		t.Errorf("got %+v", got)
	}
}
