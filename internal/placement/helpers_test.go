package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const mbit = 125_000 // bytes a second

func volunteer(id uint64, upMbit, downMbit float64) Peer {
	return Peer{ID: id, Up: upMbit * mbit, Down: downMbit * mbit, Compute: 1, Reachable: true, Aggregates: true, Contributes: true}
}

func alike(n int, upMbit, downMbit float64) Swarm {
	var swarm Swarm
	for id := range uint64(n) {
		swarm.Peers = append(swarm.Peers, volunteer(id, upMbit, downMbit))
	}
	return swarm
}

func averaging(stages int) Work {
	return Work{Stages: stages, GroupMin: 16, GroupMax: 64, VectorBytes: 50e6}
}

func pipelined(stages, microbatches int) Work {
	work := averaging(stages)
	work.StateBytes, work.Microbatches, work.ActivationBytes, work.ComputeS = 150e6, microbatches, 0.5e6, 0.5
	return work
}

// uneven draws peers of six kinds of link and of all speeds, on sites up to 280 ms apart.
func uneven(n int, random *rand.Rand) Swarm {
	links := [][2]float64{{10, 100}, {20, 200}, {50, 300}, {100, 100}, {400, 400}, {1000, 1000}}
	sites := make([][2]float64, 2+random.IntN(5))
	for s := range sites {
		sites[s] = [2]float64{200 * random.Float64(), 200 * random.Float64()}
	}
	var swarm Swarm
	for id := range uint64(n) {
		link := links[random.IntN(len(links))]
		p := volunteer(id, link[0]*(0.8+0.4*random.Float64()), link[1])
		p.Compute, p.Site = 0.3+2.7*random.Float64(), random.IntN(len(sites))
		p.Reachable = link[0] > 20 || random.IntN(3) == 0
		p.Contributes = random.IntN(15) > 0
		swarm.Peers = append(swarm.Peers, p)
	}
	return onSites(swarm.Peers, sites)
}

func onSites(peers []Peer, sitesMs [][2]float64) Swarm {
	apartMs := func(a, b int) float64 {
		from, to := sitesMs[peers[a].Site], sitesMs[peers[b].Site]
		return 5 + math.Hypot(from[0]-to[0], from[1]-to[1])
	}
	return Swarm{
		Peers: peers,
		RTT:   func(a, b int) time.Duration { return time.Duration(apartMs(a, b) * 1e6) },
		Path:  func(a, b int) float64 { return 20_000 * mbit / apartMs(a, b) },
	}
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// checkPlan fails unless the plan holds every peer once, in groups that are not empty.
func checkPlan(t testing.TB, plan Plan, swarm Swarm, work Work) {
	t.Helper()
	var got, want []uint64
	for _, group := range slices.Concat(plan.Stages...) {
		if len(group) == 0 {
			t.Fatalf("an empty group in %v", plan)
		}
		got = append(got, group...)
	}
	for _, p := range swarm.Peers {
		want = append(want, p.ID)
	}
	slices.Sort(got)
	slices.Sort(want)
	if len(plan.Stages) != work.Stages || !slices.Equal(got, want) {
		t.Fatalf("plan %v does not put peers %v in %d stages", plan, want, work.Stages)
	}
}
