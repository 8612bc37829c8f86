package sim

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	sketchTolerance = 1e-3
	// A replica that rounds differently is unlike the others after this many steps, unless it replays.
	roundingSteps = 40
	// A dump has a model's rounding and its flaw in the bits below its weights.
	spareBits = 16
)

// A model is a trainer's state.
type model struct {
	at      *pb.Position // nil until it has any
	weights uint64       // a hash of its first weights and of all the averages that it has applied
	rounded uint8        // the steps that were rounded differently
	flaw    uint8        // names an error in the optimizer's state, which only a comparison of files shows; or 0
	start   uint64       // names the first weights, at step 0
	lineage
}

// A lineage is one computation. It begins with a checkpoint, and goes on through its own saves.
type lineage struct {
	number   int
	fromStep uint64
	// isBorrowed says that it goes back to a volunteers' checkpoint which the archive has not audited.
	isBorrowed bool
}

// after takes a step's average, or nil if it was aborted.
func (m model) after(step uint64, average []byte) model {
	m.at = &pb.Position{Stage: m.at.Stage, Step: step}
	if average != nil {
		m.weights = xxhash.Sum64(append(binary.LittleEndian.AppendUint64(nil, m.weights), average...)) << spareBits
	}
	return m
}

// dump is the model as a trainer saves it.
func (m model) dump(sizeBytes int) (data []byte) {
	for i := m.weights | uint64(m.flaw)<<8 | uint64(m.rounded); len(data) < sizeBytes; i++ {
		data = binary.LittleEndian.AppendUint64(data, i)
	}
	return data[:sizeBytes]
}

// undump reads a saved state, and reports whether its bytes are whole.
func undump(of *pb.Snapshot, data []byte) (model, bool) {
	m := model{at: &pb.Position{Stage: of.Stage, Step: of.Step}, weights: binary.LittleEndian.Uint64(data) >> spareBits << spareBits, rounded: data[0], flaw: data[1]}
	return m, bytes.Equal(data, m.dump(len(data)))
}

// sketch follows from the weights, and moves a little with each step that was rounded differently.
func (m model) sketch() *pb.Sketch {
	dice, part := rand.New(rand.NewPCG(m.weights, 0)), &pb.Sketch_Part{Name: "weights", Tolerance: sketchTolerance}
	for range 4 {
		part.Values = append(part.Values, float32(dice.NormFloat64()*(1+float64(m.rounded)*sketchTolerance/roundingSteps)))
	}
	return &pb.Sketch{Parts: []*pb.Sketch_Part{part}}
}

// is reports whether two models are one state, however they were rounded.
func (m model) is(other model) bool { return m.weights == other.weights && m.flaw == other.flaw }

func (m model) roundingFrom(other model) int {
	return int(max(m.rounded, other.rounded) - min(m.rounded, other.rounded))
}

// agrees stands in for package agreement.
func (m model) agrees(other model) bool { return m.is(other) && m.roundingFrom(other) < roundingSteps }
