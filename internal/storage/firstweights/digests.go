package firstweights

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
)

// One peer makes a stage's first state from the organiser's file, and the others fetch that. So the ledger has a digest
// of each tensor, by which they check it. A model may have another type than the file, so there is one for each type.

const digestBytes = 12

type floatType struct {
	inRecipe, inFile string
	valueBytes       int
	decode           func([]byte) float32
	encode           func([]byte, float32) []byte
}

var little = binary.LittleEndian

// floatTypes are in the order of a tensor's digests.
var floatTypes = []floatType{
	{
		"torch.float32", "F32", 4, func(b []byte) float32 { return math.Float32frombits(little.Uint32(b)) },
		func(b []byte, v float32) []byte { return little.AppendUint32(b, math.Float32bits(v)) },
	},
	{
		"torch.bfloat16", "BF16", 2, func(b []byte) float32 { return math.Float32frombits(uint32(little.Uint16(b)) << 16) },
		func(b []byte, v float32) []byte {
			return little.AppendUint16(b, uint16(dropBits(math.Float32bits(v), 16)))
		},
	},
	{
		"torch.float16", "F16", 2, func(b []byte) float32 { return fromHalf(little.Uint16(b)) },
		func(b []byte, v float32) []byte { return little.AppendUint16(b, toHalf(v)) },
	},
}

// dropBits rounds to the nearest, and a half to even.
func dropBits(bits, count uint32) uint32 { return (bits + 1<<(count-1) - 1 + bits>>count&1) >> count }

func toHalf(v float32) uint16 {
	const infinite, rebias = 0x7c00, (127 - 15) << 23
	sign, size := uint16(math.Float32bits(v)>>16)&0x8000, math.Abs(float64(v))
	if size < 0x1p-14 {
		return sign | uint16(math.RoundToEven(size*0x1p24))
	}
	return sign | uint16(min(dropBits(math.Float32bits(float32(size))-rebias, 13), infinite))
}

func fromHalf(half uint16) float32 {
	size := math.Float32frombits(uint32(half&0x7fff)<<13) * 0x1p112
	if size >= 0x1p16 { // it is infinite or NaN
		size = math.Float32frombits(math.Float32bits(size) | 0x7f800000)
	}
	return math.Float32frombits(math.Float32bits(size) | uint32(half&0x8000)<<16)
}

// Decoder returns how to read a value of one of a file's float types, and its size. Both are zero for any other type.
func Decoder(inFile string) (decode func([]byte) float32, valueBytes int) {
	for _, f := range floatTypes {
		if f.inFile == inFile {
			return f.decode, f.valueBytes
		}
	}
	return nil, 0
}

func newDigest(inFile string) hash.Hash {
	digest := sha256.New()
	digest.Write([]byte(inFile + "\x00"))
	return digest
}

// settled is a value in a type, with one NaN for all and zero for the tiniest, which not all processors convert alike.
func (f floatType) settled(v float32) float32 {
	size := math.Abs(float64(v))
	switch {
	case math.IsNaN(size):
		return math.Float32frombits(0x7fc00000)
	case size > 0 && size < 0x1p-125 && math.Abs(float64(f.decode(f.encode(nil, v)))) <= 0x1p-126:
		return float32(math.Copysign(0, float64(v)))
	}
	return v
}

// sources are all the types whose conversion is known. torch takes each through float32.
var sources = append([]floatType{
	{inFile: "F64", valueBytes: 8, decode: func(b []byte) float32 { return float32(math.Float64frombits(little.Uint64(b))) }},
	{inFile: "I64", valueBytes: 8, decode: func(b []byte) float32 { return float32(int64(little.Uint64(b))) }},
	{inFile: "I32", valueBytes: 4, decode: func(b []byte) float32 { return float32(int32(little.Uint32(b))) }},
	{inFile: "I8", valueBytes: 1, decode: func(b []byte) float32 { return float32(int8(b[0])) }},
	{inFile: "U8", valueBytes: 1, decode: func(b []byte) float32 { return float32(b[0]) }},
	{inFile: "BOOL", valueBytes: 1, decode: func(b []byte) float32 { return float32(b[0]) }},
}, floatTypes...)

// digestsOf has one for each float type, or none if the conversion is not known.
func digestsOf(t safetensors.Tensor) (digests []byte, _ error) {
	own := slices.IndexFunc(sources, func(f floatType) bool { return f.inFile == t.Type })
	if own < 0 {
		return nil, nil
	}
	var hashes []hash.Hash
	for _, f := range floatTypes {
		hashes = append(hashes, newDigest(f.inFile))
	}
	from, piece := sources[own], make([]byte, min(t.Data.Size(), 64<<10))
	var values []float32
	var converted []byte
	for offset := int64(0); offset < t.Data.Size(); offset += int64(len(piece)) {
		piece = piece[:min(int64(len(piece)), t.Data.Size()-offset)]
		if _, err := io.ReadFull(io.NewSectionReader(t.Data, offset, int64(len(piece))), piece); err != nil {
			return nil, err
		}
		values = values[:0]
		for at := 0; at+from.valueBytes <= len(piece); at += from.valueBytes {
			values = append(values, from.decode(piece[at:]))
		}
		for i, f := range floatTypes {
			converted = converted[:0]
			for _, v := range values {
				converted = f.encode(converted, f.settled(v))
			}
			hashes[i].Write(converted)
		}
	}
	for _, h := range hashes {
		digests = append(digests, h.Sum(nil)[:digestBytes]...)
	}
	return digests, nil
}

// otherTypes have one more digest, after any others, for a model of the same type.
var otherTypes = map[string]string{
	"torch.float64": "F64", "torch.float8_e4m3fn": "F8_E4M3", "torch.float8_e5m2": "F8_E5M2", "torch.complex64": "C64",
	"torch.int64": "I64", "torch.int32": "I32", "torch.int16": "I16", "torch.int8": "I8", "torch.uint8": "U8", "torch.bool": "BOOL",
}

// inFile takes a type by torch's name, with or without "torch.". Any other name is taken for the file's, such as "f32".
func inFile(name string) string {
	inRecipe := "torch." + strings.TrimPrefix(name, "torch.")
	if kind := slices.IndexFunc(floatTypes, func(f floatType) bool { return f.inRecipe == inRecipe }); kind >= 0 {
		return floatTypes[kind].inFile
	}
	return cmp.Or(otherTypes[inRecipe], strings.ToUpper(name))
}

func plainDigest(t safetensors.Tensor) ([]byte, error) {
	digest := newDigest(t.Type)
	_, err := io.Copy(digest, io.NewSectionReader(t.Data, 0, t.Data.Size()))
	return digest.Sum(nil)[:digestBytes], err
}

// digestAs is that of one of the file's tensors in some type, or nil if that is not known.
// What has been converted to float64 is checked as float32.
func digestAs(given *pb.Tensor, inFile string) []byte {
	kind := slices.IndexFunc(floatTypes, func(f floatType) bool { return f.inFile == inFile || inFile == "F64" })
	switch all := len(floatTypes) * digestBytes; {
	case len(given.Digests)%all == digestBytes && given.TypeInFile == inFile:
		return given.Digests[len(given.Digests)-digestBytes:]
	case len(given.Digests) >= all && kind >= 0:
		return given.Digests[kind*digestBytes:][:digestBytes]
	}
	return nil
}

// digestFor is that of one of the file's tensors in a weight's type. A recipe that names none converts nothing.
func digestFor(given, weight *pb.Tensor) []byte {
	if weight.Type == "" {
		return digestAs(given, given.TypeInFile)
	}
	return digestAs(given, inFile(weight.Type))
}

// AddDigests completes what Describe has returned.
func (w *Weights) AddDigests(described *pb.WeightsFile) (err error) {
	state, _ := json.Marshal(w.state) // it was read as JSON
	described.OptimizerState, described.Settings = string(state), w.settings
	for _, t := range w.tensors {
		if weightOf(t.Name) != t.Name {
			described.OptimizerTensors = append(described.OptimizerTensors, &pb.Tensor{Name: t.Name, Shape: t.Shape})
		}
	}
	for _, tensor := range slices.Concat(described.Tensors, described.OptimizerTensors) {
		t := w.tensors[w.places[tensor.Name]]
		tensor.TypeInFile = t.Type
		tensor.Digests, err = digestsOf(t)
		if _, floatBytes := Decoder(t.Type); err == nil && floatBytes == 0 {
			var own []byte
			own, err = plainDigest(t)
			tensor.Digests = append(tensor.Digests, own...)
		}
		if err != nil {
			return fmt.Errorf("cannot read the first weights: %w", err)
		}
	}
	return nil
}

// Expected lists the tensors that a stage's first state must have from the organiser's file, each with the digests of
// which it must have one, if any is known.
func Expected(stage *pb.Recipe_Stage, file *pb.WeightsFile) (expected []*pb.Tensor) {
	given, takers := map[string]*pb.Tensor{}, takersIn(stage, file)
	for _, tensor := range file.GetTensors() {
		given[tensor.Name] = tensor
	}
	for _, tensor := range stage.GetTensors() {
		names := namesOf(tensor)
		if known := slices.IndexFunc(names, func(name string) bool { return given[name] != nil }); known >= 0 {
			expected = append(expected, &pb.Tensor{Name: tensor.Name, Digests: digestFor(given[names[known]], tensor)})
		}
	}
	for _, tensor := range file.GetOptimizerTensors() {
		for _, weight := range takers[weightOf(tensor.Name)] {
			if weight.Frozen {
				continue
			}
			digests := digestFor(tensor, weight)
			if digests != nil { // a counter does not take its weight's type
				digests = slices.Concat(digests, digestAs(tensor, tensor.TypeInFile), digestAs(tensor, "F32"))
			}
			expected = append(expected, &pb.Tensor{Name: rename(tensor.Name, weight), Shape: tensor.Shape, Digests: digests})
		}
	}
	return expected
}

// Unchecked names a stage's tensors whose values no peer could check. An older release did not describe the file well enough to say.
func Unchecked(stage *pb.Recipe_Stage, file *pb.WeightsFile) (names []string) {
	for _, tensor := range Expected(stage, file) {
		if tensor.Digests == nil && file.OptimizerState != "" {
			names = append(names, tensor.Name)
		}
	}
	return names
}

// OptimizerState is the part of the file's that is for a stage's weights.
func OptimizerState(stage *pb.Recipe_Stage, file *pb.WeightsFile) string {
	var state map[string]json.RawMessage
	if json.Unmarshal([]byte(file.GetOptimizerState()), &state) != nil {
		return ""
	}
	text, _ := json.Marshal(takersIn(stage, file).stateOf(state))
	return string(text)
}

func takersIn(stage *pb.Recipe_Stage, file *pb.WeightsFile) takers {
	given := map[string]bool{}
	for _, tensor := range file.GetTensors() {
		given[tensor.Name] = true
	}
	return takersOf(stage, func(name string) bool { return given[name] })
}

// ErrFalse means that a state is not made from the organiser's file.
var ErrFalse = errors.New("they are not the organiser's")

// Verify returns ErrFalse unless a state has what is expected, or else an error of reading it.
func Verify(state io.ReaderAt, sizeBytes int64, expected []*pb.Tensor) error {
	if len(expected) == 0 {
		return nil
	}
	file, err := safetensors.ReadUntrusted(state, sizeBytes, len(expected))
	if err != nil {
		return fmt.Errorf("%w: they are no safetensors file", ErrFalse)
	}
	held := map[string]safetensors.Tensor{}
	for _, t := range file.Tensors {
		held[t.Name] = t
	}
	for _, wanted := range expected {
		t, has := held[wanted.Name]
		if !has || (weightOf(t.Name) != t.Name && !slices.Equal(t.Shape, wanted.Shape)) { // a trainer knows its weights' shapes
			return fmt.Errorf("%w: %.120q is missing, or has another shape", ErrFalse, wanted.Name)
		}
		if is, err := hasOneOf(t, wanted.Digests); err != nil {
			return err
		} else if !is {
			return fmt.Errorf("%w: %.120q differs", ErrFalse, wanted.Name)
		}
	}
	return nil
}

// hasOneOf is true of no digests at all. Few tensors have a value to settle, so it first tries their bytes as they are.
func hasOneOf(t safetensors.Tensor, digests []byte) (bool, error) {
	isWanted := func(digest []byte) bool {
		return slices.ContainsFunc(slices.Collect(slices.Chunk(digests, digestBytes)), func(d []byte) bool { return bytes.Equal(d, digest) })
	}
	if len(digests) == 0 {
		return true, nil
	}
	if digest, err := plainDigest(t); err != nil || isWanted(digest) {
		return err == nil, err
	}
	settled, err := digestsOf(t)
	return isWanted(digestAs(&pb.Tensor{Digests: settled}, t.Type)), err
}
