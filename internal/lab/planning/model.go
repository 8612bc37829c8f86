package planning

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/vector"
)

// UsualTFLOPS is what a GPU of compute 1 sustains.
const UsualTFLOPS = 40

// A Count is a number of parameters or tokens, as people write it: 4e6, 4M or 1.3B.
type Count float64

// UnmarshalText refuses a count below 1.
func (c *Count) UnmarshalText(text []byte) error {
	exponents := strings.NewReplacer("K", "E3", "M", "E6", "B", "E9", "T", "E12")
	n, err := strconv.ParseFloat(exponents.Replace(strings.ToUpper(strings.TrimSpace(string(text)))), 64)
	if *c = Count(n); err != nil || !(n >= 1 && n <= 1e18) {
		return fmt.Errorf("cannot read the count %q: write one like 4e6, 4M or 1.3B", text)
	}
	return nil
}

// A Model is a transformer's proportions.
type Model struct {
	Parameters, Width, Layers float64
	// Tied says that its head shares the embedding's weights, so that its stages make a ring.
	Tied bool
}

// ReadModel takes a number of parameters, or the path of a Hugging Face config.json.
func ReadModel(given string) (Model, error) {
	var parameters Count
	if parameters.UnmarshalText([]byte(given)) == nil {
		const widthPerLayer = 80 // as in most published models
		width := math.Cbrt(float64(parameters) * widthPerLayer / 12)
		return Model{Parameters: float64(parameters), Width: math.Ceil(width), Layers: math.Ceil(width / widthPerLayer)}, nil
	}
	saved, err := os.ReadFile(given)
	if err != nil {
		return Model{}, fmt.Errorf("the model is neither a size like 1.3B nor a config.json: %w", err)
	}
	c, err := parseConfig(saved)
	if err != nil {
		return Model{}, fmt.Errorf("%s: %w", given, err)
	}
	return c.model()
}

// codecBits are the mean of both ways, on a real model's activations.
var codecBits = map[string]float64{"float32": 32, "bfloat16": 16, "int8": 8, "compact": 4.3}

// Training is how a model is trained: in float32, in equal stages, and with one sequence in each microbatch.
type Training struct {
	Stages          int
	Sequence, Batch Count
	Codec           string
	Overlap         bool
	// Shorter is the parameters for each value that is averaged. With 1, the optimizer is AdamW.
	Shorter float64
	// Boundary is the values for a token that cross between stages, or 0 for the model's width.
	Boundary Count
}

// Train sets the work of training the model.
func (m Model) Train(w *scenario.Work, t Training) error {
	const tokenBits = 16 // as the mean of both ways: a narrow boundary has them beside its values
	stages, tokens := float64(t.Stages), math.Round(float64(t.Sequence))
	switch {
	case stages < 1 || stages > m.Layers:
		return fmt.Errorf("a model of %g layers cannot have %d stages: give --stages from 1 to that", m.Layers, t.Stages)
	case t.Batch < t.Sequence:
		return fmt.Errorf("a batch of %g tokens is less than one sequence of %g: give --batch in tokens", t.Batch, t.Sequence)
	case t.Shorter != 1 && !(t.Shorter >= 2 && t.Shorter <= m.Width):
		return fmt.Errorf("--shorter is %g: give 1 for whole vectors, or from 2 to the model's width of %g", t.Shorter, m.Width)
	case float64(t.Boundary) > m.Width:
		return fmt.Errorf("--boundary is %g: give at most the model's width of %g", t.Boundary, m.Width)
	}
	weightsMB, stateCopies, crossingBits := m.weightsMB(t), 3.0, m.Width*codecBits[t.Codec]
	if t.Shorter > 1 {
		stateCopies = 1 + 1/t.Shorter // the weights and the bases
	}
	if t.Boundary > 0 {
		crossingBits = float64(t.Boundary)*codecBits[t.Codec] + tokenBits
	}
	flopPerToken := 6*m.Parameters + 6*m.Layers*tokens*m.Width // with causal attention
	w.Stages, w.Overlap, w.VectorMB, w.StateMB = t.Stages, t.Overlap, weightsMB/t.Shorter, stateCopies*weightsMB
	w.ComputeS = tokens * flopPerToken / stages / (UsualTFLOPS * 1e12)
	w.Microbatches, w.MicrobatchTokens = int(math.Round(float64(t.Batch)/tokens)), int(tokens)
	w.ActivationValues, w.ActivationMB = 0, tokens*crossingBits/8/bytesPerMB
	return nil
}

func (m Model) weightsMB(t Training) float64 {
	return vector.ValueBytes * m.Parameters / float64(t.Stages) / bytesPerMB
}

// MemoryGB is about what a stage takes of a GPU, with the graph of one microbatch.
func (m Model) MemoryGB(t Training) float64 {
	const (
		fixedGB    = 1.5 // the driver's context, and the logits
		graphBytes = 40  // for each of a layer's outputs, in 16 bits
	)
	copies := 5.0 // the weights, the gradient, AdamW's two, and one in an update
	if t.Shorter > 1 {
		copies += 2 // residuals and covariances take four in AdamW's place
	}
	if t.Overlap {
		copies += 3
	}
	return fixedGB + copies*m.weightsMB(t)/1e3 + graphBytes*float64(t.Sequence)*m.Width*m.Layers/float64(t.Stages)/1e9
}
