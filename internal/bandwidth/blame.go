package bandwidth

import (
	"cmp"
	"slices"
	"time"
)

// A Delay is how long one flow's frames were queued, and the links that they crossed.
type Delay struct {
	Links []int
	Lag   time.Duration
	// Stands means that the flow is held up and moves nothing, as across a cut.
	Stands bool
}

// A Suspect is a link that may have a queue.
type Suspect struct {
	// Suspicion decides between links that could explain the same delay. One with none is never blamed.
	Suspicion float64
	// Witnesses is the fewest flows on whose word it is blamed.
	Witnesses int
	// Clear means that flows which stand are known to do so elsewhere, however many they are.
	Clear bool
}

// Blame finds the queue in each link. A queue delays every flow through its link, so a link is blamed only
// for what nearly all of its flows have in common. Each Delay is left with the lag that no link explains.
// A queue of up to CrowdedLag is reported, but explains nothing.
func Blame(links []Suspect, delays []Delay) []time.Duration {
	through := crossing(len(links), len(delays), func(i int) []int { return delays[i].Links })
	excused := make([]bool, len(delays))
	var lags []time.Duration
	// queue returns what a link's flows have in common, and what is typical of them.
	queue := func(link int) (common, typical time.Duration) {
		lags = lags[:0]
		for _, i := range through[link] {
			if elsewhere := links[link].Clear && delays[i].Stands; !excused[i] && !elsewhere {
				lags = append(lags, delays[i].Lag)
			}
		}
		if len(lags) < max(1, links[link].Witnesses) || links[link].Suspicion == 0 {
			return 0, 0
		}
		slices.Sort(lags)
		return lags[min(len(lags)/5, 3+len(lags)/25)], lags[len(lags)/2]
	}

	queues, weights := make([]time.Duration, len(links)), make([]float64, len(links))
	var suspects []int
	for link := range links {
		if common, _ := queue(link); common > CrowdedLag {
			const manyWitnesses = 8
			weights[link] = links[link].Suspicion * float64(min(common, 2*SwampedLag)) * float64(min(len(lags), manyWitnesses))
			suspects = append(suspects, link)
		}
	}
	slices.SortStableFunc(suspects, func(a, b int) int { return cmp.Compare(weights[b], weights[a]) })
	for _, link := range suspects {
		common, typical := queue(link)
		if queues[link] = common; common <= CrowdedLag {
			continue
		}
		for _, i := range through[link] {
			// A full link loses packets, and a flow that waits for one again can lag by any amount.
			// It then says nothing about its other links.
			if delays[i].Lag > SwampedLag {
				excused[i], delays[i].Lag = true, 0
			}
			delays[i].Lag = max(0, delays[i].Lag-typical)
		}
	}
	for link := range links {
		if queues[link] <= CrowdedLag {
			common, _ := queue(link)
			queues[link] = min(common, CrowdedLag)
		}
	}
	return queues
}
