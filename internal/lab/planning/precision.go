package planning

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/planner"
	"github.com/commonweal/swarmweave/internal/allreduce/precision"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/placement"
	"github.com/commonweal/swarmweave/internal/vector"
)

// goodput is the share of a line that TCP's payload gets, in packets of 1,500 bytes.
const goodput = 1448.0 / 1500

// A Precision is how finely one stage would average under a target.
type Precision struct {
	Peers      []PeerPrecision `json:"peers"`
	ResultBits int             `json:"result_bits"`
	// Noise is what the codings add, as a share of the noise that independent gradients leave in their average.
	// LongerNoise is the same with twice the target.
	Noise       float64 `json:"noise"`
	LongerNoise float64 `json:"longer_noise"`
}

// A PeerPrecision is the mean bits a value that a peer would send, and its part of the stage's noise.
type PeerPrecision struct {
	Name  string  `json:"name"`
	Bits  float64 `json:"bits"`
	Noise float64 `json:"noise"`
}

// precisions chooses each stage's as a run with `init --target` would. It refuses a target that some stage cannot meet.
func (p *Problem) precisions(plan placement.Plan, targetS float64) (stages []Precision, err error) {
	leastS := 0.0
	for _, groups := range plan.Stages {
		situation, ids := p.situation(groups, targetS), slices.Concat(groups...)
		choice, least := situation.Plan()
		noise, byPeer := situation.Noise(choice)
		stage := Precision{ResultBits: int(choice.Result.Nominal()), Noise: noise}
		for i, id := range ids {
			if situation.Peers[i].Sends {
				stage.Peers = append(stage.Peers, PeerPrecision{p.name(id), choice.Codings[i].MeanBits(), byPeer[i]})
			}
		}
		situation.Target *= 2
		choice, _ = situation.Plan()
		stage.LongerNoise, _ = situation.Noise(choice)
		stages, leastS = append(stages, stage), max(leastS, least)
	}
	if leastS > targetS {
		return nil, fmt.Errorf("these links cannot average in %s, even at 1 bit a value: the least that they can is --target %v",
			roughly(targetS), time.Duration(math.Ceil(leastS))*time.Second)
	}
	return stages, nil
}

func (p *Problem) situation(groups [][]uint64, targetS float64) precision.Situation {
	values := int(p.asked.VectorMB * bytesPerMB / vector.ValueBytes)
	s := precision.Situation{Target: targetS, Vector: vector.Layout{Values: values, ChunkValues: vector.ChunkValues}.Quantized(allreduce.LeastResultBits)}
	s.Chunks, s.MostOwners, s.LastCall = s.Vector.Chunks(), p.Work.GroupMax, math.Inf(1)
	var indices []int
	for group, ids := range groups {
		for _, id := range ids {
			index := slices.IndexFunc(p.Swarm.Peers, func(peer placement.Peer) bool { return peer.ID == id })
			peer, owning := p.Swarm.Peers[index], planner.Cannot
			if peer.Reachable && peer.Aggregates {
				owning = planner.Takes
			}
			s.Peers, s.Owning = append(s.Peers, forecast.Peer{Group: group, Sends: peer.Contributes, Receives: true}), append(s.Owning, owning)
			s.Rates, s.Pulls, s.Shared = append(s.Rates, goodput*peer.Up, goodput*peer.Down), append(s.Pulls, p.weights[id]), append(s.Shared, peer.Port)
			indices = append(indices, index)
			s.RoundTrip = max(s.RoundTrip, p.Swarm.RTT(indices[0], index).Seconds())
		}
	}
	for i, port := range s.Shared {
		if port > 0 {
			s.Shared[i] = len(s.Rates) + 2*(port-1)
		}
	}
	for port := range len(p.Swarm.Ports) {
		s.Rates = append(s.Rates, goodput*p.Swarm.Ports[port+1].Up, goodput*p.Swarm.Ports[port+1].Down)
	}
	s.Proven = s.Rates
	return s
}

// String lists the peers that send alike together, the coarsest first.
func (p Precision) String() string {
	if p.Noise == 0 {
		return "nothing is lost.\n"
	}
	var text strings.Builder
	fmt.Fprintf(&text, "the result has %d bits a value. The codings add %.2g%% to the gradients' noise, and would add %.2g%% with twice the target.\n",
		p.ResultBits, 100*p.Noise, 100*p.LongerNoise)
	bits := each(p.Peers, func(peer PeerPrecision) float64 { return peer.Bits })
	slices.Sort(bits)
	rows := []string{"bits\tpeers\tnoise\t\n"}
	for _, alike := range slices.Compact(bits) {
		var names []string
		noise := 0.0
		for _, peer := range p.Peers {
			if peer.Bits == alike {
				names, noise = append(names, peer.Name), noise+peer.Noise
			}
		}
		rows = append(rows, fmt.Sprintf("%.2f\t%d\t%.3f%%\t  %s\n", alike, len(names), 100*noise, scenario.Some(names)))
	}
	return text.String() + aligned(rows)
}
