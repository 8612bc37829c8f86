package planning

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/commonweal/swarmweave/internal/placement"
)

// A Report is a plan with its explanation. Its JSON is what `swarmweave plan --json` prints.
type Report struct {
	Version    int                  `json:"version"`
	Stages     [][][]string         `json:"stages"`
	Prediction placement.Prediction `json:"prediction"`
	// Parameters are those of the model, if the work was worked out from one.
	Parameters float64 `json:"parameters,omitempty"`
	// Neighbours has, for each boundary, the pairs that exchange microbatches: a peer of the stage before it and one of the stage after.
	Neighbours [][][]string `json:"neighbours,omitempty"`
	// Idled are the peers that rest, as their links would cost more than their work brings.
	Idled []string `json:"idled,omitempty"`
	// Spares keep their stage's state, and work only if its other peers cannot.
	Spares []string `json:"spares,omitempty"`
	// Moved are the peers whose stage differs from that in the previous plan.
	Moved   []string `json:"moved,omitempty"`
	Slowest *Slowest `json:"slowest,omitempty"`
	// RandomStepS is the predicted step if the peers were dealt to the stages by chance.
	RandomStepS float64  `json:"random_step_s"`
	Outlook     *Outlook `json:"outlook,omitempty"`
	Advice      *Advice  `json:"advice,omitempty"`
}

// Slowest says what the contributors with the slowest uplinks cost.
type Slowest struct {
	Peers  []string `json:"peers"`
	UpMbit float64  `json:"up_mbit"` // the fastest among them
	// StepWithoutS is the predicted step of the other peers, placed anew.
	StepWithoutS float64 `json:"step_without_s"`
}

// Load reads the version and the stages of a report saved as JSON.
func Load(path string) (*Report, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the previous plan: %w", err)
	}
	var saved struct {
		Version int
		Stages  [][][]string
		Idled   []string
	}
	if err := json.Unmarshal(text, &saved); err != nil {
		return nil, fmt.Errorf("%s is not a plan: give the output of `swarmweave plan --json`: %w", path, err)
	}
	if len(saved.Stages) == 0 {
		return nil, fmt.Errorf("%s has no stages: give the output of `swarmweave plan --json`", path)
	}
	return &Report{Version: saved.Version, Stages: saved.Stages, Idled: saved.Idled}, nil
}

// Plan places the swarm, or replans it if there is a previous report. The version rises only if the plan changes.
func (p *Problem) Plan(previous *Report, seed uint64) (*Report, error) {
	if err := placement.Feasible(p.Swarm, p.Work); err != nil {
		return nil, fmt.Errorf("no plan can work: %w", err)
	}
	previous = cmp.Or(previous, &Report{})
	before := p.planOf(previous.Stages, previous.Idled)
	plan, err := placement.Replan(before, p.Swarm, p.Work, seed)
	if err != nil {
		return nil, err
	}
	r := &Report{Version: previous.Version, Stages: translate(plan.Stages, p.name), Moved: each(plan.Moved(before), p.name)}
	if r.Idled = each(plan.Idled, p.name); !plan.Equal(before) {
		r.Version++
	}
	if r.Prediction, err = placement.Predict(plan, p.Swarm, p.Work); err != nil {
		return nil, err
	}
	r.Spares = each(slices.Sorted(maps.Keys(r.Prediction.Spares)), p.name)
	for _, stage := range r.Prediction.Stages {
		if len(stage.Neighbours) > 0 {
			r.Neighbours = append(r.Neighbours, each(stage.Neighbours, func(pair [2]uint64) []string { return each(pair[:], p.name) }))
		}
	}
	random, err := placement.Random(p.Swarm, p.Work, seed)
	if err != nil {
		return nil, err
	}
	if r.RandomStepS, err = stepS(random, p.Swarm, p.Work); err != nil {
		return nil, err
	}
	if len(plan.Idled) == 0 {
		r.Slowest, err = p.slowest(plan, seed)
	}
	return r, err
}

// slowestSpread is how far above the very slowest uplink a peer still counts as one of the slowest.
const slowestSpread = 1.25

// slowest returns nil if the swarm could not do without its slowest peers.
func (p *Problem) slowest(plan placement.Plan, seed uint64) (*Slowest, error) {
	contributors := slices.DeleteFunc(slices.Clone(p.Swarm.Peers), func(peer placement.Peer) bool { return !peer.Serves(p.Work) })
	least := slices.Min(each(contributors, func(peer placement.Peer) float64 { return peer.Up }))
	slowest := &Slowest{}
	rest := p.Swarm.Filter(func(peer placement.Peer) bool {
		if !peer.Serves(p.Work) || peer.Up > slowestSpread*least {
			return true
		}
		slowest.Peers, slowest.UpMbit = append(slowest.Peers, p.name(peer.ID)), max(slowest.UpMbit, peer.Up/bytesPerMbit)
		return false
	})
	if able := placement.Feasible(rest, p.Work) == nil; !able {
		return nil, nil
	}
	// One replan's few moves would blame their absence for stages that are merely left uneven.
	work := p.Work
	work.MovesAreFree = true
	plan, err := placement.Replan(plan, rest, work, seed)
	if err != nil {
		return nil, err
	}
	slowest.StepWithoutS, err = stepS(plan, rest, work)
	return slowest, err
}

func stepS(plan placement.Plan, swarm placement.Swarm, work placement.Work) (float64, error) {
	prediction, err := placement.Predict(plan, swarm, work)
	return prediction.StepS, err
}
