package planning

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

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
	var c config
	if saved, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), saved); err == nil {
		err = json.Unmarshal(saved, &c)
	}
	if err != nil {
		return Model{}, fmt.Errorf("%s is not a config.json: %w", given, err)
	}
	return c.model()
}

type config struct {
	Type          string  `json:"model_type"`
	Width         float64 `json:"hidden_size"`
	GPTWidth      float64 `json:"n_embd"`
	Layers        float64 `json:"num_hidden_layers"`
	GPTLayers     float64 `json:"n_layer"`
	Inner         float64 `json:"intermediate_size"`
	Vocabulary    float64 `json:"vocab_size"`
	Heads         float64 `json:"num_attention_heads"`
	KeyHeads      float64 `json:"num_key_value_heads"`
	HeadWidth     float64 `json:"head_dim"`
	Experts       float64 `json:"num_experts"`
	LocalExperts  float64 `json:"num_local_experts"`
	RoutedExperts float64 `json:"n_routed_experts"`
	Tied          *bool   `json:"tie_word_embeddings"`
}

// The feed-forward layers of these have two matrices, and the others' three.
var ungated = []string{"gpt2", "gpt_neox", "gptj", "gpt_bigcode", "opt", "phi", "falcon", "starcoder2"}

func (c config) model() (Model, error) {
	m := Model{Width: cmp.Or(c.Width, c.GPTWidth), Layers: cmp.Or(c.Layers, c.GPTLayers), Tied: c.Tied == nil || *c.Tied}
	if min(m.Width, m.Layers, c.Vocabulary) < 1 || min(c.Inner, c.Heads, c.KeyHeads, c.HeadWidth) < 0 {
		return m, errors.New("the config needs hidden_size, num_hidden_layers and vocab_size above 0, and no size below 0: or give the model's size, like 1.3B")
	}
	if max(c.Experts, c.LocalExperts, c.RoutedExperts) > 1 {
		return m, errors.New("the config has experts, whose size and work it cannot count: describe the stages in a scenario file")
	}
	heads, matrices, embeddings := cmp.Or(c.Heads, 1), 3.0, 2.0
	if slices.Contains(ungated, c.Type) {
		matrices = 2
	}
	if m.Tied {
		embeddings = 1
	}
	attention := 2 * cmp.Or(c.HeadWidth, m.Width/heads) * (heads + cmp.Or(c.KeyHeads, heads))
	m.Parameters = m.Width * (m.Layers*(attention+matrices*cmp.Or(c.Inner, 4*m.Width)) + embeddings*c.Vocabulary)
	return m, nil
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
