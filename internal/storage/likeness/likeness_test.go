package likeness_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/storage/likeness"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

type tensors map[string][]float32

func sketch(seed uint64, change func(tensors)) *pb.Sketch {
	dice, state := rand.New(rand.NewPCG(1, 2)), tensors{}
	for _, name := range []string{"w", "bias", "optimizer/bias/exp_avg", "running_mean", "norm.weight"} {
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
		"a statistic":              {func(s tensors) { s["running_mean"][3]++ }, true},
		"one weight":               {func(s tensors) { s["w"][3]++ }, false},
		"two that change places":   {func(s tensors) { s["w"][3], s["w"][4] = s["w"][4], s["w"][3] }, false},
		"a bias":                   {func(s tensors) { s["bias"][3]++ }, false},
		"a vector without moments": {func(s tensors) { s["norm.weight"][3]++ }, false},
		"a moment":                 {func(s tensors) { s["optimizer/bias/exp_avg"][3]++ }, false},
		"a NaN":                    {func(s tensors) { s["w"][3] = float32(math.NaN()) }, false},
		"a tensor that is gone":    {func(s tensors) { delete(s, "optimizer/bias/exp_avg") }, false},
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

// A key may give any bytes as a state.
func TestAHugeHeaderTakesLittleMemory(t *testing.T) {
	header := `{"w":{"dtype":"F32","data_offsets":[0,0],"shape":[` + strings.Repeat("0,", 5e6) + `0]}}`
	state := append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...)
	for name, read := range map[string]func(io.ReaderAt, int64){
		"comparing it": func(file io.ReaderAt, sizeBytes int64) { likeness.Sketch(file, sizeBytes, 1) },
		"checking it": func(file io.ReaderAt, sizeBytes int64) {
			_ = firstweights.Verify(file, sizeBytes, []*pb.Tensor{{Name: "w"}})
		},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		read(bytes.NewReader(state), int64(len(state)))
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > uint64(len(state)) {
			t.Errorf("%s takes %d MB", name, (after.TotalAlloc-before.TotalAlloc)/1e6)
		}
	}
}

func TestSettingsAreAlikeOnlyIfTheyDifferByRounding(t *testing.T) {
	with := func(settings string) *pb.Sketch {
		data := testkit.Must(io.ReadAll(safetensors.File{Metadata: map[string]string{"optimizer": settings}}.Encode()))
		return likeness.Sketch(bytes.NewReader(data), int64(len(data)), 1)
	}
	for settings, alike := range map[string]bool{`{"lr": 0.30000000000000004}`: true, `{"lr": 3e-01}`: true, `{"lr": 0.3001}`: false, `{"lr": 0.3, "maximize": true}`: false} {
		if gap := drift.Between(with(`{"lr": 0.3}`), with(settings)); gap.Diverged() == alike {
			t.Errorf("%s: %v", settings, gap)
		}
	}
}

func TestAFileThatATrainerCouldNotLoadIsLikeNoSoundOne(t *testing.T) {
	const header = `{"__metadata__":{"optimizer":"{\"0.1.w\": 0.9}"},"a":{"dtype":"U8","shape":[],"data_offsets":[0,1]},"b":{"dtype":"U8","shape":[1],"data_offsets":[1,2]}} `
	of := func(header, data string) *pb.Sketch {
		file := append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header+data...)
		return likeness.Sketch(bytes.NewReader(file), int64(len(file)), 1)
	}
	sound := of(header, "xx")
	testkit.Check(t, drift.Check(sound))
	for _, c := range [][3]string{
		{"", "", "xxx"},
		{"[1,2]", "[2,3]", "xxx"},
		{"[1,2]", "[0,1]", "xx"},
		{"}} ", "}}x", "xx"},
		{"[]", "null", "xx"},
		{"[0,1]", "[-0,1]", "xx"},
		{"[0,1]", "[null,1]", "xx"},
		{"[0,1]", "[0,1,2]", "xx"},
		{`"shape":[1]`, `"shape":[1],"shape":[1]`, "xx"},
		{`"a":`, `"a":7,"a":`, "xx"},
		{"0.9", "00.9", "xx"},
		{"0.1.w", "0.10.w", "xx"},
	} {
		if s := of(strings.Replace(header, c[0], c[1], 1), c[2]); drift.Check(s) == nil && !drift.Between(sound, s).Diverged() {
			t.Errorf("%q passes", c)
		}
	}
}
