package pipeline

import "github.com/commonweal/swarmweave/internal/pb"

// These rules are the deal's, and the planner's model of it. See journal/780-every-volunteer-works.md.

// SpareShare is how much of an uplink may be given to microbatches that flow for so long, beside the round of the step before.
// The times are those of the peer's bytes in that round, and of a vector at one bit a value.
//
// The slowest lines end every round, so they keep a reserve. With fewer microbatches they weigh less in the average, which
// lets them send fewer bits, and they have more of their link for those.
//
// The first stage's activations must all have left well before the flow ends, and no stage hands in later. So it has less.
func SpareShare(isFirst bool, roundS, bitS, flowS float64) float64 {
	const least, reserve, lead = 0.15, 5, 0.15
	if isFirst {
		roundS += lead * flowS
	}
	return max(least, 1-(roundS*flowS+reserve*bitS*bitS)/(flowS*flowS))
}

// LeastRoundsShare is a round's, however many parcels wait.
const LeastRoundsShare = 0.5

// RoundsShare is what a round gets of one way of a link, whose peer does so many microbatches a second.
func RoundsShare(settings *pb.Pipeline, stage, stages int, rate float32, link float64) float64 {
	if !IsPositive(rate) {
		return 1
	}
	most, _ := Capacity(settings, stage, stages, 0, link)
	return max(LeastRoundsShare, 1-float64(rate)/most)
}

// A Place is where a peer stands in its stage's line: first by End, then by site, and then by Side.
type Place struct{ End, Side int }

// PlaceOf takes the peer's link, and the fastest of its stage that can be dialled. Two neighbours behind NAT need a relay, so
// such peers stand at opposite ends of successive stages' lines. But one whose traffic is little to a relay stays with its site.
// Otherwise the same microbatches would wait for a slow line in every second stage, and cross oceans to do so.
func PlaceOf(stage int, isReachable bool, link, fastest float64) Place {
	const little = 1.0 / 8
	side := 1 - 2*(stage%2)
	switch {
	case isReachable:
		return Place{}
	case link < little*fastest:
		return Place{Side: -side}
	}
	return Place{End: -side}
}
