package vector

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// A Codec says how values travel between peers: in blocks of a fixed size, the last of them padded with zeros.
// The zero Codec loses nothing.
type Codec int32

// The codecs, numbered as in the ledger.
const (
	Float32 Codec = iota
	BFloat16
	Int8
)

// Codecs lists them all, the most exact first.
var Codecs = []Codec{Float32, BFloat16, Int8}

// MaxCoded bounds the values given to a lossy codec, so that rounding them up cannot overflow.
const MaxCoded = 0x1p126

const signBit = 1 << 31

// Valid reports whether this build knows the codec.
func (c Codec) Valid() bool { return slices.Contains(Codecs, c) }

func (c Codec) String() string {
	if !c.Valid() {
		return fmt.Sprintf("codec %d", int32(c))
	}
	return [...]string{"float32", "bfloat16", "int8"}[c]
}

// UnmarshalText reads a codec's name.
func (c *Codec) UnmarshalText(name []byte) error {
	i := slices.IndexFunc(Codecs, func(known Codec) bool { return known.String() == string(name) })
	if i < 0 {
		return fmt.Errorf("there is no codec %q: choose one of %v", name, Codecs)
	}
	*c = Codecs[i]
	return nil
}

// block sizes divide a chunk's, and are whole words, so a coded vector is hashed and kept like any other.
func (c Codec) block() (values, sizeBytes int) {
	switch c {
	case BFloat16:
		return 2, ValueBytes
	case Int8:
		return int8BlockValues, int8BlockBytes
	default:
		return 1, ValueBytes
	}
}

// Bytes is the size of so many values.
func (c Codec) Bytes(values int) int64 {
	if c == Float32 {
		return int64(values) * ValueBytes
	}
	blockValues, blockBytes := c.block()
	return int64((values+blockValues-1)/blockValues) * int64(blockBytes)
}

// Holds is the number of values, padding included, in the whole blocks among so many bytes.
func (c Codec) Holds(sizeBytes int) int {
	blockValues, blockBytes := c.block()
	return sizeBytes / blockBytes * blockValues
}

// Encode appends whole blocks of values to b.
func (c Codec) Encode(b []byte, values []float32, rounding Rounding) []byte {
	sizeBytes := int(c.Bytes(len(values)))
	b = slices.Grow(b, sizeBytes)
	coded := b[len(b):][:sizeBytes]
	switch c {
	case BFloat16:
		for i, value := range values {
			binary.LittleEndian.PutUint16(coded[2*i:2*i+2], toBFloat16(value))
		}
	case Int8:
		for ; len(values) > 0; values, coded = values[int8BlockValues:], coded[int8BlockBytes:] {
			encodeInt8((*[int8BlockBytes]byte)(coded), (*[int8BlockValues]float32)(values), rounding)
			rounding.first += int8BlockValues * rounding.stride
		}
	default:
		for i, value := range values {
			binary.LittleEndian.PutUint32(coded[i*ValueBytes:i*ValueBytes+ValueBytes], math.Float32bits(value))
		}
	}
	return b[:len(b)+sizeBytes]
}

// Decode returns the values of whole blocks, in buffer if they fit.
func (c Codec) Decode(buffer []float32, coded []byte) []float32 {
	values := slices.Grow(buffer[:0], c.Holds(len(coded)))[:c.Holds(len(coded))]
	switch c {
	case BFloat16:
		for i := range values {
			values[i] = fromBFloat16(binary.LittleEndian.Uint16(coded[2*i : 2*i+2]))
		}
	case Int8:
		for rest := values; len(rest) > 0; rest, coded = rest[int8BlockValues:], coded[int8BlockBytes:] {
			decodeInt8((*[int8BlockValues]float32)(rest), (*[int8BlockBytes]byte)(coded))
		}
	default:
		for i := range values {
			values[i] = math.Float32frombits(binary.LittleEndian.Uint32(coded[i*ValueBytes : i*ValueBytes+ValueBytes]))
		}
	}
	return values
}

// toBFloat16 rounds to the nearest, and ties to even.
func toBFloat16(value float32) uint16 {
	bits := math.Float32bits(value)
	return uint16((bits + 0x7fff + bits>>16&1) >> 16)
}

func fromBFloat16(bits uint16) float32 { return math.Float32frombits(uint32(bits) << 16) }
