package latency

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
)

// Round trips between five AWS regions, from Yuan et al., NeurIPS 2022.
var regionsMs = [][]float64{
	{5, 67, 96, 163, 143},  // Oregon
	{67, 5, 143, 230, 90},  // Virginia
	{96, 143, 5, 73, 223},  // Tokyo
	{163, 230, 73, 5, 155}, // Singapore
	{143, 90, 223, 155, 5}, // Frankfurt
}

// A world is peers 0 to n-1 on random sites and access links, followed by its coordinators.
type world struct {
	sitesMs   [][]float64
	peers     []uint64
	landmarks []uint64
	site      []int
	accessMs  []float64
	samples   []Sample
}

// newWorld measures every peer against the coordinators, and against some random others.
func newWorld(sitesMs [][]float64, n int, coordinators []int, neighbours int) *world {
	random := rand.New(rand.NewPCG(1, 2))
	w := &world{sitesMs: sitesMs}
	for i := range n {
		w.peers = append(w.peers, uint64(i))
		w.site = append(w.site, random.IntN(len(sitesMs)))
		w.accessMs = append(w.accessMs, []float64{0, 3, 8, 10, 12, 25}[random.IntN(6)])
	}
	w.site = append(w.site, coordinators...)
	w.accessMs = append(w.accessMs, make([]float64, len(coordinators))...)
	measure := func(a, b int) {
		rttMs := w.rttMs(a, b) + random.ExpFloat64()
		w.samples = append(w.samples, Sample{uint64(a), uint64(b), time.Duration(rttMs * 1e6)})
	}
	for c := range coordinators {
		w.landmarks = append(w.landmarks, uint64(n+c))
		for a := range n {
			measure(a, n+c)
		}
	}
	for i := range n * neighbours / 2 {
		measure(i%n, random.IntN(n))
	}
	return w
}

func (w *world) infer() *Map { return Infer(w.peers, w.landmarks, w.samples) }

func (w *world) rttMs(a, b int) float64 {
	return w.sitesMs[w.site[a]][w.site[b]] + w.accessMs[a] + w.accessMs[b]
}

// A score holds the errors over all pairs, the share of pairs on one site that the map parts, and the share
// of pairs more than 60 ms apart that it joins.
type score struct{ medianError, p90Error, parted, joined float64 }

func (w *world) score(m *Map) score {
	var errors []float64
	var same, parted, far, joined float64
	for a := range w.peers {
		for b := range a {
			errors = append(errors, math.Abs(m.RTT(a, b).Seconds()*1000/w.rttMs(a, b)-1))
			switch together := m.Site(a) == m.Site(b); {
			case w.site[a] == w.site[b]:
				if same++; !together {
					parted++
				}
			case w.sitesMs[w.site[a]][w.site[b]] > 60:
				if far++; together {
					joined++
				}
			}
		}
	}
	slices.Sort(errors)
	return score{errors[len(errors)/2], errors[len(errors)*9/10], parted / same, joined / far}
}

func TestAFewSamplesGiveAllRoundTripsAndTheSites(t *testing.T) {
	w := newWorld(regionsMs, 200, []int{1, 4, 2}, 20)
	if got := w.score(w.infer()); got.medianError > 0.1 || got.parted > 0.02 || got.joined > 0.02 {
		t.Errorf("got %+v", got)
	}
}

func TestTheOrderOfSamplesDoesNotMatter(t *testing.T) {
	w := newWorld(regionsMs, 30, []int{1, 4, 2}, 4)
	first := w.infer()
	slices.Reverse(w.samples)
	if second := w.infer(); !reflect.DeepEqual(first, second) {
		t.Error("the maps differ")
	}
}

func TestAnUnmeasuredPeerFoundsNoSite(t *testing.T) {
	for _, samples := range [][]Sample{nil, {{1, 9, 40 * time.Millisecond}}} {
		if m := Infer([]uint64{1, 2}, []uint64{9}, samples); m.Site(0) != m.Site(1) || m.RTT(0, 1) < 0 {
			t.Errorf("from %v: sites %d and %d, %v apart", samples, m.Site(0), m.Site(1), m.RTT(0, 1))
		}
	}
}
