package firstweights

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestEveryHalfSurvivesConversion(t *testing.T) {
	for bits := range 1 << 16 {
		if v := fromHalf(uint16(bits)); math.IsNaN(float64(v)) != (bits&0x7fff > 0x7c00) || (v == v && toHalf(v) != uint16(bits)) {
			t.Fatalf("%04x is %v, and then %04x", bits, v, toHalf(v))
		}
	}
}

func TestOnlyTheOrganisersValuesPass(t *testing.T) {
	const one, two = "\x00\x00\x80\x3f", "\x00\x00\x00\x40"
	digests := testkit.Must(digestsOf(safetensors.Tensor{Type: "BF16", Data: io.NewSectionReader(bytes.NewReader([]byte(one)), 2, 2)}))
	expected := Expected(
		&pb.Recipe_Stage{Tensors: []*pb.Tensor{{Name: "w", BaseName: "base", Type: "torch.float32"}, {Name: "adapter", Type: "torch.float32"}}},
		&pb.WeightsFile{Tensors: []*pb.Tensor{{Name: "base", Digests: digests}}})
	for header, passes := range map[string]bool{
		`{"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}`:                      true,
		`{"w":{"dtype":"F32","shape":[1],"data_offsets":[4,8]}}`:                      false,
		`{"w":{"dtype":"I32","shape":[1],"data_offsets":[0,4]}}`:                      false,
		`{"v":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}`:                      false,
		`{"w":{"dtype":"F32","shape":[1],"data_offsets":[4,8],"DATA_OFFSETS":[0,4]}}`: false,
		`no header`: false,
	} {
		rest := map[bool]string{true: "[0,4]", false: "[4,8]"}[strings.Contains(header, "[4,8]")] // no byte may be left over
		header = strings.Replace(header, "{", `{"x":{"dtype":"F32","shape":[1],"data_offsets":`+rest+"},", 1)
		state := fmt.Append(little.AppendUint64(nil, uint64(len(header))), header, one, two)
		if err := Verify(bytes.NewReader(state), int64(len(state)), expected); (err == nil) != passes || errors.Is(err, ErrFalse) == passes {
			t.Errorf("%s gave %v", header, err)
		}
	}
}

func TestATensorWithoutATypeIsCheckedInTheFilesType(t *testing.T) {
	const one, two = "\x00\x00\x80\x3f", "\x00\x00\x00\x40"
	digests := testkit.Must(digestsOf(safetensors.Tensor{Type: "F32", Data: io.NewSectionReader(bytes.NewReader([]byte(one)), 0, 4)}))
	stage, file := &pb.Recipe_Stage{Tensors: []*pb.Tensor{{Name: "w"}}}, &pb.WeightsFile{
		Tensors:          []*pb.Tensor{{Name: "w", TypeInFile: "F32", Digests: digests}},
		OptimizerTensors: []*pb.Tensor{{Name: "optimizer/w/m", Shape: []uint64{1}, TypeInFile: "F32", Digests: digests}}, OptimizerState: "{}",
	}
	if names := Unchecked(stage, file); names != nil {
		t.Fatal("the recipe is refused for ", names)
	}
	const header = `{"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]},"optimizer/w/m":{"dtype":"F32","shape":[1],"data_offsets":[4,8]}}`
	for values, passes := range map[string]bool{one + one: true, two + one: false, one + two: false} {
		state := fmt.Append(little.AppendUint64(nil, uint64(len(header))), header, values)
		if err := Verify(bytes.NewReader(state), int64(len(state)), Expected(stage, file)); (err == nil) != passes {
			t.Errorf("%x gave %v", values, err)
		}
	}
}
