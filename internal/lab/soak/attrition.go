package soak

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

const (
	// In a soak of attrition the links need this long for the vector, and the deadline is twice that.
	uploadS = 10
	// The leader is lost in one of this many rounds.
	leaderGap = 4
)

// Attrition makes up a scenario of longer rounds, in each of which 5 to 30% of the peers die, most of them near
// the end of the uploads. Each comes back with an empty disk, and so as a new peer, after the others have noticed.
// Six seeds in a row have three mixes of links, each in one group and in linked groups.
func Attrition(peers int, length time.Duration, seed uint64) *scenario.Scenario {
	network := scenario.ThreeContinents()
	network.MTU = 9000
	mix, entries := attritionEntries(peers, seed)
	g := generator{random: rand.New(rand.NewPCG(seed, 3)), Scenario: &scenario.Scenario{
		Name: "attrition-soak-" + mix, Seed: seed, Network: network, CoordinatorSites: network.Sites, Entries: entries,
		Work: scenario.NewWork(uploadS*10.0/8, int(length.Seconds()/uploadS)+1, 2*uploadS),
	}}
	if g.Work.GroupSize = [2]int{peers / 4, 2 * peers}; seed%2 == 0 { // the dead keep their places for a while
		g.Name, g.Work.GroupSize[1] = g.Name+"-linked", peers*3/4
	}
	nearTheEnd := func() float64 { return math.Round(10*uploadS*max(0, 1+0.1*g.random.NormFloat64())) / 10 }
	for round := 1; round <= g.Work.Rounds; round++ {
		kill := scenario.Fault{Round: round, At: scenario.AtHandIn, Do: scenario.Kill}
		for i := range int(math.Ceil(float64(peers) * (0.05 + 0.25*g.random.Float64()))) {
			kill.Who, kill.Disk, kill.ForS, kill.AfterS = "any", scenario.DiskEmpty, g.between(4, 8), nearTheEnd()
			if i%3 == 2 {
				kill.AfterS = g.between(0, 1.5*uploadS)
			}
			g.Faults = append(g.Faults, kill)
		}
		if round%leaderGap == 0 {
			kill.Who, kill.Disk, kill.ForS, kill.AfterS = "coordinator:leader", scenario.DiskKeep, g.between(1, 10), nearTheEnd()
			g.Faults = append(g.Faults, kill)
		}
	}
	return g.Scenario
}

// attritionEntries have the same floor in every mix: that of 10 Mbit/s.
func attritionEntries(peers int, seed uint64) (mix string, _ []scenario.Entry) {
	if seed%3 == 0 { // each moves two vectors, so no link has room for a mirror
		return "flat", []scenario.Entry{
			scenario.NewEntry("east", peers/2, "virginia", 20, 20), scenario.NewEntry("west", peers-peers/2, "frankfurt", 20, 20),
		}
	}
	dsl := scenario.NewEntry("dsl", peers/4, "tokyo", 10, 40)
	dsl.Reachable, dsl.AccessMs = false, 25
	rural := scenario.NewEntry("rural", peers/8, "frankfurt", 12, 20)
	busy := scenario.NewEntry("busy", peers/8, "tokyo", 40, 200)
	busy.ReadyAfterS = 0.45 * uploadS
	ownersMbit := []float64{250, 60}[seed%3-1]
	owners := scenario.NewEntry("owner", peers/4, "virginia", ownersMbit, ownersMbit)
	cable := scenario.NewEntry("cable", peers-dsl.Count-rural.Count-busy.Count-owners.Count, "frankfurt", 20, 150)
	return fmt.Sprintf("owners-of-%g", ownersMbit), []scenario.Entry{dsl, rural, busy, owners, cable}
}
