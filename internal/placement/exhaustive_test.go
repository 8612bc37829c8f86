package placement

import (
	"math"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/commonweal/swarmweave/internal/placement/search"
)

// exhaustive prices every way to put the peers into stages, none empty, and returns the least cost.
// A set of peers is a bit mask; each stage and each boundary is priced once.
func exhaustive(m *model) search.Cost {
	objective, last, all := exact{m}, m.work.Stages-1, uint(1)<<len(m.peers)-1
	peersOf, loadsOf := make([][]int, all+1), make([][]load, all+1)
	for set := range all + 1 {
		for rest := set; rest != 0; rest &= rest - 1 {
			peersOf[set] = append(peersOf[set], bits.TrailingZeros(rest))
		}
		for position := range m.work.Stages {
			loadsOf[set] = append(loadsOf[set], objective.Stage(position, peersOf[set]))
		}
	}
	boundaryOf := map[[2]uint]search.Boundary{}
	loads, boundaries := make([]load, last+1), make([]search.Boundary, last)
	best := search.Cost{Flaws: math.MaxInt}
	var fill func(position int, before, left uint)
	fill = func(position int, before, left uint) {
		for set := left; set != 0 && (position < last || set == left); set = (set - 1) & left {
			loads[position] = loadsOf[set][position]
			if position > 0 {
				pair := [2]uint{before, set}
				if _, priced := boundaryOf[pair]; !priced {
					boundaryOf[pair] = objective.Boundary(peersOf[before], peersOf[set])
				}
				boundaries[position-1] = boundaryOf[pair]
			}
			if position < last {
				fill(position+1, set, left&^set)
			} else if cost := objective.Total(loads, boundaries); cost.Compare(best) < 0 {
				best = cost
			}
		}
	}
	fill(0, 0, all)
	return best
}

// gapToBest draws a feasible swarm and its work, and returns how far Place's cost is above the least.
// A plan with a flaw that could have been avoided is infinitely far.
func gapToBest(peers, stages int, seed uint64) float64 {
	random := seeded(seed)
	work := pipelined(stages, []int{0, 10, 100, 100, 1000}[random.IntN(5)])
	work.VectorBytes = []float64{1e6, 6e6, 50e6}[random.IntN(3)]
	work.ActivationBytes = []float64{0.1e6, 0.5e6, 5e6}[random.IntN(3)]
	swarm := uneven(peers, random)
	for Feasible(swarm, work) != nil {
		swarm = uneven(peers, random)
	}
	plan := must(Place(swarm, work, seed))
	m := must(newModel(swarm, work)).as(plan)
	got := search.Price(exact{m}, layoutOf(m.groupsOf(plan)))
	best := exhaustive(m)
	if got.Flaws > best.Flaws {
		return math.Inf(1)
	}
	return got.Seconds/best.Seconds - 1
}

func TestPlaceIsNearExhaustiveSearch(t *testing.T) {
	for seed := range uint64(8) {
		if gap := gapToBest(8, 3, seed); gap > 0.02 || gap < -1e-9 {
			t.Errorf("seed %d: %.2f%% above the best", seed, 100*gap)
		}
	}
}

// BenchmarkAgainstExhaustive tries one swarm of 10 to 12 peers in 3 or 4 stages for each iteration.
func BenchmarkAgainstExhaustive(b *testing.B) {
	gaps := make([]float64, b.N)
	var running sync.WaitGroup
	workers := runtime.GOMAXPROCS(0)
	for worker := range workers {
		running.Go(func() {
			for i := worker; i < b.N; i += workers {
				gaps[i] = gapToBest(10+i%3, 3+i/3%2, uint64(1000+i))
			}
		})
	}
	running.Wait()
	slices.Sort(gaps)
	optimal, _ := slices.BinarySearch(gaps, 1e-9)
	near, _ := slices.BinarySearch(gaps, 0.02)
	b.ReportMetric(float64(optimal), "optimal")
	b.ReportMetric(float64(b.N-near), "beyond-2%")
	b.ReportMetric(100*gaps[b.N-1], "worst-%-above-best")
}
