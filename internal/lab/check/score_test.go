package check_test

import (
	"math"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

// The system leaves home-0 out of every round. It is omitted from those in which it is eligible.
func TestWhoIsEligible(t *testing.T) {
	type fault = scenario.Fault
	home := func(change func(*scenario.Entry)) func(*scenario.Scenario) {
		return func(s *scenario.Scenario) { change(&s.Entries[1]) }
	}
	for name, c := range map[string]struct {
		change   func(*scenario.Scenario)
		fault    fault
		from     []string
		poisoned bool
		want     []uint64
	}{
		"undisturbed":             {want: []uint64{1, 2, 3, 4}},
		"killed":                  {fault: fault{Round: 2, AfterS: 1, Do: scenario.Kill}, want: []uint64{1}},
		"killed after the commit": {fault: fault{Round: 2, AfterS: 6, Do: scenario.Kill}, want: []uint64{1, 2}},
		"restarted":               {fault: fault{Round: 1, AfterS: 1, Do: scenario.Kill, ForS: 9}, want: []uint64{3, 4}},
		"restarted, with state": {
			change: func(s *scenario.Scenario) { s.Work.StateMB = 100 * s.Work.VectorMB },
			fault:  fault{Round: 1, AfterS: 1, Do: scenario.Kill, ForS: 9}, want: []uint64{4},
		},
		"a hiccup":                 {fault: fault{Round: 1, AfterS: 1, Do: scenario.Pause, ForS: 2}, want: []uint64{1, 2, 3, 4}},
		"paused":                   {fault: fault{Round: 1, AfterS: 1, Do: scenario.Pause, ForS: 3}, want: []uint64{3, 4}},
		"paused into the next":     {fault: fault{Round: 1, AfterS: 1, Do: scenario.Pause, ForS: 100}, want: []uint64{4}},
		"cut from all":             {fault: fault{Round: 3, Do: scenario.Cut}, want: []uint64{1, 2}},
		"cut from a larger side":   {fault: fault{Round: 3, Do: scenario.Cut}, from: []string{"uni-0", "uni-1"}, want: []uint64{1, 2}},
		"cut from one coordinator": {fault: fault{Round: 3, Do: scenario.Cut}, from: []string{"coordinator-0"}, want: []uint64{1, 2, 3, 4}},
		"throttled, but in time":   {fault: fault{Round: 2, Do: scenario.Throttle, UpMbit: mbit / 16}, want: []uint64{1, 2, 3, 4}},
		"throttled too far":        {fault: fault{Round: 2, Do: scenario.Throttle, UpMbit: mbit / 17, ForS: 50}, want: []uint64{1, 4}},
		"throttled briefly":        {fault: fault{Round: 2, Do: scenario.Throttle, UpMbit: mbit / 99, ForS: 4}, want: []uint64{1, 2, 3, 4}},
		"slow, but not hopeless":   {fault: fault{Round: 2, Do: scenario.Throttle, UpMbit: mbit / 16, ForS: 9}, want: []uint64{1, 2, 3, 4}},
		"too slow for a while":     {fault: fault{Round: 2, Do: scenario.Throttle, UpMbit: mbit / 17, ForS: 9}, want: []uint64{1, 4}},
		"late, but in time":        {change: home(func(e *scenario.Entry) { e.ReadyAfterS = 18 }), want: []uint64{1, 2, 3, 4}},
		"too late":                 {change: home(func(e *scenario.Entry) { e.ReadyAfterS = 19 })},
		"joins":                    {change: home(func(e *scenario.Entry) { e.JoinsAtRound = 2 }), want: []uint64{3, 4}},
		"poisoned":                 {poisoned: true, want: []uint64{1, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if c.change == nil {
				c.change = func(*scenario.Scenario) {}
			}
			out := []string{"home-0"}
			r := newRecord(t, map[uint64][]string{1: out, 2: out, 3: out, 4: out}, c.change)
			if c.fault.Do != "" {
				r.fire(c.fault, out, c.from...)
			}
			if c.poisoned {
				r.handInInVain("home-0", 2)
				r.event(history.HandIn, "home-0", 2).Poisoned = true
			}
			var got []uint64
			for _, round := range r.judge(t).Rounds {
				omitted := slices.Contains(round.Omitted, "home-0")
				if omitted {
					got = append(got, round.Round)
				}
				if omitted != math.IsInf(float64(round.WaitS), 1) {
					t.Errorf("round %d: omitted %v, but the wait is %v", round.Round, round.Omitted, round.WaitS)
				}
			}
			if !slices.Equal(got, c.want) {
				t.Errorf("eligible in %v, want %v", got, c.want)
			}
		})
	}
}

// A link that trickles excuses its peer only once the system has borne with it for four seconds.
func TestATrickleExcusesOnlyAfterFourSeconds(t *testing.T) {
	for name, c := range map[string]struct {
		upMbit, forS, decidedS float64
		omitted                bool
	}{
		"it recovered in time":        {upMbit: mbit / 99, forS: 4, decidedS: 8, omitted: true},
		"it was given up too soon":    {upMbit: mbit / 99, forS: 9, decidedS: 3, omitted: true},
		"it could make the deadline":  {upMbit: mbit / 16, forS: 9, decidedS: 8, omitted: true},
		"it trickled for long enough": {upMbit: mbit / 99, forS: 4.5, decidedS: 8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			out := []string{"home-0"}
			r := newRecord(t, map[uint64][]string{2: out})
			r.replyAfter(2, c.decidedS)
			r.fire(scenario.Fault{Round: 2, Do: scenario.Throttle, UpMbit: c.upMbit, ForS: c.forS}, out)
			if omitted := r.judge(t).Rounds[1].Omitted; slices.Equal(omitted, out) != c.omitted {
				t.Errorf("omitted %v", omitted)
			}
		})
	}
}

// Throttles keep home-0 from round 1, and are gone or harmless a second into round 2. The second start after its link
// has recovered is that of round 3 if the link does so before round 2, and else that of round 4.
func TestAPeerIsAbleAgainWhenItsLinkIs(t *testing.T) {
	throttle := func(upMbit, fromS, toS float64) scenario.Fault {
		return scenario.Fault{Round: 1, Do: scenario.Throttle, UpMbit: upMbit, AfterS: fromS, ForS: toS - fromS}
	}
	const trickle, mild, early, late, end = mbit / 99, mbit / 2, periodS / 2, periodS + 1, 4 * periodS
	mildDown := scenario.Fault{Round: 1, Do: scenario.Throttle, DownMbit: mild, AfterS: 10, ForS: 5}
	for name, c := range map[string]struct {
		throttles []scenario.Fault
		from      uint64
	}{
		"one that ends early":             {[]scenario.Fault{throttle(trickle, 0, early)}, 3},
		"one that ends late":              {[]scenario.Fault{throttle(trickle, 0, late)}, 4},
		"a second outlasts the first":     {[]scenario.Fault{throttle(trickle, 0, 3.5), throttle(trickle, 2, late)}, 4},
		"a harmless one comes first":      {[]scenario.Fault{throttle(trickle, 0, 1), throttle(trickle, 2, late)}, 4},
		"one is on the other direction":   {[]scenario.Fault{throttle(trickle, 0, late), mildDown}, 4},
		"a mild one interrupts it":        {[]scenario.Fault{throttle(trickle, 0, late), throttle(mild, 1, 2)}, 4},
		"a mild one outlasts it":          {[]scenario.Fault{throttle(mild, 0, end), throttle(trickle, 1, early)}, 3},
		"a mild one replaces it":          {[]scenario.Fault{throttle(trickle, 0, late), throttle(mild, 10, end)}, 3},
		"a harmless one follows recovery": {[]scenario.Fault{throttle(trickle, 0, 10), throttle(trickle, periodS-2, late)}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			out := []string{"home-0"}
			r := newRecord(t, map[uint64][]string{1: out, 2: out, 3: out, 4: out})
			r.replyAfter(1, periodS-1) // so that every throttle begins in the round
			for _, f := range c.throttles {
				r.fire(f, out)
			}
			for _, round := range r.judge(t).Rounds {
				if eligible := slices.Equal(round.Omitted, out); eligible != (round.Round >= c.from) {
					t.Errorf("round %d: eligible is %v, but should begin with round %d", round.Round, eligible, c.from)
				}
			}
		})
	}
}

func TestTheLargerSideOfACutStaysEligible(t *testing.T) {
	r := newRecord(t, map[uint64][]string{2: {"home-0", "home-1", "nat-0"}}, twoRounds)
	r.fire(scenario.Fault{Round: 2, Do: scenario.Cut}, []string{"home-0", "home-1"}, "nat-0")
	if omitted := r.judge(t).Rounds[1].Omitted; !slices.Equal(omitted, []string{"home-0", "home-1"}) {
		t.Errorf("omitted %v", omitted)
	}
}

func TestWaitAndFloor(t *testing.T) {
	for name, c := range map[string]struct {
		change        func(r *record)
		waitS, floorS float64
	}{
		"the last eligible peer ends the wait": {func(r *record) { r.event(history.Reply, "nat-0", 2).AtS += 2 }, 7, 1.1},
		"a sleeper does not": {func(r *record) {
			r.fire(scenario.Fault{Round: 2, AfterS: 4, Do: scenario.Pause, ForS: 30}, []string{"nat-0"})
			r.event(history.Reply, "nat-0", 2).AtS += 30
		}, 5, 1.1},
		"a link counts at its lower rate": {func(r *record) {
			r.fire(scenario.Fault{Round: 2, AfterS: 1, Do: scenario.Throttle, DownMbit: mbit / 4, ForS: 1}, []string{"nat-0"})
		}, 5, 4.1},
		"lateness raises the floor":          {func(r *record) { r.Entries[3].ReadyAfterS = 3 }, 5, 4},
		"another stage's slow peer does not": {func(r *record) { r.Entries[4].DownMbit = mbit / 2 }, 5, 1.1},
		// This stage has uni-0 and uni-2 to send four results at 2 vectors a second. Spread evenly,
		// it would also have half of the fast helper.
		"a poor plan does not": {func(r *record) {
			r.Entries[0].UpMbit, r.Entries[1].Reachable = 2*mbit, false
			r.Entries[4].UpMbit, r.Entries[4].DownMbit = 100*mbit, 100*mbit
		}, 5, 1.1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRecord(t, nil, twoRounds, func(s *scenario.Scenario) { s.Work.Stages = 2 })
			c.change(r)
			round := r.judge(t).Rounds[2]
			if math.Abs(float64(round.WaitS)-c.waitS) > 1e-4 || math.Abs(float64(round.FloorS)-c.floorS) > 1e-4 {
				t.Errorf("wait %v s and floor %v s, want %v and %v", round.WaitS, round.FloorS, c.waitS, c.floorS)
			}
		})
	}
}

func TestChurnReplacementIsEligibleFromItsSecondRound(t *testing.T) {
	r := newRecord(t, nil)
	r.add(history.Event{Kind: history.Started, AtS: startS(2) + 1, Name: "home-3", Entry: "home"})
	for _, round := range r.judge(t).Rounds {
		if omitted := slices.Contains(round.Omitted, "home-3"); omitted != (round.Round == 4) {
			t.Errorf("round %d omits %v", round.Round, round.Omitted)
		}
	}
}

func TestAChangeOfStageExcusesOnceAndOnlyWithState(t *testing.T) {
	for stateMB, want := range map[float64][]uint64{0: {1, 2, 3, 4}, 0.01: {1, 3, 4}} {
		out := []string{"home-0"}
		r := newRecord(t, map[uint64][]string{1: out, 2: out, 3: out, 4: out},
			func(s *scenario.Scenario) { s.Work.Stages, s.Work.StateMB = 2, stateMB })
		for step := uint64(1); step <= 4; step++ {
			r.handInInVain("home-0", step)
			moved := &trainer.Plan{Version: 1 + step, FirstStep: step, Stages: make([][][]string, 2)}
			moved.Stages[step%2] = [][]string{{idOf("home-0")}}
			r.add(history.Event{Kind: history.LedgerPlan, AtS: r.endS(), Name: "coordinator-0", Placement: moved})
		}
		var got []uint64
		for _, round := range r.judge(t).Rounds {
			if slices.Contains(round.Omitted, "home-0") {
				got = append(got, round.Round)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("with %v MB of state: eligible in %v, want %v", stateMB, got, want)
		}
	}
}
