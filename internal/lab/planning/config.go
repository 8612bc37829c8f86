package planning

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A config has the sizes of a Hugging Face config.json, over its family's defaults.
type config struct {
	Width      float64 `json:"hidden_size"`
	GPTWidth   float64 `json:"n_embd"`
	Layers     float64 `json:"num_hidden_layers"`
	GPTLayers  float64 `json:"n_layer"`
	Inner      float64 `json:"intermediate_size"`
	GPTInner   float64 `json:"n_inner"`
	OPTInner   float64 `json:"ffn_dim"`
	Vocabulary float64 `json:"vocab_size"`
	// EmbeddingWidth is narrower than Width in one size of OPT.
	EmbeddingWidth float64 `json:"word_embed_proj_dim"`
	Heads          float64 `json:"num_attention_heads"`
	GPTHeads       float64 `json:"n_head"`
	KeyHeads       float64 `json:"num_key_value_heads"`
	HeadWidth      float64 `json:"head_dim"`
	Tied           bool    `json:"tie_word_embeddings"`

	// Falcon and GPT-BigCode count their key heads so.
	HasOneKeyHead  bool    `json:"multi_query"`
	IsLaterFalcon  bool    `json:"new_decoder_architecture"`
	FalconKeyHeads float64 `json:"num_kv_heads"`
	FalconInner    float64 `json:"ffn_hidden_size"`

	// Qwen 3.5 has linear attention in most layers.
	LayerTypes       []string `json:"layer_types"`
	LinearKeyHeads   float64  `json:"linear_num_key_heads"`
	LinearKeyWidth   float64  `json:"linear_key_head_dim"`
	LinearValueHeads float64  `json:"linear_num_value_heads"`
	LinearValueWidth float64  `json:"linear_value_head_dim"`

	// isUngated feed-forward layers have two matrices, and not three. Unless told, they are four times as wide.
	isUngated bool
	// gatesAttention adds a matrix like the queries'.
	gatesAttention bool
}

// families are those whose sizes config's keys tell. python/tests/test_plan.py holds each to transformers' own count.
var families = map[string]config{
	"":      {Tied: true}, // a hand-written config is taken for a Llama
	"llama": {}, "olmo": {}, "olmo2": {}, "olmo3": {}, "granite": {}, "phi3": {}, "diffllama": {}, "hyperclovax": {},
	"cohere": {Tied: true}, "cohere2": {Tied: true},
	"mistral": {KeyHeads: 8}, "qwen2": {KeyHeads: 32}, "stablelm": {KeyHeads: 32}, "exaone4": {KeyHeads: 32}, "bitnet": {KeyHeads: 5},
	"smollm3": {Tied: true, KeyHeads: 4},
	"qwen3":   {HeadWidth: 128, KeyHeads: 32}, "ministral3": {HeadWidth: 128, KeyHeads: 8}, "seed_oss": {HeadWidth: 128, KeyHeads: 8},
	"glm": {HeadWidth: 128, KeyHeads: 2}, "glm4": {HeadWidth: 128, KeyHeads: 2}, "internlm3": {HeadWidth: 128, KeyHeads: 2},
	"ernie4_5": {Tied: true, HeadWidth: 128, KeyHeads: 2},
	"gemma":    {Tied: true, HeadWidth: 256, KeyHeads: 16}, "gemma2": {Tied: true, HeadWidth: 256, KeyHeads: 4},
	"gemma3_text":  {Tied: true, HeadWidth: 256, KeyHeads: 4, Heads: 8, Vocabulary: 262_208},
	"qwen3_5_text": {HeadWidth: 256, KeyHeads: 4, gatesAttention: true},

	"apertus": {isUngated: true}, "arcee": {isUngated: true}, "nanochat": {isUngated: true}, "persimmon": {isUngated: true},
	"phi": {isUngated: true}, "gpt_neox": {isUngated: true}, "gptj": {isUngated: true}, "codegen": {isUngated: true},
	"gpt2": {isUngated: true, Tied: true}, "opt": {isUngated: true, Tied: true}, "bloom": {isUngated: true, Tied: true},
	"starcoder2": {isUngated: true, Tied: true, KeyHeads: 2},
	"falcon":     {isUngated: true, Tied: true, HasOneKeyHead: true}, "gpt_bigcode": {isUngated: true, Tied: true, HasOneKeyHead: true},
}

var (
	// Python writes these, though JSON has no such numbers.
	nonFinite  = regexp.MustCompile(`([:,\[]\s*)(-?Infinity|NaN)\b`)
	expertsKey = regexp.MustCompile(`expert|(^|_)moe(_|$)`)
)

const giveTheSize = "give the model's size, like 1.3B"

func parseConfig(saved []byte) (config, error) {
	saved, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), saved)
	var keys map[string]any
	if err == nil {
		err = json.Unmarshal(nonFinite.ReplaceAll(saved, []byte("${1}null")), &keys)
	}
	if err != nil {
		return config{}, fmt.Errorf("it is not a config.json: %w", err)
	}
	if text, isNested := keys["text_config"].(map[string]any); isNested { // only that part is trained
		maps.Copy(keys, text)
	}
	for key, value := range keys {
		if count, _ := value.(float64); count > 1 && expertsKey.MatchString(key) {
			return config{}, errors.New("the config has experts, whose size and work it cannot count: describe the stages in a scenario file")
		}
	}
	family, _ := keys["model_type"].(string)
	c, isKnown := families[family]
	if !isKnown {
		return c, fmt.Errorf("it cannot count the weights of a %q, only those of %s: %s",
			family, strings.Join(slices.Sorted(maps.Keys(families))[1:], ", "), giveTheSize)
	}
	if value, isGiven := keys["num_key_value_heads"]; isGiven && value == nil {
		c.KeyHeads = 0
	}
	flat, err := json.Marshal(keys)
	if err == nil {
		err = json.Unmarshal(flat, &c)
	}
	if err != nil {
		return c, fmt.Errorf("a size is not a number: %w", err)
	}
	return c, nil
}

func (c config) model() (Model, error) {
	m := Model{Width: cmp.Or(c.Width, c.GPTWidth), Layers: cmp.Or(c.Layers, c.GPTLayers), Tied: c.Tied}
	inner, matrices, embeddings := cmp.Or(c.Inner, c.GPTInner, c.OPTInner, c.FalconInner), 3.0, 2.0
	if c.isUngated {
		inner, matrices = cmp.Or(inner, 4*m.Width), 2
	}
	if m.Tied {
		embeddings = 1
	}
	attention, err := c.attention(m)
	if err != nil {
		return m, err
	}
	if min(m.Width, m.Layers, c.Vocabulary, inner) < 1 || min(c.Heads, c.KeyHeads, c.HeadWidth) < 0 {
		return m, errors.New("the config needs hidden_size, intermediate_size, num_hidden_layers and vocab_size above 0, and no size below 0: or " + giveTheSize)
	}
	m.Parameters = m.Width*(attention+m.Layers*matrices*inner) + embeddings*c.Vocabulary*cmp.Or(c.EmbeddingWidth, m.Width)
	return m, nil
}

// attention gives the rows of all layers' attention matrices, each as long as the model is wide.
func (c config) attention(m Model) (rows float64, err error) {
	heads, keyHeads := cmp.Or(c.Heads, c.GPTHeads), c.KeyHeads
	switch {
	case c.IsLaterFalcon:
		keyHeads = c.FalconKeyHeads
	case c.HasOneKeyHead:
		keyHeads = 1
	}
	if heads == 0 && (keyHeads > 0 || c.HeadWidth > 0) {
		return 0, errors.New("the config needs num_attention_heads: or " + giveTheSize)
	}
	heads = cmp.Or(heads, 1)
	headWidth := cmp.Or(c.HeadWidth, m.Width/heads)
	full := 2 * headWidth * (heads + cmp.Or(keyHeads, heads))
	if c.gatesAttention {
		full += headWidth * heads
	}
	linear := 2*c.LinearKeyHeads*c.LinearKeyWidth + 3*c.LinearValueHeads*c.LinearValueWidth
	rows = m.Layers * full
	for _, kind := range c.LayerTypes {
		if kind == "linear_attention" {
			rows += linear - full
		}
	}
	return rows, nil
}
