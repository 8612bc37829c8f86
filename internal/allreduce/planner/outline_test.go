package planner

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
)

// drawnStage has links of 10 to 1,000 Mbit/s, some peers that cannot own or do not send, and a vector of 50 MB.
func drawnStage(random *rand.Rand) (s Situation, owns []bool) {
	s = Situation{Round: forecast.Round{Chunks: 2000, ChunkBytes: 25e3, Notice: 3}, MostOwners: 64, LastCall: math.Inf(1)}
	s.RoundTrip = 0.3 * random.Float64()
	peers, slowest, ownerShare := 4+random.IntN(77), 10*math.Pow(20, random.Float64()), 0.1+0.9*random.Float64()
	for i := range peers {
		up := 125e3 * slowest * math.Pow(1000/slowest, math.Pow(random.Float64(), 3))
		peer := forecast.Peer{Group: i % (1 + peers/65), Sends: i == 0 || random.IntN(10) > 0, Receives: true, Hazard: 0.01 / 60}
		owns = append(owns, i < 2 || random.Float64() < ownerShare)
		s.Peers, s.Rates = append(s.Peers, peer), append(s.Rates, up, max(up, min(125e6, up*float64(1+random.IntN(8)))))
		s.Owning = append(s.Owning, map[bool]Owning{true: Takes}[owns[i]])
	}
	return s, owns
}

// Placement prices a stage by its outline. If the planner's choices drift away from that, it places for the wrong thing.
func TestAnOutlineCostsWhatThePlannersCutDoes(t *testing.T) {
	var ends, costs []float64
	for seed := range uint64(200) {
		s, owns := drawnStage(rand.New(rand.NewPCG(seed, 0)))
		plan, outline := s.Cut(), s.Pool(owns, 1).Outline(s.Groups(), s.RoundTrip)
		end := outline.Alone + outline.Ending
		cost := end + forecast.Risk([]forecast.Turn{{Outline: &outline, Takes: end}})
		ends, costs = append(ends, math.Abs(end/plan.End-1)), append(costs, math.Abs(cost/(plan.End+plan.Risk(plan.Copied))-1))
	}
	for what, errors := range map[string][]float64{"end": ends, "end with the risk": costs} {
		slices.Sort(errors)
		median, worst := errors[len(errors)/2], errors[len(errors)-1]
		if t.Logf("the %s is off by %.1f%% at the median, and %.1f%% at worst", what, 100*median, 100*worst); median > 0.02 || worst > 0.15 {
			t.Fail()
		}
	}
}
