// Package steptime times a scenario's pipeline in virtual time, at sizes that package sim cannot reach.
//
// The leader's queue and roster and the workers' cores are the real ones. Links, trainers, rounds, the ledger and the planner
// are models, so its figures compare two ways of dealing, and predict no real run. See journal/1120-timing-the-step.md.
//
//	go test ./internal/lab/steptime -run Scenario -v -scenario FILE
package steptime

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

// These follow real runs (journal/945-the-last-runs-of-640.md).
const (
	// Bits a value, and the share of a line that carries payload.
	forthBits, backBits, resultBits, goodput = 4.23, 2.68, 2.95, 0.91
	// A trainer takes this long to hand its sum in, and to apply a result and ask for the next step.
	contributeS, applyS = 0.2, 0.8
	// A round ends so long after its last upload, beside the time for its result's bytes.
	roundTailS = 0.4
	// So long it takes to notice a death, a frozen trainer, and a line that has changed; and to have a new leader.
	noticeS, frozenS, estimateS, electionS = 1.6, 3, 6, 5
	// The leader's and the peers' rhythms.
	tickS, writeS, reportS = 0.1, 0.2, 0.5
)

// A Setup is one run.
type Setup struct {
	*scenario.Scenario
	// Depth is how many steps may be open.
	Depth int
	// LeastUpMbit lets peers with slower uplinks rest.
	LeastUpMbit float64
	// Misjudged is how far a peer's word on its trainer's speed is off, at most, as a share.
	Misjudged float64
	// DipsPercent of the uplinks fall in each minute, unknown to their peers, as when they serve a fetch or a household uploads.
	DipsPercent float64
	// Roughness is the most of a line, or of a path, that parcels may lack for some seconds, as a share. Rounds, grants and losses take it.
	Roughness float64
	// IsNeverEstimated keeps the scenario's throttles and slowdowns from their peers too.
	IsNeverEstimated bool
}

// A machine is a volunteer's, in bytes a second.
type machine struct {
	scenario.Peer
	stage, site        int
	up, down, computeS float64
}

// place gives each machine, the fastest first, to the stage that can do least.
func (s *Setup) place() (machines []machine) {
	for _, p := range s.StartingPeers() {
		if p.UpMbit >= s.LeastUpMbit {
			machines = append(machines, machine{
				Peer: p, site: s.Network.SiteIndex(p.Site), stage: s.Work.Stages / 2,
				up: bytesOf(p.UpMbit), down: bytesOf(p.DownMbit), computeS: s.Work.ComputeS / p.Compute,
			})
		}
	}
	slices.SortStableFunc(machines, func(a, b machine) int { return cmp.Compare(s.capacity(b, 1), s.capacity(a, 1)) })
	rates := make([]float64, s.Work.Stages)
	for i := range machines {
		m := &machines[i]
		m.stage = slices.Index(rates, slices.Min(rates))
		rates[m.stage] += s.capacity(*m, 1)
	}
	return machines
}

func bytesOf(mbit float64) float64 { return goodput * mbit * 1e6 / 8 }

func (s *Setup) parcelBytes(isGradient bool) float64 {
	switch values := float64(s.Work.ActivationValues); {
	case values == 0:
		return float64(s.Work.ActivationBytes())
	case isGradient:
		return backBits * values / 8
	default:
		return forthBits * values / 8
	}
}

// capacity is the microbatches a second that a machine can carry with a share of its line.
func (s *Setup) capacity(m machine, share float64) float64 {
	return 1 / max(m.computeS, s.lineS(m)/share)
}

// lineS is what a microbatch takes the busier way of a machine's line.
func (s *Setup) lineS(m machine) float64 {
	var sent, received float64
	if m.stage > 0 {
		sent, received = s.parcelBytes(true), s.parcelBytes(false)
	}
	if m.stage+1 < s.Work.Stages {
		sent, received = sent+s.parcelBytes(false), received+s.parcelBytes(true)
	}
	return max(sent/m.up, received/m.down)
}

// rate is what a machine's station would report, in steps whose microbatches flow for so long.
func (s *Setup) rate(m machine, flowS float64) float64 {
	const fullest = 0.92
	if s.Depth == 1 {
		return s.capacity(m, fullest)
	}
	return s.capacity(m, fullest*pipeline.SpareShare(m.stage == 0, s.partBytes(m.up)/m.up, s.vectorBytes(1)/m.up, flowS))
}

func (s *Setup) vectorBytes(bits float64) float64 { return bits * float64(s.Work.Values()) / 8 }

// partBytes is a contribution's. Slow lines send fewer bits (journal/780-every-volunteer-works.md).
func (s *Setup) partBytes(up float64) float64 {
	if !s.Work.IsLossy() {
		return s.vectorBytes(32)
	}
	const wholeLineS = 1.85
	return min(max(wholeLineS*up, s.vectorBytes(0.75)), s.vectorBytes(4.3))
}

func (s *Setup) resultBytes() float64 {
	if !s.Work.IsLossy() {
		return s.vectorBytes(32)
	}
	return s.vectorBytes(resultBits)
}

// flowS is how long the microbatches take the slowest stage, if all its trainers or lines are always busy.
func (s *Setup) flowS(machines []machine) float64 {
	rates := make([]float64, s.Work.Stages)
	for _, m := range machines {
		rates[m.stage] += s.capacity(m, 1)
	}
	return float64(s.Work.Microbatches) / slices.Min(rates)
}
