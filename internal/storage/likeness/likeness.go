// Package likeness sketches a saved state under a seed, so that two files can be compared without moving either.
package likeness

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
)

// These are as in the trainers' own sketches.
const (
	values                         = 16
	mostKinds                      = 6
	fineTolerance, coarseTolerance = 3e-5, 0.1
)

// A kind is the weights, or one of the optimizer's tensors of each.
type kind struct {
	name      string
	tolerance float32
	sums      [values]float64
}

// Sketch projects each kind of float tensor, and hashes the names, types and shapes of all, the bytes of the others, and the metadata.
// It is empty if the file is no safetensors file, has a huge header, cannot be read, or has a value that is not finite.
func Sketch(state io.ReaderAt, sizeBytes int64, seed uint64) *pb.Sketch {
	file, err := safetensors.ReadUntrusted(state, sizeBytes, 0)
	if err != nil {
		return &pb.Sketch{}
	}
	trained := map[string]bool{}
	for _, t := range file.Tensors {
		weight, _ := split(t.Name)
		trained[weight] = trained[weight] || weight != t.Name
	}
	dice, exact := rand.NewChaCha8(sha256.Sum256(binary.LittleEndian.AppendUint64(nil, seed))), sha256.New()
	var kinds []*kind
	for _, t := range file.Tensors {
		fmt.Fprintf(exact, "%q %q %v %d\n", t.Name, t.Type, t.Shape, t.Data.Size())
		weight, name := split(t.Name)
		if len(t.Shape) <= 1 && !trained[weight] && !strings.HasSuffix(weight, "weight") && !strings.HasSuffix(weight, "bias") {
			continue // it may be a running statistic, which each replica moves with its own samples
		}
		i := slices.IndexFunc(kinds, func(k *kind) bool { return k.name == name })
		if i < 0 && len(kinds) < mostKinds {
			kinds = append(kinds, &kind{name: name})
		}
		if i < 0 {
			i = len(kinds) - 1
		}
		if sizeBytes -= t.Data.Size(); sizeBytes < 0 || kinds[i].add(t, dice, exact) != nil { // tensors that overlap could take for ever
			return &pb.Sketch{}
		}
	}
	sketch := sketchOf(kinds, exact.Sum(nil))
	if sketch.Parts = append(sketch.Parts, exactPart(checkpoint.SettingsPart, hashSettings(file.Metadata, seed))); drift.Check(sketch) == nil {
		return sketch
	}
	return &pb.Sketch{}
}

// fraction also matches a whole string, so that no digits in a name are taken for one.
var fraction = regexp.MustCompile(`"(\\.|[^"\\])*"|\d+(\.\d+)?[eE][-+]?\d+|\d+\.\d+`)

// hashSettings takes the metadata, which has the optimizer's settings. Machines may round a schedule's last digits differently.
func hashSettings(metadata map[string]string, seed uint64) []byte {
	rounded := func(text string) string {
		if text[0] == '"' || !json.Valid([]byte(text)) {
			return text
		}
		value, _ := strconv.ParseFloat(text, 64) // one that is out of range is infinite
		return strconv.FormatFloat(value, 'e', 6, 64)
	}
	settings := sha256.New()
	fmt.Fprintln(settings, seed)
	for _, name := range slices.Sorted(maps.Keys(metadata)) {
		fmt.Fprintf(settings, "%q %q\n", name, fraction.ReplaceAllStringFunc(metadata[name], rounded))
	}
	return settings.Sum(nil)
}

// split returns the weight that a tensor belongs to, and its kind.
func split(name string) (weight, kind string) {
	rest, isOptimizers := strings.CutPrefix(name, "optimizer/")
	if i := strings.LastIndexByte(rest, '/'); isOptimizers && i >= 0 {
		return rest[:i], rest[i:]
	}
	return name, "weights"
}

// add puts each value into a random sum, with a random factor of either sign and of a size from 0.5 to 1.5.
func (k *kind) add(t safetensors.Tensor, dice *rand.ChaCha8, exact hash.Hash) error {
	decode, valueBytes := firstweights.Decoder(t.Type)
	if t.Type == "F64" {
		decode, valueBytes = func(b []byte) float32 { return float32(math.Float64frombits(binary.LittleEndian.Uint64(b))) }, 8
	}
	if decode == nil {
		_, err := io.Copy(exact, t.Data)
		return err
	}
	if k.tolerance = max(k.tolerance, fineTolerance); valueBytes < 4 {
		k.tolerance = coarseTolerance
	}
	const blockBytes = 1 << 18
	buffer := make([]byte, min(blockBytes, t.Data.Size()))
	random := make([]byte, len(buffer))
	for left := t.Data.Size(); left > 0; left -= blockBytes {
		block := buffer[:min(left, blockBytes)]
		if _, err := io.ReadFull(t.Data, block); err != nil {
			return err
		}
		count := len(block) / valueBytes
		_, _ = dice.Read(random[:2*count]) // it cannot fail
		for i := range count {
			bits := binary.LittleEndian.Uint16(random[2*i:])
			factor := float64(int16(bits)>>4)/2048 + float64(int16(bits)>>15) + 0.5
			k.sums[bits%values] += factor * float64(decode(block[i*valueBytes:]))
		}
	}
	return nil
}

func exactPart(name string, digest []byte) *pb.Sketch_Part {
	part := &pb.Sketch_Part{Name: name}
	for _, b := range digest[:values] {
		part.Values = append(part.Values, float32(b))
	}
	return part
}

func sketchOf(kinds []*kind, digest []byte) *pb.Sketch {
	sketch := &pb.Sketch{Parts: []*pb.Sketch_Part{exactPart("exact", digest)}}
	for _, k := range kinds {
		part := &pb.Sketch_Part{Tolerance: k.tolerance}
		for _, sum := range k.sums {
			part.Values = append(part.Values, float32(sum))
		}
		sketch.Parts = append(sketch.Parts, part)
	}
	return sketch
}
