// Package stepsim runs the real cores of packages step and worker among made-up trainers, links, rounds and a ledger.
// A run replays from its seed. A judge goes by the trainers' own records.
//
// Storm makes a small run with every kind of fault, and FromScenario one that is timed like a scenario.
// The tests also search the cores exhaustively. See journal/531-searching-the-step.md.
package stepsim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

// A Setup is one run.
type Setup struct {
	Rules
	// IsVaried has every other plan take half as many microbatches again.
	IsVaried bool
	Seed     uint64
	Steps    int
	Machines []Machine
	// OneWayS is between two sites. The leader is in site LeaderSite.
	OneWayS    [][]float64
	LeaderSite int

	// ActivationValues and VectorValues are the lengths of a parcel and of a contribution, and StateBits what a joiner must fetch.
	ActivationValues, VectorValues, StateBits float64
	// NoticeS is how long a worker or a trainer is silent before it counts as lost, and RetryS how long a neighbour is before it is asked again.
	NoticeS, RetryS float64
	// WindowS is the first stage's window, in seconds of each worker's share.
	WindowS float64
	// Misjudged is how far the conductor's idea of a worker's rate is off, at most, as a share.
	Misjudged float64
	Faults
}

// A Machine is a volunteer's. One that is lost comes back once it could have fetched its state.
type Machine struct {
	worker.Config
	HasMasks          bool
	Stage, Site, GPUs int
	// Up and Down are in bits a second. ComputeS is for both passes of a microbatch.
	Up, Down, AccessS, ComputeS float64
}

// Faults are in times a minute: for each worker, or for the run.
type Faults struct {
	Deaths, Goodbyes, Restarts, Pauses, Freezes, NaNs, Poisons, Omissions, Slowdowns, Jams, Cuts, Breaks, Drops float64

	Takeovers, Shortenings, Dooms float64
	// Mishaps is the share of messages and of writes that are lost, and as many are repeated, and held up.
	Mishaps float64
}

// Storm draws a small run in which everything goes wrong.
func Storm(seed uint64) Setup {
	r := rand.New(rand.NewPCG(seed, 0))
	sometimes := func(most float64) float64 { return float64(r.IntN(2)) * most * r.Float64() }
	s := Setup{
		Rules:    Rules{step.Shape{Stages: 1 + r.IntN(4), Microbatches: 1 + r.IntN(30)}, step.Config{Depth: 1 + r.IntN(3), Patience: 5 * time.Minute}},
		IsVaried: true,
		Seed:     seed, Steps: 12, OneWayS: [][]float64{{0.001, 0.1}, {0.1, 0.001}},
		ActivationValues: 2e4, VectorValues: 1e6, StateBits: 2e7, NoticeS: 0.3 + 3*r.Float64(), RetryS: 1, WindowS: 3 * r.Float64(), Misjudged: 0.5,
		Faults: Faults{
			Deaths: sometimes(2), Goodbyes: sometimes(2), Restarts: sometimes(1), Pauses: sometimes(2), Freezes: sometimes(1), NaNs: sometimes(1),
			Slowdowns: sometimes(2), Poisons: sometimes(1), Jams: sometimes(1), Cuts: sometimes(2),
			Omissions: sometimes(2), Breaks: sometimes(1), Drops: sometimes(2),
			Takeovers: sometimes(8), Shortenings: sometimes(20), Dooms: sometimes(1), Mishaps: sometimes(0.15),
		},
	}
	s.Ring = s.Stages > 1 && r.IntN(3) == 0
	if r.IntN(6) == 0 {
		s.Forgo = 0.4
	}
	masks, once := sometimes(1.5), sometimes(1.5)*float64(r.IntN(2))
	for stage := range s.Stages {
		for range 1 + r.IntN(5) {
			s.Machines = append(s.Machines, Machine{
				Config:   worker.Config{Once: r.Float64() < once, KeptBytes: []int{0, 5 * parcelBytes, math.MaxInt32}[r.IntN(3)]},
				HasMasks: r.Float64() < masks,
				Stage:    stage, Site: r.IntN(2), GPUs: 1 + r.IntN(3), Up: 1e6 + 2e7*r.Float64(), Down: 2e7, ComputeS: 0.02 + 0.3*r.Float64(),
			})
		}
	}
	return s
}

// FromScenario takes a scenario's peers, sizes and churn, but none of its other faults. Peers below leastUpMbit rest, and so
// are left out. Links give only the share efficiency of their rates.
func FromScenario(sc *scenario.Scenario, leastUpMbit, efficiency float64) (Setup, error) {
	work := sc.Work
	if work.Microbatches == 0 || work.ActivationValues == 0 {
		return Setup{}, errors.New("the scenario has no step to time: give its work `microbatches` and `activation_values`")
	}
	s := Setup{
		Rules: Rules{step.Shape{Stages: work.Stages, Microbatches: work.Microbatches}, step.Config{Depth: 1, Patience: scenario.Seconds(work.DeadlineS)}},
		Seed:  sc.Seed, Steps: work.Rounds, LeaderSite: sc.Network.SiteIndex(sc.CoordinatorSites[0]),
		ActivationValues: float64(work.ActivationValues), VectorValues: float64(work.Values()), StateBits: 8e6 * work.StateMB,
		NoticeS: 3, RetryS: 10, WindowS: 6, Faults: Faults{Deaths: sc.Churn.PercentPerMinute / 100},
	}
	if work.Overlap {
		s.Depth = 2
	}
	for _, row := range sc.Network.RTTMs {
		oneWay := slices.Clone(row)
		for i := range oneWay {
			oneWay[i] /= 2000
		}
		s.OneWayS = append(s.OneWayS, oneWay)
	}
	for _, p := range sc.StartingPeers() {
		if p.UpMbit >= leastUpMbit {
			s.Machines = append(s.Machines, Machine{
				Config: worker.Config{KeptBytes: math.MaxInt32}, Site: sc.Network.SiteIndex(p.Site), GPUs: 1,
				Up: 1e6 * efficiency * p.UpMbit, Down: 1e6 * efficiency * p.DownMbit, AccessS: p.AccessMs / 2000, ComputeS: work.ComputeS / p.Compute,
			})
		}
	}
	if len(s.Machines) < s.Stages {
		return Setup{}, errors.New("fewer peers work than there are stages: let slower uplinks work, or add peers")
	}
	s.place()
	return s, nil
}

// Validate says what is wrong with a setup that somebody has changed.
func (s *Setup) Validate() error {
	isShare := func(x float64) bool { return x >= 0 && x < 1 }
	switch {
	case s.Steps <= warmSteps || s.Depth < 1:
		return fmt.Errorf("a run needs more than %d steps, and a depth of at least 1", warmSteps)
	case !isShare(s.Misjudged) || !isShare(s.Forgo) || !isShare(s.Deaths) || !isShare(s.Goodbyes) || !isShare(s.Slowdowns) || !isShare(s.Jams):
		return errors.New("shares must be from 0 to below 1, and percentages from 0 to below 100")
	case !(s.NoticeS > 0 && s.WindowS > 0 && s.Machines[0].Up > 0):
		return errors.New("the notice, the window and the efficiency must be above 0")
	}
	return nil
}

func (s *Setup) rulesOf(plan uint64) Rules {
	rules := s.Rules
	if s.IsVaried && plan%2 == 0 {
		rules.Microbatches += rules.Microbatches / 2
	}
	return rules
}

// place gives each machine, the fastest first, to the stage that can do least. Then it lines the stages up by site.
func (s *Setup) place() {
	inMiddle := func(m Machine) float64 {
		m.Stage = s.Stages / 2
		return s.capacity(m, math.Inf(1))
	}
	slices.SortStableFunc(s.Machines, func(a, b Machine) int { return cmp.Compare(inMiddle(b), inMiddle(a)) })
	rates := make([]float64, s.Stages)
	for i := range s.Machines {
		m := &s.Machines[i]
		m.Stage = slices.Index(rates, slices.Min(rates))
		rates[m.Stage] += s.capacity(*m, math.Inf(1))
	}
	slices.SortStableFunc(s.Machines, func(a, b Machine) int { return cmp.Compare(a.Site, b.Site) })
}

// Today's bits a value, as measured in the real job. A slow line contributes with fewer, so as to take uploadS.
const (
	forthBits, backBits             = 4.23, 2.68
	mostPartBits, leastPartBits     = 3.21, 0.75
	resultBits, uploadS             = 2.95, 1.5
	contributeS, applyS, roundTailS = 0.4, 0.35, 0.3
)

func (s *Setup) contributionBits(m Machine) float64 {
	return min(max(uploadS*m.Up, leastPartBits*s.VectorValues), mostPartBits*s.VectorValues)
}

// resultS is how long a stage's uplinks take to give each of its machines the result, if they share that by rate.
func (s *Setup) resultS(stage int) float64 {
	var count, up float64
	for _, m := range s.Machines {
		if m.Stage == stage {
			count, up = count+1, up+m.Up
		}
	}
	return max(0, count-1) * resultBits * s.VectorValues / up
}

// capacity is the microbatches a second that a machine can carry, if it must also average once in stepS.
func (s *Setup) capacity(m Machine, stepS float64) float64 {
	bits := 0.0
	if m.Stage > 0 || s.Ring {
		bits += backBits * s.ActivationValues
	}
	if m.Stage < s.Stages-1 || s.Ring {
		bits += forthBits * s.ActivationValues
	}
	free := 1.0
	if !math.IsInf(stepS, 1) {
		free = max(0.05, 1-(s.contributionBits(m)/m.Up+s.resultS(m.Stage))/stepS)
	}
	return min(float64(m.GPUs)/m.ComputeS, free*m.Up/bits)
}

// FloorS is the step of these machines if every link and trainer were always busy, which no way of routing can beat.
func (s *Setup) FloorS() float64 {
	low, high := 0.0, 1e4
	for high-low > 0.01 {
		stepS, rates := (low+high)/2, make([]float64, s.Stages)
		for _, m := range s.Machines {
			rates[m.Stage] += s.capacity(m, stepS)
		}
		if slices.Min(rates)*stepS < float64(s.Microbatches) {
			low = stepS
		} else {
			high = stepS
		}
	}
	return high
}
