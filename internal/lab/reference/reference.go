// Package reference is the judges' own arithmetic for the lossy codecs. It follows "Codecs" in docs/local-api.md,
// and shares no code with the product. It is plain rather than fast: it rounds with arithmetic, not with bits.
package reference

import (
	"encoding/binary"
	"math"
	"slices"
)

// A Codec is named as in a receipt.
type Codec string

// The codecs.
const (
	Float32  Codec = "float32"
	BFloat16 Codec = "bfloat16"
	Int8     Codec = "int8"
)

// Codecs lists them all, the most exact first.
var Codecs = []Codec{Float32, BFloat16, Int8}

// Block is the size of the codec's unit.
func (c Codec) Block() (values, sizeBytes int) {
	switch c {
	case BFloat16:
		return 2, 4
	case Int8:
		return 126, 128
	default:
		return 1, 4
	}
}

// Bytes is the size of so many values, coded.
func (c Codec) Bytes(values int) int {
	blockValues, blockBytes := c.Block()
	return (values + blockValues - 1) / blockValues * blockBytes
}

// Contribute codes a piece of an input that begins with a block. The feedback is an earlier rest, or nil.
func (c Codec) Contribute(input, feedback []byte) (coded, rest []byte) {
	sums := make([]float32, len(input)/4)
	for i := range sums {
		sums[i] = math.Float32frombits(binary.LittleEndian.Uint32(input[4*i:]))
	}
	for i, value := range c.decode(feedback) {
		if i < len(sums) {
			sums[i] += value
		}
	}
	half := func(int) float64 { return 0.5 }
	coded = c.encode(sums, half)
	for i, value := range c.decode(coded)[:len(sums)] {
		sums[i] -= value
	}
	return coded, c.encode(sums, half)
}

// A Term is a piece of one coded contribution.
type Term struct {
	Coded  []byte
	Weight float64
}

// Average returns a piece of a step's coded result. The piece begins at the value with the index first.
// The groups are those that have weight, and hold only such members.
func (c Codec) Average(groups [][]Term, step uint64, first int) []byte {
	var means []Term
	for _, members := range groups {
		means = append(means, c.mean(members, 2654435769*step, first))
	}
	if len(means) == 1 {
		return means[0].Coded
	}
	return c.mean(means, 1779033703*step, first).Coded
}

func (c Codec) mean(terms []Term, phase uint64, first int) Term {
	var sums []float64
	total := 0.0
	for _, term := range terms {
		values := c.decode(term.Coded)
		if sums == nil {
			sums = make([]float64, len(values))
		}
		for i, value := range values {
			sums[i] += float64(term.Weight * float64(value))
		}
		total += term.Weight
	}
	means := make([]float32, len(sums))
	for i, sum := range sums {
		means[i] = float32(sum / total)
	}
	return Term{c.encode(means, func(i int) float64 { return float64((phase+3144134277*uint64(first+i))%(1<<32)) / (1 << 32) }), total}
}

// Plain returns the first values of a coded piece as a trainer gets them.
func (c Codec) Plain(coded []byte, values int) []byte {
	plain, _ := binary.Append(nil, binary.LittleEndian, c.decode(coded)[:values]) // floats cannot fail
	return plain
}

func (c Codec) encode(values []float32, threshold func(i int) float64) []byte {
	blockValues, _ := c.Block()
	coded := make([]byte, 0, c.Bytes(len(values)))
	for first := 0; first < len(values); first += blockValues {
		block := values[first:min(first+blockValues, len(values))]
		if c == BFloat16 {
			for _, value := range block {
				coded = appendBFloat16(coded, float64(value), math.RoundToEven)
			}
			continue
		}
		coded = appendBFloat16(coded, max(math.Abs(float64(slices.Min(block))), math.Abs(float64(slices.Max(block))))/127, math.Ceil)
		scale := readBFloat16(coded[len(coded)-2:])
		for i, value := range block {
			code := 0.0
			if scale > 0 {
				code = math.Floor(math.Trunc(float64(value/scale)*0x1p23)/0x1p23 + threshold(first+i))
			}
			coded = append(coded, byte(int8(code)))
		}
	}
	return append(coded, make([]byte, c.Bytes(len(values))-len(coded))...)
}

func (c Codec) decode(coded []byte) []float32 {
	blockValues, blockBytes := c.Block()
	values := make([]float32, 0, len(coded)/blockBytes*blockValues)
	for block := range slices.Chunk(coded, blockBytes) {
		if c == BFloat16 {
			values = append(values, readBFloat16(block), readBFloat16(block[2:]))
			continue
		}
		scale := readBFloat16(block)
		for _, code := range block[2:] {
			values = append(values, float32(int8(code))*scale)
		}
	}
	return values
}

// appendBFloat16 rounds to 8 significant bits, or to a multiple of the least bfloat16.
func appendBFloat16(b []byte, x float64, round func(float64) float64) []byte {
	_, exponent := math.Frexp(x)
	unit := math.Ldexp(1, max(exponent-8, -133))
	return binary.LittleEndian.AppendUint16(b, uint16(math.Float32bits(float32(round(x/unit)*unit))>>16))
}

func readBFloat16(b []byte) float32 {
	return math.Float32frombits(uint32(binary.LittleEndian.Uint16(b)) << 16)
}
