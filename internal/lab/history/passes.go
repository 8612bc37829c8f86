package history

import (
	"bytes"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// Passes is a trainer's own account of the microbatches of one sum.
type Passes struct {
	// Base is the step after whose state they were made, if the trainer has one.
	Base *uint64 `json:"base,omitempty"`
	// Plans and Stages are those that its tasks named, each once.
	Plans  []uint64 `json:"plans,omitempty"`
	Stages []int    `json:"stages,omitempty"`
	// Backward lists the microbatches that it added to its gradient.
	Backward []uint64 `json:"backward,omitempty"`
	// Computed is the work of all its passes, even those cut short or repeated, in microbatches: a forward pass is a third.
	// A forward pass that it makes again for want of a graph is not in it.
	Computed float64 `json:"computed,omitempty"`
	// Wrong lists those that came with other bytes than the neighbouring stage makes for them, or out of turn.
	Wrong []uint64 `json:"wrong,omitempty"`
	// Lost lists those that its peer reported lost.
	Lost []uint64 `json:"lost,omitempty"`
	// Forged lists those for which it passed on noise, as it misbehaved.
	Forged []uint64 `json:"forged,omitempty"`
	// ActivationError and BackError are the worst of the values that it took.
	ActivationError float64 `json:"activation_error,omitempty"`
	BackError       float64 `json:"back_error,omitempty"`
	// BeganS and LastForwardS are Unix times: of its first pass, and of its last forward one. BusyS is the length of all.
	BeganS       float64 `json:"began_s,omitempty"`
	LastForwardS float64 `json:"last_forward_s,omitempty"`
	BusyS        float64 `json:"busy_s,omitempty"`
	// InputBytes and OutputBytes are those of all its passes.
	InputBytes  uint64 `json:"input_bytes,omitempty"`
	OutputBytes uint64 `json:"output_bytes,omitempty"`
}

// A Crossing is one microbatch at one boundary, in one direction. Its bytes follow from all of these.
type Crossing struct {
	ScenarioSeed, Plan, Step, Microbatch uint64
	// Boundary is the later of the two stages.
	Boundary int
	Backward bool
}

func (c Crossing) seed() uint64 { return xxhash.Sum64(fmt.Append(nil, c)) }

// Fill makes the crossing's bytes.
func (c Crossing) Fill(dst []byte) { FillInput(dst, c.seed(), 0) }

// Matches reports whether Fill would make these bytes.
func (c Crossing) Matches(data []byte) bool {
	block, seed := blocks.Get().(*[BlockBytes]byte), c.seed()
	defer blocks.Put(block)
	for offset := 0; offset < len(data); offset += BlockBytes {
		part := block[:min(BlockBytes, len(data)-offset)]
		if FillInput(part, seed, uint64(offset)); !bytes.HasPrefix(data[offset:], part) {
			return false
		}
	}
	return true
}
