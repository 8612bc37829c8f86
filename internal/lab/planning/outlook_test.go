package planning

import (
	"math"
	"os"
	"path/filepath"
	"testing"
)

func readConfig(t *testing.T, text string) (Model, error) {
	path := filepath.Join(t.TempDir(), "config.json")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return ReadModel(path)
}

func TestAConfigGivesItsModelsSize(t *testing.T) {
	for text, want := range map[string]float64{
		`{"hidden_size": 576, "num_hidden_layers": 30, "intermediate_size": 1536, "vocab_size": 49152, "num_attention_heads": 9, "num_key_value_heads": 3}`: 135e6,
		`{"hidden_size": 4096, "num_hidden_layers": 32, "intermediate_size": 11008, "vocab_size": 32000, "tie_word_embeddings": false}`:                     6.74e9,
		`{"model_type": "gemma3", "text_config": {"model_type": "gemma3_text", "hidden_size": 2560, "intermediate_size": 10240, "num_hidden_layers": 34}}`:  3.88e9,
		`{"model_type": "opt", "hidden_size": 768, "ffn_dim": 3072, "num_hidden_layers": 12, "vocab_size": 50272, "limit": [0, Infinity]}`:                  124e6,
		"\ufeff" + `{"model_type": "gpt2", "n_embd": 768, "n_layer": 12, "vocab_size": 50257, "head_dim": null}`:                                            124e6,
	} {
		if m := must(readConfig(t, text)); math.Abs(m.Parameters/want-1) > 0.01 {
			t.Errorf("%s has %g parameters, not %g", text, m.Parameters, want)
		}
	}
	const sizes = `{"hidden_size": 8, "num_hidden_layers": 2, "vocab_size": 9, `
	for _, text := range []string{
		"", "{}", "[]", sizes + `"intermediate_size": 8, "num_experts": 8}`, sizes + `"intermediate_size": 8, "moe_k": 6}`,
		sizes + `"intermediate_size": 8, "model_type": "mamba"}`, sizes + `"model_type": "llama"}`, sizes + `"intermediate_size": -8}`,
	} {
		if _, err := readConfig(t, text); err == nil {
			t.Errorf("%q is taken", text)
		}
	}
}

func TestTheOutlookAddsUp(t *testing.T) {
	s := must(Sketch([]string{"20x10/100:nat", "12x400@80"}, 0, 0))
	s.Work.Noise = 0.05
	if err := must(ReadModel("1.3b")).Train(&s.Work, Training{Stages: 4, Sequence: 2048, Batch: 1 << 20, Codec: "float32", Shorter: 1}); err != nil {
		t.Fatal(err)
	}
	p := must(NewProblem(s, nil))
	report := must(p.Plan(nil, 1))
	p.Foresee(report, 1e9)
	o, stepS := report.Outlook, report.Prediction.StepS
	slow, fast := o.Kinds[0], o.Kinds[1]
	if math.Abs(o.Days*dayS/stepS-1e9/(1<<20)) > 1 || slow.Resting != 20 || slow.UpGB != 0 || math.Abs(fast.Work-1) > 1e-6 {
		t.Errorf("got:\n%v", report)
	}
	activationsGB := 2 * 3 * 512 * s.Work.ActivationMB / 1e3 / 12 * monthS / stepS
	if lineGB := 400.0 * bytesPerMbit * monthS / 1e9; fast.UpGB < activationsGB || fast.UpGB > lineGB {
		t.Errorf("%.0f GB a month are not between the activations' %.0f and the line's %.0f", fast.UpGB, activationsGB, lineGB)
	}
	if best := o.Remedies[0]; best.Change != "links twice as fast" || best.StepS > 0.6*stepS {
		t.Errorf("the remedies are %v", o.Remedies)
	}
}
