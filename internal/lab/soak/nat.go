package soak

import (
	"math/rand/v2"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wan/shape"
)

// AddNAT leaves no peer that can be dialled.
func AddNAT(s *scenario.Scenario) {
	const fastMbit = 50
	for i := range s.Entries {
		e := &s.Entries[i]
		if e.NAT = shape.Symmetric; e.UpMbit >= fastMbit {
			e.NAT = []shape.NAT{shape.Cone, shape.Double}[i%2]
		}
	}
}

// AddRenumbering has public addresses change in about every second round, on top of the soak's own faults, which stay as they were.
func AddRenumbering(s *scenario.Scenario) {
	g := generator{s, rand.New(rand.NewPCG(s.Seed, 3))}
	next := g.deck(func() []scenario.Fault {
		return []scenario.Fault{
			{Do: scenario.Renumber, Who: "any"}, {Do: scenario.Renumber, Who: "largest-owner"}, {Do: scenario.Renumber, Who: "percent:20"},
		}
	})
	for round := 2; round <= s.Work.Rounds; round += 1 + g.random.IntN(3) {
		if g.add(round, next()); s.Work.Microbatches > 0 && g.random.IntN(2) == 0 {
			s.Faults[len(s.Faults)-1].At = scenario.AtPipeline
		}
	}
}
