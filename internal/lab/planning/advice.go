package planning

import (
	"math"
	"slices"
	"sort"

	"github.com/commonweal/swarmweave/internal/placement"
)

// Advice answers an organiser's first question: how long will a step take, and what would make it shorter?
// It keeps the plan as it is, so a new one may do a little better.
type Advice struct {
	TargetS float64 `json:"target_s,omitempty"`
	// RoundS is the averaging alone, and StepS has any microbatches too. With a target, they are without loss.
	RoundS float64 `json:"round_s"`
	StepS  float64 `json:"step_s"`
	// Upgrade is set if the step misses the target.
	Upgrade *Upgrade `json:"upgrade,omitempty"`
	// Precisions is by stage: what a run with that target would do, if the averaging alone takes longer without loss.
	Precisions []Precision `json:"precisions,omitempty"`
	// MissesDeadline is true if a round would not end by the deadline.
	MissesDeadline bool `json:"misses_deadline"`
}

// An Upgrade is the least speed, each way, that every peer's link needs for a step to meet the target.
type Upgrade struct {
	// Mbit is 0 if no speed would do.
	Mbit  float64  `json:"mbit"`
	Peers []string `json:"peers"` // those that have less
	StepS float64  `json:"step_s"`
}

// Advise adds advice to a report. A target of 0 is none, and one that no precision would meet is refused.
func (p *Problem) Advise(r *Report, targetS float64) error {
	plan, work := p.planOf(r.Stages, r.Idled), p.Work
	if targetS > 0 { // first see what the links do without loss
		work.TargetS, work.Noise = 0, 0
	}
	predicted, err := placement.Predict(plan, p.Swarm, work)
	if err != nil {
		return err
	}
	r.Advice = &Advice{TargetS: targetS, RoundS: predicted.RoundS, StepS: predicted.StepS, MissesDeadline: predicted.RoundS > p.asked.DeadlineS}
	if targetS > 0 && predicted.StepS > targetS {
		r.Advice.Upgrade = p.upgrade(plan, work, targetS)
	}
	if targetS > 0 && predicted.RoundS > targetS {
		r.Advice.Precisions, err = p.precisions(plan, targetS)
		r.Advice.MissesDeadline = r.Advice.MissesDeadline && err != nil // such a run has a deadline of twice its target, unless it is given a longer one
	}
	return err
}

func (p *Problem) upgrade(plan placement.Plan, work placement.Work, targetS float64) *Upgrade {
	// The speeds have two significant digits, from 1 Mbit/s to 99 Gbit/s.
	const speeds, perDecade = 450, 90
	mbit := func(i int) float64 { return float64(10+i%perDecade) * math.Pow10(i/perDecade) / 10 }
	stepS := func(i int) float64 {
		predicted, _ := placement.Predict(plan, p.raisedTo(mbit(i)), work) // it has worked on the slower links
		return predicted.StepS
	}
	least := sort.Search(speeds, func(i int) bool { return stepS(i) <= targetS })
	if least == speeds {
		return &Upgrade{StepS: stepS(speeds - 1)}
	}
	u := &Upgrade{Mbit: mbit(least), StepS: stepS(least)}
	for _, peer := range p.Swarm.Peers {
		if min(peer.Up, peer.Down) < u.Mbit*bytesPerMbit {
			u.Peers = append(u.Peers, p.name(peer.ID))
		}
	}
	return u
}

func (p *Problem) raisedTo(mbit float64) placement.Swarm {
	swarm := p.Swarm
	swarm.Peers = slices.Clone(swarm.Peers)
	for i := range swarm.Peers {
		peer := &swarm.Peers[i]
		peer.Up, peer.Down = max(peer.Up, mbit*bytesPerMbit), max(peer.Down, mbit*bytesPerMbit)
	}
	return swarm
}
