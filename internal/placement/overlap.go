package placement

import "math"

// With overlap, a step's microbatches run while the step before is averaged. Two steps are open, so each has the time of two
// for its microbatches and its round. And every link carries one step's activations, parts and results in the time of one.

const (
	// ackShare of a download goes up again.
	ackShare = 0.018
	// crowding is how far a step is from the best order of its two halves, as a share of it.
	crowding = 0.25
	// roundsShare is the speed of a round beside microbatches, as a share of its speed alone.
	roundsShare = 0.7
	// fullest is how busy the busiest stage can be kept, as queues run empty.
	fullest = 0.98
	// The slowest stage's bound sets the step. But queues bridge only a few seconds, so others that are nearly as slow add a little.
	// This is the power of the norm that sums them up.
	sharpness = 24
	// queueing is how much longer it takes to drain beside the next step's microbatches.
	queueing = 1.6
)

// overlappedS is the step, given how long it would be if its halves took turns.
func overlappedS(stages []load, timings []timing, inTurnS float64) float64 {
	var busiestS, roundS, powers float64
	for i := range stages {
		busiestS, roundS = max(busiestS, timings[i].busyS), max(roundS, stages[i].roundS)
		powers += math.Pow(max(stages[i].carryS, timings[i].busyS), sharpness)
	}
	carryS := max(math.Pow(powers, 1.0/sharpness)/fullest, roundS/roundsShare)
	halfS := (carryS + queueing*(inTurnS-busiestS-roundS) + roundS/roundsShare) / 2
	return min(inTurnS, later(carryS, halfS, crowding*halfS))
}

// carryS is the least time in which a stage's computers and links get through a step's microbatches and its round together.
// What they can do in some time is concave in it, so Newton's method gets there from below.
func (m *model) carryS(peers []int, l *load) float64 {
	const mostTurns, closeEnough = 8, 1e-3
	seconds := max(l.busyS, wireOverhead*l.transferS)
	if l.post == alone || m.work.ActivationBytes == 0 || len(peers) < 2 {
		return seconds
	}
	for range mostTurns {
		can := m.canDo(peers, l.post, seconds)
		lacking := float64(m.work.Microbatches) - can.amount
		if lacking < closeEnough*can.amount || can.perS == 0 {
			break
		}
		seconds += lacking / can.perS
	}
	return min(seconds, l.busyS+wireOverhead*l.transferS) // guests may do the owning
}

// A yield is an amount that can be had in some time, and how fast it grows with that.
type yield struct{ amount, perS float64 }

func (y yield) plus(other yield) yield { return yield{y.amount + other.amount, y.perS + other.perS} }

func (y yield) atMost(other yield) yield {
	if other.amount < y.amount {
		return other
	}
	return y
}

// canDo counts the microbatches that some peers can do in a time, beside their round. Owners use first what their computers
// leave of their links.
func (m *model) canDo(peers []int, at post, seconds float64) yield {
	up, down := m.work.traffic(at)
	up, down, result := up*(1+linkOverhead), down*(1+linkOverhead), m.resultBytes()
	spare := func(rate, bytes, each float64) yield {
		return yield{(rate*seconds - wireOverhead*bytes) / each, rate / each}
	}
	var all, besideOwning yield
	parts := 0.0
	for _, i := range peers {
		p := &m.peers[i]
		link := spare(p.Up, p.partBytes+ackShare*result, up).atMost(spare(p.Down, result, down))
		own := yield{}
		if p.serves {
			upRate, downRate := p.pipelineLink()
			rate := min(p.rate[alone], upRate/up, downRate/down)
			own = link.atMost(yield{rate * seconds, rate})
		}
		if all, parts = all.plus(own), parts+p.partBytes; p.owns {
			own = link
		}
		besideOwning = besideOwning.plus(own)
	}
	others := float64(len(peers) - 2) // an owner sends nothing to itself, and its own part is counted already
	besideOwning.amount -= wireOverhead * others * max(result, parts/float64(len(peers))) / max(up, down)
	return all.atMost(besideOwning)
}
