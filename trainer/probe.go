package trainer

import (
	"fmt"
	"slices"
)

// The bounds of a Probe.
const (
	MostQuestionBytes = 384 << 10
	MostRows          = 1024
	MostRowValues     = 64
)

// A Probe has a trainer's Answer to a Question, or without those asks what has become of its last.
type Probe struct {
	// Trainers are compared if they name one Edition and Stage, and in a ring's first the same End.
	Edition uint64 `json:"edition,omitempty"`
	Stage   uint32 `json:"stage,omitempty"`
	End     bool   `json:"end,omitempty"`
	// Trainer is any number that tells one peer's trainers apart.
	Trainer uint32 `json:"trainer,omitempty"`
	// Question is an input, in any form that the run's trainers can read. The first to ask chooses it for all.
	Question []byte `json:"question,omitempty"`
	Answer   []Row  `json:"answer,omitempty"`
	// SinceMs is that of the last Finding.
	SinceMs uint64 `json:"since_ms,omitempty"`
}

// A Row has a sketch of one tensor from each of some tries, and for each the distance that rounding can explain.
// Two answers differ if some row does in all its tries.
type Row struct {
	Values  []float32 `json:"values"`
	Margins []float32 `json:"margins"`
}

// The kinds of a Finding.
const (
	// FindingUnanswered wants an answer, to the Finding's question if it has one.
	FindingUnanswered = "unanswered"
	// FindingAgreed lets the trainer work.
	FindingAgreed = "agreed"
	// FindingUndecided has it wait, and answer again in a later step.
	FindingUndecided = "undecided"
	// FindingOutvoted says that more trainers have agreed on another answer, in a step in which this one answered too.
	FindingOutvoted = "outvoted"
	// FindingUnjudged lets it work, as the coordinator is of a release that compares nothing.
	FindingUnjudged = "unjudged"
)

// A Finding says how a trainer's answer stands among the others'. Rival is a peer that answers otherwise.
type Finding struct {
	Kind     string `json:"kind"`
	Question []byte `json:"question,omitempty"`
	SinceMs  uint64 `json:"since_ms,omitempty"`
	Rival    string `json:"rival,omitempty"`
	// Again asks for the next step's answer, as a trainer that differs waits until both have answered in one step.
	Again bool `json:"again,omitempty"`
}

// Check says why a probe, which may be nil, cannot be compared.
func (p *Probe) Check() error {
	isOdd := func(row Row) bool {
		return len(row.Values) > MostRowValues || len(row.Margins) == 0 || len(row.Margins) > len(row.Values) || slices.Min(row.Margins) < 0
	}
	if p == nil || (len(p.Question) == 0) != (len(p.Answer) == 0) || len(p.Question) > MostQuestionBytes || len(p.Answer) > MostRows || slices.ContainsFunc(p.Answer, isOdd) {
		return fmt.Errorf("a probe has a question of at most %d bytes with an answer, or neither. An answer has at most %d rows, each of at most %d values and a margin from 0 up for each try",
			MostQuestionBytes, MostRows, MostRowValues)
	}
	return nil
}
