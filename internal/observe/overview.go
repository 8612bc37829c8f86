package observe

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// An Overview is the whole run in one look.
type Overview struct {
	Name        string  `json:"name"`
	AtMs        int64   `json:"at_ms"`
	VectorBytes uint64  `json:"vector_bytes"`
	DeadlineS   float64 `json:"deadline_s"`
	TargetS     float64 `json:"target_s,omitempty"`
	// LearningRateFactor is the organiser's, in the newest plan.
	LearningRateFactor float64 `json:"learning_rate_factor"`
	// Step is the one that the hindmost stage is at.
	Step uint64 `json:"step"`
	Plan uint64 `json:"plan"`

	Terms    Terms    `json:"terms"`
	Health   Health   `json:"health"`
	Learning Learning `json:"learning"`
	// InTouch says that a conductor has been seen lately.
	InTouch bool `json:"in_touch"`
	// Pacing is the round that the last step waited for longest, or nil.
	Pacing *Round `json:"pacing,omitempty"`
	// WaitS and Ratio, which is the wait over the floor, are medians of the last few steps.
	WaitS float64 `json:"wait_s"`
	Ratio float64 `json:"ratio"`
	// PeerBytesPerS is what the busiest peer has lately moved, up and down together.
	PeerBytesPerS float64 `json:"peer_bytes_per_s"`

	Suspects []Suspect `json:"suspects,omitempty"`
	Fleet    Fleet     `json:"fleet"`

	Peers        map[string]int `json:"peers"` // by state
	Coordinators []Coordinator  `json:"coordinators"`
	Archive      *Archive       `json:"archive,omitempty"`
	// Checkpoints are by stage. Pipelined stages have theirs of the same steps.
	Checkpoints []Checkpointing `json:"checkpoints,omitempty"`
	Pipelined   bool            `json:"pipelined,omitempty"`
	Losses      []Stall         `json:"losses,omitempty"`
	LastHolders []LastHolder    `json:"last_holders,omitempty"`
	Stages      []Stage         `json:"stages"`
	Totals      Totals          `json:"totals"`
	Rounds      []*Round        `json:"rounds,omitempty"`
	Notes       []Note          `json:"notes,omitempty"`
}

// The states of a coordinator.
const (
	Conducting = "conducting"
	StandingBy = "standing by"
	Missing    = "missing"
)

// A Coordinator is one of the run's, as the conductor sees it, or without one the coordinator that is asked.
type Coordinator struct {
	Address string `json:"address"`
	State   string `json:"state"`
}

// recentSteps are those by which the run is judged.
const recentSteps = 5

// Overview sums the record up. Coordinators are all the run's, whether or not they are up.
func (r *Record) Overview(now time.Time, coordinators []string) Overview {
	o := Overview{
		Name: Printable(r.settings.Name), AtMs: now.UnixMilli(), VectorBytes: r.glance.GetVectorBytes(), DeadlineS: r.deadlineS(), TargetS: r.targetS(),
		LearningRateFactor: cmp.Or(r.lastPlan.GetControls().GetLearningRateFactor(), 1),
		InTouch:            !r.isBlind(now), Plan: r.glance.GetNewestPlan(), Peers: map[string]int{Member: 0, Out: 0, Resting: 0, Waiting: 0, Silent: 0}, Stages: []Stage{},
		PeerBytesPerS: r.traffic.busiest(), Totals: r.totals, Rounds: slices.Clone(r.rounds), Notes: slices.Clone(r.notes),
	}
	o.Totals.Drops, o.Totals.Causes, o.Totals.Faults = maps.Clone(r.totals.Drops), maps.Clone(r.totals.Causes), maps.Clone(r.totals.Faults)
	for _, p := range r.peers {
		if p.State != Departed {
			o.Peers[p.State]++
		}
	}
	for index, stage := range r.glance.GetStages() {
		o.Stages = append(o.Stages, r.stage(index, stage))
		o.Step = min(cmp.Or(o.Step, stage.Step), stage.Step)
	}
	for _, address := range coordinators {
		o.Coordinators = append(o.Coordinators, Coordinator{address, r.stateOf(address, o.InTouch)})
	}
	o.WaitS, o.Ratio = r.medians()
	o.Pacing = r.pacing(o.Step - 1)
	o.Archive, o.Losses, o.LastHolders = r.archive(now), r.describeLosses(), r.lastHolders()
	o.Checkpoints, o.Pipelined = r.checkpointing(), r.settings.GetPipeline().GetMicrobatches() > 0
	o.Suspects = r.suspects()
	o.Health = r.health(now, o)
	o.Learning = r.learning(now, o.Health.Verdict)
	return o
}

// stateOf places a coordinator among those that the conductor has heard of, of which it is itself the first.
func (r *Record) stateOf(address string, inTouch bool) string {
	switch at := slices.Index(r.glance.GetCoordinators(), address); {
	case at == 0 && inTouch:
		return Conducting
	case at > 0:
		return StandingBy
	}
	return Missing
}

// medians are those of the recent rounds' waits, and of their waits over their floors.
func (r *Record) medians() (waitS, ratio float64) {
	var waits, ratios []float64
	for _, round := range r.recent() {
		if round.Aborted == "" {
			waits = append(waits, round.WaitS)
		}
		if round.FloorS > 0 {
			ratios = append(ratios, round.WaitS/round.FloorS)
		}
	}
	return median(waits), rounded(median(ratios))
}

func (r *Record) recent() []*Round {
	return slices.DeleteFunc(slices.Clone(r.rounds), func(round *Round) bool { return round.Step+recentSteps <= r.lastStep(round.Stage) })
}

func median(figures []float64) float64 {
	if len(figures) == 0 {
		return 0
	}
	slices.Sort(figures)
	return figures[len(figures)/2]
}
