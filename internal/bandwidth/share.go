package bandwidth

import (
	"cmp"
	"math"
	"slices"
)

// A Flow has bytes to move across some links.
type Flow struct {
	Links []int
	Bytes float64
	// Most bounds the flow's rate.
	Most float64
}

// crossing lists, for each link, the flows that cross it.
func crossing(links, flows int, linksOf func(flow int) []int) [][]int {
	counts, total := make([]int, links), 0
	for i := range flows {
		for _, link := range linksOf(i) {
			counts[link], total = counts[link]+1, total+1
		}
	}
	through, room := make([][]int, links), make([]int, total)
	for link, count := range counts {
		through[link], room = room[:0], room[count:]
	}
	for i := range flows {
		for _, link := range linksOf(i) {
			through[link] = append(through[link], i)
		}
	}
	return through
}

// A Division hands links out to one class of traffic after another.
type Division struct {
	Capacities []float64
	Used       []float64 // by link
}

// Give shares what earlier classes have left of a part of each link. The class may have the least part in any case.
func (d *Division) Give(flows []Flow, parts []float64, least float64) []float64 {
	left := make([]float64, len(d.Capacities))
	for link, capacity := range d.Capacities {
		left[link] = max(parts[link]*capacity-d.Used[link], least*capacity)
	}
	rates := Share(left, flows)
	for i, rate := range rates {
		for _, link := range flows[i].Links {
			d.Used[link] += rate
		}
	}
	return rates
}

// amount makes any number one that can be shared out. NaN is none, as every comparison with it would fail.
func amount(x float64) float64 {
	const least, most = 1e-9, 1e30
	if x > least {
		return min(x, most)
	}
	return 0
}

// Share gives each flow a rate. The flows through the tightest link fill it and finish together; the others
// share what is left in the same way. So the last flow ends as early as it can, and no link overflows.
func Share(capacities []float64, flows []Flow) []float64 {
	rates, fixed := make([]float64, len(flows)), make([]bool, len(flows))
	spare, pending := make([]float64, len(capacities)), make([]float64, len(capacities))
	for link, capacity := range capacities {
		spare[link] = amount(capacity)
	}
	through, open := crossing(len(capacities), len(flows), func(i int) []int { return flows[i].Links }), make([]int, len(capacities))
	// A level is a rate per byte: flows at one level finish at one time.
	bounds, byBound := make([]float64, len(flows)), make([]int, 0, len(flows))
	for i, flow := range flows {
		if fixed[i] = amount(flow.Bytes) == 0; fixed[i] {
			continue
		}
		bounds[i], byBound = amount(flow.Most)/amount(flow.Bytes), append(byBound, i)
		for _, link := range flow.Links {
			pending[link] += amount(flow.Bytes)
			open[link]++
		}
	}
	slices.SortFunc(byBound, func(a, b int) int { return cmp.Compare(bounds[a], bounds[b]) })
	fix := func(i int, level float64) {
		if fixed[i] {
			return
		}
		fixed[i], rates[i] = true, level*amount(flows[i].Bytes)
		for _, link := range flows[i].Links {
			spare[link] = max(0, spare[link]-rates[i])
			pending[link] = max(0, pending[link]-amount(flows[i].Bytes))
			open[link]--
		}
	}
	for len(byBound) > 0 {
		tightest, level := -1, math.Inf(1)
		for link := range spare {
			if open[link] > 0 && spare[link]/pending[link] < level {
				tightest, level = link, spare[link]/pending[link]
			}
		}
		if bounds[byBound[0]] > level {
			for _, i := range through[tightest] {
				fix(i, level)
			}
		}
		for len(byBound) > 0 && (fixed[byBound[0]] || bounds[byBound[0]] <= level) {
			fix(byBound[0], bounds[byBound[0]])
			byBound = byBound[1:]
		}
	}
	return rates
}
