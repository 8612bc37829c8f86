package planning

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/placement"
)

// A Design is one way to train a model on a swarm, and what it would give. One that too few GPUs can hold has no step.
type Design struct {
	Stages   int     `json:"stages"`
	Shorter  float64 `json:"shorter"`
	MemoryGB float64 `json:"gpu_gb"`

	StepS      float64 `json:"step_s,omitempty"`
	TokensPerS float64 `json:"tokens_per_s,omitempty"`
	Kinds      []Kind  `json:"kinds,omitempty"`
}

// A Comparison has the designs in the order of their stages.
type Comparison struct {
	Designs []Design `json:"designs"`
}

// Compare plans for each number of stages and length of vector that the training leaves open, by having 0 for it.
func Compare(m Model, t Training, problemOf func(Training) (*Problem, error), seed uint64) (*Comparison, error) {
	stageCounts := slices.DeleteFunc([]int{1, 2, 4, 8, 16}, func(n int) bool { return float64(n) > m.Layers })
	var c Comparison
	for _, stages := range givenOr(t.Stages, stageCounts) {
		for _, shorter := range givenOr(t.Shorter, []float64{1, 8, 32}) {
			own := t
			own.Stages, own.Shorter = stages, shorter
			design, err := m.design(own, problemOf, seed)
			if err != nil {
				return nil, err
			}
			c.Designs = append(c.Designs, design)
		}
	}
	return &c, nil
}

func givenOr[T comparable](given T, usual []T) []T {
	if given == *new(T) {
		return usual
	}
	return []T{given}
}

func (m Model) design(t Training, problemOf func(Training) (*Problem, error), seed uint64) (Design, error) {
	d := Design{Stages: t.Stages, Shorter: t.Shorter, MemoryGB: m.MemoryGB(t)}
	p, err := problemOf(t)
	if errors.Is(err, ErrTooFew) {
		return d, nil
	} else if err != nil {
		return d, err
	}
	plan, err := placement.Place(p.Swarm, p.Work, seed)
	if err != nil {
		return d, err
	}
	predicted, err := placement.Predict(plan, p.Swarm, p.Work)
	if err != nil {
		return d, err
	}
	d.StepS, d.TokensPerS, d.Kinds = predicted.StepS, p.stepTokens()/predicted.StepS, p.kinds(plan, predicted)
	return d, nil
}

const unknowns = `
A token is not worth the same in each line, and plan cannot tell what yours will teach.
A Llama of 36M parameters needed 1.2 times Muon's steps with vectors 8 times shorter, and 1.5 times at 32.
Overlap, a large batch and a narrow boundary cost more. No larger model has been tried.
So take short vectors only if they are at least twice as fast here, and compare the losses of two short runs.
`

// String has a line for each design, and names the fastest for each length of vector.
func (c *Comparison) String() string {
	rows := []string{"stages\tshorter\tGB on a GPU\ta step\ttokens a second\tat work\tslowest uplink\tGB a month\t\n"}
	var fastest []Design
	for _, d := range c.Designs {
		rows = append(rows, fmt.Sprintf("%d\t%g\t%.0f\t%s\t\n", d.Stages, d.Shorter, d.MemoryGB, d.outcome()))
		switch i := slices.IndexFunc(fastest, func(other Design) bool { return other.Shorter == d.Shorter }); {
		case d.StepS == 0:
		case i < 0:
			fastest = append(fastest, d)
		case d.StepS < fastest[i].StepS:
			fastest[i] = d
		}
	}
	if len(fastest) == 0 {
		return aligned(rows) + "\nToo few GPUs can hold a stage of any of these: give more --stages, or find more volunteers.\n"
	}
	slices.SortFunc(fastest, func(a, b Design) int { return cmp.Compare(a.Shorter, b.Shorter) })
	choices := each(fastest, func(d Design) string { return fmt.Sprintf("`--stages %d --shorter %g`", d.Stages, d.Shorter) })
	return aligned(rows) + "GB a month are up and down together, from the kind of volunteer with the least to that with the most.\n" +
		"\nThe fastest for each length of vector: " + strings.Join(choices, ", ") + ".\n" + unknowns
}

func (d Design) outcome() string {
	if d.StepS == 0 {
		return "-\ttoo few GPUs\t-\t-\t-"
	}
	working, peers := 0, 0
	for _, k := range d.Kinds {
		working, peers = working+k.Working, peers+k.Peers
	}
	kinds := slices.DeleteFunc(slices.Clone(d.Kinds), func(k Kind) bool { return k.Working == 0 })
	gb := each(kinds, func(k Kind) float64 { return k.UpGB + k.DownGB })
	return fmt.Sprintf("%s\t%.0f\t%d of %d\t%g Mbit/s\t%.0f to %.0f",
		roughly(d.StepS), d.TokensPerS, working, peers, kinds[0].UpMbit, slices.Min(gb), slices.Max(gb))
}
