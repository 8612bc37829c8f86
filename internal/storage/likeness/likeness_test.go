package likeness_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/likeness"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

type tensors map[string][]float32

func sketch(seed uint64, change func(tensors)) *pb.Sketch {
	dice, state := rand.New(rand.NewPCG(1, 2)), tensors{}
	for _, name := range []string{"w", "bias", "optimizer/bias/exp_avg", "running_mean"} {
		for range 1000 {
			state[name] = append(state[name], float32(dice.NormFloat64()))
		}
	}
	change(state)
	var file safetensors.File
	for name, values := range state {
		data, shape := testkit.Must(binary.Append(nil, binary.LittleEndian, values)), []uint64{1000}
		if name == "w" {
			shape = []uint64{10, 100}
		}
		file.Tensors = append(file.Tensors, safetensors.Tensor{Name: name, Type: "F32", Shape: shape, Data: io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))})
	}
	data := testkit.Must(io.ReadAll(file.Encode()))
	return likeness.Sketch(bytes.NewReader(data), int64(len(data)), seed)
}

func TestStatesAreAlikeOnlyIfTheyDifferByRoundingOrStatistics(t *testing.T) {
	for name, c := range map[string]struct {
		change func(tensors)
		alike  bool
	}{
		"rounding": {func(s tensors) {
			for i, v := range s["w"] {
				s["w"][i] = math.Nextafter32(v, 0)
			}
		}, true},
		"a statistic":            {func(s tensors) { s["running_mean"][3]++ }, true},
		"one weight":             {func(s tensors) { s["w"][3]++ }, false},
		"two that change places": {func(s tensors) { s["w"][3], s["w"][4] = s["w"][4], s["w"][3] }, false},
		"a bias":                 {func(s tensors) { s["bias"][3]++ }, false},
		"a moment":               {func(s tensors) { s["optimizer/bias/exp_avg"][3]++ }, false},
		"a NaN":                  {func(s tensors) { s["w"][3] = float32(math.NaN()) }, false},
		"a tensor that is gone":  {func(s tensors) { delete(s, "optimizer/bias/exp_avg") }, false},
	} {
		for seed := range uint64(20) {
			if gap := drift.Between(sketch(seed, func(tensors) {}), sketch(seed, c.change)); gap.Diverged() == c.alike {
				t.Errorf("%s, under seed %d: %v", name, seed, gap)
			}
		}
	}
}

func TestBytesThatAreNoTensorsHaveNoSketch(t *testing.T) {
	if s := likeness.Sketch(bytes.NewReader([]byte("opaque weights")), 14, 1); len(s.Parts) > 0 {
		t.Errorf("it is %v", s)
	}
}
