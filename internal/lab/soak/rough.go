package soak

import (
	"math/rand/v2"

	"github.com/commonweal/swarmweave/internal/lab/line"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// AddRoughLines gives every kind of peer one of the lines that homes have. On top of the soak's own faults, which stay
// as they were, about every third round gets a competing flow or a reroute.
func AddRoughLines(s *scenario.Scenario) {
	g := generator{s, rand.New(rand.NewPCG(s.Seed, 2))}
	lines := line.Homes()
	for i, first := 0, g.random.IntN(len(lines)); i < len(s.Entries); i++ {
		s.Entries[i].Line = lines[(first+i)%len(lines)]
	}
	next := g.deck(func() []scenario.Fault {
		return []scenario.Fault{
			{Do: scenario.Compete, Who: "any", ForS: g.between(5, 60), Direction: scenario.Up, Congestion: scenario.Cubic},
			{Do: scenario.Compete, Who: "any:dsl", ForS: g.between(5, 60), Direction: scenario.Up, Congestion: scenario.Cubic},
			{Do: scenario.Compete, Who: "any", ForS: g.between(5, 60), Direction: scenario.Down, Congestion: scenario.Cubic},
			{Do: scenario.Compete, Who: "largest-owner", ForS: g.between(5, 20), Direction: scenario.Down, Congestion: scenario.BBR},
			{Do: scenario.Reroute, Who: "any", ForS: g.between(5, 60), AddMs: g.between(20, 200)},
			{Do: scenario.Reroute, Who: "site:tokyo", ForS: g.between(5, 60), AddMs: g.between(20, 100)},
		}
	})
	for round := 2; round <= s.Work.Rounds; round += 1 + g.random.IntN(5) {
		g.add(round, next())
	}
}
