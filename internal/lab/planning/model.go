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

// Train sets the work of training the model in float32 with AdamW, in equal stages and with one sequence in each microbatch.
func (m Model) Train(w *scenario.Work, sequence, batch Count, codec string) error {
	const statesPerVector = 3
	stages, tokens := float64(w.Stages), math.Round(float64(sequence))
	if stages < 1 || stages > m.Layers {
		return fmt.Errorf("a model of %g layers cannot have %d stages: give --stages from 1 to that", m.Layers, w.Stages)
	}
	if batch < sequence {
		return fmt.Errorf("a batch of %g tokens is less than one sequence of %g: give --batch in tokens", batch, sequence)
	}
	flopPerToken := 6*m.Parameters + 6*m.Layers*tokens*m.Width // with causal attention
	w.VectorMB = vector.ValueBytes * m.Parameters / stages / bytesPerMB
	w.StateMB, w.ComputeS = statesPerVector*w.VectorMB, tokens*flopPerToken/stages/(UsualTFLOPS*1e12)
	w.Microbatches, w.MicrobatchTokens = int(math.Round(float64(batch)/tokens)), int(tokens)
	w.ActivationValues, w.ActivationMB = 0, tokens*m.Width*codecBits[codec]/8/bytesPerMB
	return nil
}
