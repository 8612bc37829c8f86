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

// mixPrecisions has each member send a quarter to twice the bytes of a result.
func mixPrecisions(s *Situation, random *rand.Rand) {
	for i := range s.Peers {
		s.Peers[i].PartBytes = s.ChunkBytes * math.Pow(8, random.Float64()) / 4
	}
}

// shareALink puts every second member behind one link of 50 to 1,000 Mbit/s.
func shareALink(s *Situation, random *rand.Rand) {
	link, rate := len(s.Rates), 125e3*50*math.Pow(20, random.Float64())
	s.Rates, s.Shared = append(s.Rates, rate, rate), make([]int, len(s.Peers))
	for i := 1; i < len(s.Peers); i += 2 {
		s.Shared[i] = link
	}
}

// groupByLink also makes those members a group of their own.
func groupByLink(s *Situation, random *rand.Rand) {
	shareALink(s, random)
	for i := range s.Peers {
		s.Peers[i].Group = i % 2
	}
}

// Placement prices a stage by its outline. If the planner's choices drift away from that, it places for the wrong thing.
func TestAnOutlineCostsWhatThePlannersCutDoes(t *testing.T) {
	const stages, far = 200, 0.15
	for _, kind := range []struct {
		name    string
		vary    func(*Situation, *rand.Rand)
		median  float64
		mostFar int
	}{
		{"plain", func(*Situation, *rand.Rand) {}, 0.02, 0},
		{"mixed precisions", mixPrecisions, 0.02, 0},
		// The planner gives a large stage few owners, and an outline counts on all.
		{"large", func(s *Situation, _ *rand.Rand) { s.Large = true }, 0.03, 10},
		// Behind a shared link the planner sometimes finds a better cut than an outline knows of.
		{"a shared link", shareALink, 0.02, 10},
		{"a group behind a shared link", groupByLink, 0.03, 40},
	} {
		ends, costs := outlineErrors(stages, kind.vary)
		for what, errors := range map[string][]float64{"end": ends, "end with the risk": costs} {
			slices.Sort(errors)
			near, _ := slices.BinarySearch(errors, far)
			median, worst := errors[stages/2], errors[stages-1]
			t.Logf("%s: the %s is off by %.1f%% at the median, and %.1f%% at worst; %d are far off", kind.name, what, 100*median, 100*worst, stages-near)
			if median > kind.median || stages-near > kind.mostFar {
				t.Fail()
			}
		}
	}
}

// outlineErrors returns how far some drawn stages' outlines are from the planner's cuts, without the risk and with it.
func outlineErrors(stages uint64, vary func(*Situation, *rand.Rand)) (ends, costs []float64) {
	for seed := range stages {
		random := rand.New(rand.NewPCG(seed, 0))
		s, owns := drawnStage(random)
		vary(&s, random)
		plan, outline := s.Cut(), s.Pool(owns, 1).Outline(s.Groups(), s.RoundTrip)
		end := outline.Alone + outline.Ending
		cost := end + forecast.Risk([]forecast.Turn{{Outline: &outline, Takes: end}})
		ends, costs = append(ends, math.Abs(end/plan.End-1)), append(costs, math.Abs(cost/(plan.End+plan.Risk(plan.Copied))-1))
	}
	return ends, costs
}
