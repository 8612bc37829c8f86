// Package soak makes up a scenario of short rounds under random, overlapping faults of every kind.
package soak

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// LeastPeers is the smallest swarm that has two peers of every kind.
const LeastPeers = 10

const (
	vectorMB  = 2
	deadlineS = 10
	// shortestRound is less than the slowest uplink needs for a vector, so the rounds outlast the time.
	shortestRound = 1500 * time.Millisecond

	// Faults on coordinators are this many rounds apart. The promises allow for one lost disk at a time, so
	// a coordinator that has lost its own gets longer to catch up.
	coordinatorGap = 4
	lostDiskGap    = 16
)

// Scenario has enough rounds to last for the time given, with one fault on peers in each on average.
func Scenario(peers int, length time.Duration, seed uint64) *scenario.Scenario {
	network := scenario.ThreeContinents()
	network.MTU = 9000 // fewer packets, so that a small machine can shape them
	g := generator{random: rand.New(rand.NewPCG(seed, 0)), Scenario: &scenario.Scenario{
		Name: "soak", Seed: seed, Network: network, CoordinatorSites: network.Sites, Entries: entries(peers),
		Work:  scenario.NewWork(vectorMB, int(length/shortestRound)+1, deadlineS),
		Churn: scenario.Churn{PercentPerMinute: 1},
	}}
	g.Work.GroupSize = [2]int{peers / 4, peers * 3 / 4} // so that groups are linked

	nextOnPeers, nextOnCoordinators := g.deck(g.peerFaults), g.deck(g.coordinatorFaults)
	for round, quietUntil := 2, 3; round <= g.Work.Rounds; round++ {
		for range g.random.IntN(3) {
			g.add(round, nextOnPeers())
		}
		if round >= quietUntil {
			fault := nextOnCoordinators()
			g.add(round, fault)
			quietUntil = round + coordinatorGap
			if fault.LosesDisk() {
				quietUntil = round + lostDiskGap
			}
		}
	}
	return g.Scenario
}

// AddPipeline puts a few seconds of microbatches before each round, and moves half of the faults there.
// It also adds faults that lie in wait for changes of plan.
func AddPipeline(s *scenario.Scenario, stages int) {
	perStage := max(2, len(s.StartingPeers())/stages)
	s.Work.Stages, s.Work.GroupSize = stages, [2]int{max(1, perStage/4), max(2, perStage*3/4)}
	s.Work.Microbatches, s.Work.ActivationMB, s.Work.ComputeS = 20*perStage, 0.05, 0.1
	random := rand.New(rand.NewPCG(s.Seed, 1))
	for i := range s.Entries {
		s.Entries[i].Compute = []float64{0.5, 1, 2}[i%3]
	}
	for i := range s.Faults {
		if random.IntN(2) == 0 {
			s.Faults[i].At = scenario.AtPipeline
		}
	}
	generator{s, random}.ambushPlans()
}

// ambushPlans has a peer make way for another, midway between two faults on coordinators. Between the storing of the
// plan that follows and its first step, the leader is lost, and a peer falls asleep for a step or two.
func (g generator) ambushPlans() {
	next := g.deck(func() []scenario.Fault {
		return []scenario.Fault{
			{Do: scenario.Kill, Who: "coordinator:leader", ForS: g.between(1, 5), Disk: scenario.DiskKeep},
			{Do: scenario.Pause, Who: "coordinator:leader", ForS: g.between(2, 5)},
		}
	})
	for _, earlier := range slices.Clone(g.Faults) {
		round := earlier.Round + coordinatorGap/2
		if !strings.HasPrefix(string(earlier.Who), "coordinator") || earlier.LosesDisk() || round > g.Work.Rounds {
			continue
		}
		g.add(round, scenario.Fault{Do: scenario.Leave, Who: "any"})
		for _, fault := range []scenario.Fault{next(), {Do: scenario.Pause, Who: "any", ForS: g.between(8, 20)}} {
			fault.Round, fault.At = round, scenario.AtPlan
			g.Faults = append(g.Faults, fault)
		}
	}
}

func entries(peers int) []scenario.Entry {
	natted := scenario.NewEntry("dsl", peers/5, "tokyo", 10, 100)
	natted.Reachable, natted.AccessMs = false, 25
	modest := scenario.NewEntry("cable", peers/5, "virginia", 20, 200)
	modest.DeclaredMbit, modest.Weight = new(0.0), 2
	boastful := scenario.NewEntry("flat", peers/5, "frankfurt", 50, 100)
	boastful.DeclaredMbit, boastful.Weight = new(500.0), 4
	helper := scenario.NewEntry("helper", 2, "frankfurt", 200, 200)
	helper.Weight = 0
	fibre := scenario.NewEntry("fibre", peers-3*(peers/5)-helper.Count, "virginia", 200, 200)
	fibre.Weight = 16
	return []scenario.Entry{natted, modest, boastful, helper, fibre}
}

type generator struct {
	*scenario.Scenario
	random *rand.Rand
}

// deck deals faults in random order, and every kind once before any comes again.
func (g generator) deck(kinds func() []scenario.Fault) func() scenario.Fault {
	var cards []scenario.Fault
	return func() scenario.Fault {
		if len(cards) == 0 {
			cards = kinds()
			g.random.Shuffle(len(cards), func(i, j int) { cards[i], cards[j] = cards[j], cards[i] })
		}
		card := cards[0]
		cards = cards[1:]
		return card
	}
}

func (g generator) peerFaults() []scenario.Fault {
	who := func() scenario.Who {
		return []scenario.Who{"any", "any", "any", "largest-owner", "percent:5"}[g.random.IntN(5)]
	}
	return []scenario.Fault{
		{Do: scenario.Kill, Who: who(), ForS: g.between(1, 15), Disk: scenario.DiskKeep},
		{Do: scenario.Kill, Who: who(), ForS: g.between(1, 15), Disk: scenario.DiskEmpty},
		{Do: scenario.Kill, Who: who(), ForS: g.between(1, 15), Disk: scenario.DiskOld},
		{Do: scenario.Leave, Who: "any"},
		{Do: scenario.Pause, Who: who(), ForS: g.between(0.2, 1.5)},
		{Do: scenario.Pause, Who: who(), ForS: g.between(3, 20)},
		{Do: scenario.Cut, Who: who(), ForS: g.between(0.5, 15)},
		{Do: scenario.Cut, Who: who(), ForS: g.between(0.5, 15), OneWay: true},
		{Do: scenario.Cut, Who: "any", ForS: g.between(3, 15), From: "site:virginia", OneWay: g.random.IntN(2) == 0},
		{Do: scenario.Cut, Who: "any", ForS: g.between(3, 15), From: "coordinator:all"},
		{Do: scenario.Throttle, Who: who(), ForS: g.between(3, 20), UpMbit: g.between(5, 20), DownMbit: g.between(5, 20)},
		{Do: scenario.Throttle, Who: "any", ForS: g.between(3, 20), UpMbit: g.between(0.1, 1)},
		{Do: scenario.Slow, Who: who(), ForS: g.between(3, 20), Compute: 0.2},
		{Do: scenario.Poison, Who: "any"},
	}
}

func (g generator) coordinatorFaults() []scenario.Fault {
	who := func() scenario.Who {
		if g.random.IntN(2) == 0 {
			return "coordinator:leader"
		}
		return scenario.Who(fmt.Sprint("coordinator:", g.random.IntN(len(g.CoordinatorSites))))
	}
	return []scenario.Fault{
		{Do: scenario.Kill, Who: who(), ForS: g.between(1, 10), Disk: scenario.DiskKeep},
		{Do: scenario.Kill, Who: who(), ForS: g.between(1, 10), Disk: scenario.DiskEmpty},
		{Do: scenario.Kill, Who: who(), ForS: g.between(1, 10), Disk: scenario.DiskOld},
		{Do: scenario.Kill, Who: "coordinator:all", ForS: g.between(1, 5), Disk: scenario.DiskKeep},
		{Do: scenario.Pause, Who: who(), ForS: g.between(1, 10)},
		{Do: scenario.Cut, Who: who(), ForS: g.between(1, 10)},
		{Do: scenario.Cut, Who: who(), ForS: g.between(1, 10), OneWay: true},
		{Do: scenario.Throttle, Who: who(), ForS: g.between(1, 10), UpMbit: 2, DownMbit: 2},
	}
}

// add gives a fault its time. For a peer that leaves, another joins.
func (g generator) add(round int, fault scenario.Fault) {
	fault.Round, fault.At, fault.AfterS = round, scenario.AtHandIn, g.between(0, 2)
	if g.random.IntN(4) == 0 {
		fault.At, fault.AfterS = scenario.AtCommit, 0
	}
	g.Faults = append(g.Faults, fault)
	if fault.Do == scenario.Leave {
		starters := g.StartingPeers() // so that the mix stays as it was
		joiner, _ := g.Entry(starters[g.random.IntN(len(starters))].Entry)
		joiner.Name, joiner.Count, joiner.JoinsAtRound = fmt.Sprint("joiner", len(g.Faults)), 1, round
		g.Entries = append(g.Entries, joiner)
	}
}

func (g generator) between(least, most float64) float64 {
	return math.Round(10*(least+g.random.Float64()*(most-least))) / 10
}
