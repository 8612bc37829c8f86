package dealer

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

// What crossing a boundary and coming back is taken to add to a microbatch's way.
const roundTripS = 0.2

// A node is a peer that is there. Its rate is 0 if it takes no microbatches, but it may still relay.
type node struct {
	Peer
	rate, serviceS float64
	// These are by finished tasks alone, so one that hangs does not change them.
	timedRate, timedServiceS float64
	released                 bool
	load                     *pb.Load // nil until it has reported on this step
}

func (n node) works() bool { return n.rate > 0 }

func (n node) stays() bool { return !n.released }

// isOpen reports whether it would take a microbatch now.
func (n node) isOpen() bool { return n.stays() && pipeline.IsOpen(n.load) }

// nodes describes the peers that are present, stage by stage.
func (d *Dealer) nodes(stages [][]Peer) [][]node {
	usualS := meanComputeS(stages)
	nodes := make([][]node, len(stages))
	for stage, peers := range stages {
		for _, p := range peers {
			if p.Present {
				n := node{Peer: p, released: d.released[p.ID] || d.shift(p).GetEarly(), load: d.shift(p).GetLoad()}
				if d.Pipeline.EqualMicrobatches {
					n.LeadS = 0
				}
				n.rate, n.serviceS = d.capacityOf(p, stage, usualS)
				n.timedRate, n.timedServiceS = d.timedCapacityOf(p, stage, usualS)
				nodes[stage] = append(nodes[stage], n)
			}
		}
		if d.Pipeline.EqualMicrobatches {
			level(nodes[stage])
		}
	}
	return nodes
}

// capacityOf is the peer's own word, once its trainer works on the step and has been timed.
func (d *Dealer) capacityOf(p Peer, stage int, usualS float64) (rate, serviceS float64) {
	shift := d.shift(p)
	if load := shift.GetLoad(); p.TakesMicrobatches() && d.begun && shift.GetAsked() && pipeline.IsSound(load) && !load.Guessed {
		return float64(load.Rate), float64(load.ServiceS)
	}
	return d.timedCapacityOf(p, stage, usualS)
}

// timedCapacityOf takes a peer that has not been timed to be as fast as is usual.
func (d *Dealer) timedCapacityOf(p Peer, stage int, usualS float64) (rate, serviceS float64) {
	if !p.TakesMicrobatches() {
		return 0, 0
	}
	computeS, link := positiveOr(p.Shift.GetComputeS(), usualS), p.Link
	if shift := d.shift(p); d.begun { // it knows itself better by now
		computeS, link = positiveOr(shift.GetRecentComputeS(), computeS), positiveOr(shift.GetLink(), link)
	}
	return pipeline.Capacity(d.Pipeline, stage, d.stages, computeS, link)
}

func positiveOr(figure float32, otherwise float64) float64 {
	if pipeline.IsPositive(figure) {
		return float64(figure)
	}
	return otherwise
}

// meanComputeS is that of the peers that have been timed, but for the slowest: its word may be as high as it likes.
func meanComputeS(stages [][]Peer) float64 {
	var sumS, slowestS, timed float64
	for _, p := range slices.Concat(stages...) {
		if computeS := p.Shift.GetComputeS(); pipeline.IsPositive(computeS) {
			sumS, slowestS, timed = sumS+min(slowestS, float64(computeS)), max(slowestS, float64(computeS)), timed+1
		}
	}
	return sumS / max(1, timed-1)
}

// level holds a stage to the rate of its slowest peer that takes microbatches.
func level(stage []node) {
	slowest := math.Inf(1)
	for _, n := range stage {
		if n.TakesMicrobatches() {
			slowest = min(slowest, n.timedRate)
		}
	}
	for i := range stage {
		stage[i].rate, stage[i].timedRate = min(stage[i].rate, slowest), min(stage[i].timedRate, slowest)
	}
}

// capacity returns the microbatches a second that the pipeline can carry, and the time that one takes to go
// through and back with short queues.
func capacity(nodes [][]node) (rate, throughS float64) {
	rate = math.Inf(1)
	for _, stage := range nodes {
		var stageRate, busy float64
		for _, n := range stage {
			if n.rate > 0 {
				stageRate, busy = stageRate+n.rate, busy+max(1, n.rate*n.serviceS)
			}
		}
		if rate = min(rate, stageRate); stageRate > 0 {
			throughS += busy/stageRate + roundTripS
		}
	}
	return rate, throughS
}

func index(nodes [][]node) map[uint64]node {
	byID := map[uint64]node{}
	for _, n := range slices.Concat(nodes...) {
		byID[n.ID] = n
	}
	return byID
}

func working(stage []node) []node { return those(stage, node.works) }

func those(stage []node, keep func(node) bool) []node {
	return slices.DeleteFunc(slices.Clone(stage), func(n node) bool { return !keep(n) })
}

// only returns the pipeline as it would be with some of its peers.
func only(nodes [][]node, keep func(node) bool) [][]node {
	kept := make([][]node, len(nodes))
	for stage := range nodes {
		kept[stage] = those(nodes[stage], keep)
	}
	return kept
}

func canMeet(a, b node) bool { return a.Address != "" || b.Address != "" }
