package placement

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/placement/search"
)

// With overlap, a step's microbatches run while the step before is averaged. Two steps are open, so each has the time of two
// for its microbatches and its round. And every link carries one step's activations, parts and results in the time of one.

// These are fitted to simulated and real steps. See journal/780-every-volunteer-works.md.
const (
	// crowding is how far a step is from the best order of its two halves, as a share of it.
	crowding = 0.25
	// roundsShare is the speed of a round beside microbatches, as a share of its speed alone. In the first stage all the next
	// step's activations are ready at once, so a slow line has them waiting throughout.
	roundsShare, firstRoundsShare = 0.55, 0.42
	// The slowest stage's bound sets the step. But queues bridge only a few seconds, so others that are nearly as slow add a little.
	// This is the power of the norm that sums them up.
	sharpness = 40
	// queueing is the part of filling and draining that the step before does not hide.
	queueing = 0.7
)

// overlappedS is the step. All stages flow at the slowest one's pace. A late one has its last gradient sooner, and so has
// longer for its round.
func overlappedS(stages []load, inTurn []timing, boundaries []search.Boundary) float64 {
	var roundS, endingS, powers float64
	for i := range stages {
		powers += math.Pow(max(stages[i].carryS, inTurn[i].busyS), sharpness)
	}
	flowS := math.Pow(powers, 1.0/sharpness)
	timings := slices.Repeat([]timing{{busyS: flowS}}, len(stages))
	pipe(timings, stages, boundaries)
	for i := range stages {
		share := roundsShare
		if stages[i].post == alone { // no parcels cross its links
			share = 1
		} else if stages[i].isFirst {
			share = firstRoundsShare
		}
		ownS := stages[i].roundS + stages[i].transferS*(1/share-1)
		roundS, endingS = max(roundS, ownS), max(endingS, queueing*(timings[i].doneS-flowS)+ownS)
	}
	carryS := max(flowS, roundS)
	halfS := (carryS + endingS) / 2
	return later(carryS, halfS, crowding*halfS)
}

// carryS is the least time in which a stage's computers and links get through a step's microbatches and its round together.
// Newton's method finds it, from below.
func (m *model) carryS(peers []int, l *load) float64 {
	const mostTurns, closeEnough = 8, 1e-3
	seconds := max(l.busyS, wireOverhead*l.transferS)
	if l.post == alone || m.work.ActivationBytes == 0 || len(peers) < 2 {
		return seconds
	}
	o, carriers := m.owning(peers, l), make([]carrier, 0, 96) // on the stack
	for _, i := range peers {
		if p := &m.peers[i]; p.serves {
			carriers = append(carriers, m.carrier(p, l, o))
		}
	}
	for range mostTurns {
		var can yield
		for i := range carriers {
			can = can.plus(carriers[i].canDo(seconds))
		}
		lacking := float64(m.work.Microbatches) - can.amount
		if lacking < closeEnough*can.amount || can.perS == 0 {
			break
		}
		seconds += lacking / can.perS
	}
	return seconds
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

// A carrier is a worker beside its round.
type carrier struct {
	isFirst                bool
	most, upRate, downRate float64 // microbatches a second: by its trainer and its paths, and by each way of its link
	upS, downS, bitS       float64 // for the round's bytes, and for an upload of one bit a value
}

func (m *model) carrier(p *peer, l *load, o owning) carrier {
	up, down := m.work.traffic(l.post)
	perUp, perDown := 1/(up*(1+linkOverhead)), 1/(down*(1+linkOverhead))
	upRate, downRate := p.pipelineLink()
	upBytes, downBytes := o.bytes(p)
	return carrier{
		most: min(p.rate[alone], upRate*perUp, downRate*perDown), upRate: p.Up * perUp, downRate: p.Down * perDown,
		upS: upBytes / p.Up, downS: downBytes / p.Down, bitS: m.work.bitBytes() / p.Up, isFirst: l.isFirst,
	}
}

// canDo counts its microbatches in some time.
func (c *carrier) canDo(seconds float64) yield {
	upload := yield{pipeline.SpareShare(c.isFirst, c.upS, c.bitS, seconds) * seconds * c.upRate, c.upRate}
	download := yield{max(0, seconds-c.downS) * c.downRate, c.downRate}
	return upload.atMost(download).atMost(yield{c.most * seconds, c.most})
}
