package cast_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

func load(t *testing.T) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/stages.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestMachinesGetEqualTrafficAndWholeSharedLinks(t *testing.T) {
	s := load(t)
	machines := map[string]map[int]int{}
	for _, host := range cast.New(s, 2) {
		if machines[host.SharedLink] == nil {
			machines[host.SharedLink] = map[int]int{}
		}
		machines[host.SharedLink][host.Machine]++
		if !host.IsPeer() && host.Machine != 0 {
			t.Errorf("%s is on machine %d", host.Name, host.Machine)
		}
	}
	if len(machines["campus"]) != 1 {
		t.Errorf("the campus is split: %v", machines["campus"])
	}

	s.Entries[1].SharedLink = ""
	c := cast.New(s, 2)
	for _, entry := range s.Entries {
		first := c.Where(func(h cast.Host) bool { return h.Role == cast.Volunteer && h.Entry == entry.Name && h.Machine == 0 })
		if len(first) != entry.Count/2 {
			t.Errorf("machine 0 has %d of the %d %s", len(first), entry.Count, entry.Name)
		}
	}
}

func TestPickResolvesEveryFormAmongTheRunning(t *testing.T) {
	s := load(t)
	c := cast.New(s, 1)
	seen := make([]cast.Sighting, len(c))
	for i, host := range c {
		seen[i].Running = host.Role != cast.Spare && host.Name != "dawdler-0"
		switch host.Name {
		case "dawdler-0":
			seen[i].Share, seen[i].Finished = 0.5, 9
		case "home-1":
			seen[i].Finished = 2
		case "fibre-2":
			seen[i].Share, seen[i].Stage, seen[i].Finished = 0.2, 1, 3
		case "coordinator-0":
			seen[i].Leading = true
		case "coordinator-2":
			seen[i].Leading, seen[i].Connected = true, 20
		}
	}
	pick := func(who scenario.Who) []string {
		target, err := s.Target(who)
		if err != nil {
			t.Fatal(err)
		}
		return c.Names(c.Pick(target, seen, rand.New(rand.NewPCG(1, 2))))
	}
	for who, want := range map[scenario.Who]string{
		"home-2": "home-2", "dawdler-0": "", "dawdler": "dawdler-1", "any:dawdler": "dawdler-1",
		"site:europe": "coordinator-2 fibre-0 fibre-1 fibre-2 fibre-3 fibre-4 fibre-5",
		"stage:1":     "fibre-2", "largest-owner": "fibre-2", "busiest": "fibre-2",
		"coordinator:1": "coordinator-1", "coordinator:leader": "coordinator-2",
		"coordinator:all": "coordinator-0 coordinator-1 coordinator-2",
	} {
		if got := strings.Join(pick(who), " "); got != want {
			t.Errorf("%s is %q, want %q", who, got, want)
		}
	}
	workers := map[string]bool{}
	for seed := range uint64(20) {
		workers[strings.Join(c.Names(c.Pick(scenario.Target{Kind: scenario.TargetWorker}, seen, rand.New(rand.NewPCG(seed, 0)))), " ")] = true
	}
	if len(workers) != 2 || !workers["home-1"] || !workers["fibre-2"] {
		t.Errorf("the workers are %v", workers)
	}
	for who, want := range map[scenario.Who]int{"any": 1, "percent:1": 1, "percent:25": 6, "percent:100": 23} {
		if got := pick(who); len(got) != want || !slices.Equal(got, pick(who)) {
			t.Errorf("%s is %v, want the same %d each time", who, got, want)
		}
	}
}

func TestStrikesOverlap(t *testing.T) {
	c := cast.New(load(t), 1)
	const host = 3 // 20 up, 200 down
	strike := func(id int, fault scenario.Fault) cast.Strike {
		return cast.Strike{ID: id, Fault: fault, Hit: []int{host}}
	}

	throttled := cast.Strikes{}.
		With(strike(1, scenario.Fault{Do: scenario.Throttle, UpMbit: 5, DownMbit: 6})).
		With(strike(2, scenario.Fault{Do: scenario.Throttle, UpMbit: 1}))
	for ended, want := range map[int][2]float64{0: {1, 6}, 1: {1, 200}, 2: {5, 6}} {
		if up, down := throttled.Without(ended).LinkMbit(c, host); [2]float64{up, down} != want {
			t.Errorf("without throttle %d the link is %v/%v, want %v", ended, up, down, want)
		}
	}

	pause := scenario.Fault{Do: scenario.Pause}
	paused := cast.Strikes{}.With(strike(1, pause)).With(strike(2, pause))
	if !paused.Without(1).Paused(host) || paused.With(strike(3, scenario.Fault{Do: scenario.Kill})).Paused(host) {
		t.Error("a pause must outlast another's end, but not a kill")
	}

	frozen := cast.Strikes{}.With(strike(1, scenario.Fault{Do: scenario.Freeze}))
	if !frozen.Halted(host) || frozen.Paused(host) || frozen.With(strike(2, scenario.Fault{Do: scenario.Yield})).Halted(host) {
		t.Error("a freeze must halt only the trainer, and end with it")
	}

	cut := cast.Strikes{{Fault: scenario.Fault{Do: scenario.Cut, From: "x"}, Hit: []int{4, 5}, From: []int{host}}}
	if !cut.Away(host) || cut.Away(4) {
		t.Error("only the smaller side of a cut is away")
	}
}
