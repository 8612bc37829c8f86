package allreduce

import (
	"fmt"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const (
	// LeastPartBits is the coarsest that a target makes a member's parts.
	LeastPartBits = quantize.OneBit
	// LeastResultBits bounds the noise that everybody bears for one slow downlink.
	LeastResultBits = quantize.FourBits
	// MostRanges bounds a Coding, and with it the size of schedules and receipts.
	MostRanges = 8
)

// IsLossy reports whether a run codes its vectors.
func IsLossy(s *pb.Settings) bool { return s.GetTargetMs() > 0 || s.GetNoise() > 0 }

// A Range is the chunks whose turns are from its own to the next range's, and the bits in which they travel.
type Range struct {
	// FromTurn is in 2^32ths of the round.
	FromTurn uint32
	Bits     quantize.Bits
}

// From is the range's first turn, from 0 to 1.
func (r Range) From() float64 { return float64(r.FromTurn) / (1 << 32) }

// A Coding says how finely a member sends each chunk, in a run with a target. Its ranges are of turns, not of places
// in the vector: chunks leave in the order of their turns, so all that is yet to be sent is one range.
type Coding []Range

// Uniform has the same bits for every chunk.
func Uniform(bits quantize.Bits) Coding { return Coding{{Bits: bits}} }

// ReadCoding returns nil unless the ranges are few, in order and begin at 0.
func ReadCoding(message []*pb.Range) (c Coding) {
	for i, m := range message {
		r := Range{m.GetFromTurn(), quantize.Bits(min(m.GetBits(), math.MaxUint8))}
		if i >= MostRanges || !r.Bits.Valid() || (i == 0 && r.FromTurn > 0) || (i > 0 && r.FromTurn <= c[i-1].FromTurn) {
			return nil
		}
		c = append(c, r)
	}
	return c
}

// canEncode is false of a coding in an earlier release's receipt, or in the record of a round that it left open.
func (c Coding) canEncode() bool {
	return !slices.ContainsFunc(c, func(r Range) bool { return !r.Bits.CanEncode() })
}

// Message is for a schedule or a receipt.
func (c Coding) Message() (message []*pb.Range) {
	for _, r := range c {
		message = append(message, &pb.Range{FromTurn: r.FromTurn, Bits: uint32(r.Bits)})
	}
	return message
}

// At returns the bits of the chunks with some turn, or 0 in a run without a target.
func (c Coding) At(turn float64) (bits quantize.Bits) {
	for _, r := range c {
		if r.From() <= turn {
			bits = r.Bits
		}
	}
	return bits
}

// Then returns the coding that is c before some turn, and has other bits from there on.
func (c Coding) Then(turn float64, bits quantize.Bits) Coding {
	if turn >= 1 {
		return c
	}
	next := Range{uint32(max(0, turn) * (1 << 32)), bits}
	c = slices.DeleteFunc(slices.Clone(c), func(r Range) bool { return r.FromTurn >= next.FromTurn })
	return slices.CompactFunc(append(c, next), func(a, b Range) bool { return a.Bits == b.Bits })
}

// AtLeast returns the coding with no range that is coarser than some bits.
func (c Coding) AtLeast(least quantize.Bits) Coding {
	c = slices.Clone(c)
	for i, r := range c {
		if least.IsFiner(r.Bits) {
			c[i].Bits = least
		}
	}
	return slices.CompactFunc(c, func(a, b Range) bool { return a.Bits == b.Bits })
}

// Sum adds up some function of the bits over the turns from one to the end. From 0, that is its mean.
func (c Coding) Sum(from float64, of func(quantize.Bits) float64) (sum float64) {
	to := 1.0
	for _, r := range slices.Backward(c) {
		sum, to = sum+max(0, to-max(from, r.From()))*of(r.Bits), r.From()
	}
	return sum
}

// FirstChange returns the first turn for which another coding has other bits, or 1.
func (c Coding) FirstChange(other Coding) float64 {
	first := 1.0
	for _, r := range slices.Concat(c, other) {
		if c.At(r.From()) != other.At(r.From()) {
			first = min(first, r.From())
		}
	}
	return first
}

// String is like "3 bits, 2 from 0.25".
func (c Coding) String() string {
	text := fmt.Sprintf("%g bits", c.At(0).Nominal())
	for _, r := range c[min(1, len(c)):] {
		text += fmt.Sprintf(", %g from %.2f", r.Bits.Nominal(), r.From())
	}
	return text
}

// MeanBits does not count the chunks' heads.
func (c Coding) MeanBits() float64 { return c.Sum(0, quantize.Bits.Nominal) }

// Noise is the expected squared error of a coded vector, over its squared norm.
func (c Coding) Noise() float64 { return c.Sum(0, quantize.Bits.Noise) }

// MostNoise is that of the coarsest range, in which all of a vector's norm may lie.
func (c Coding) MostNoise() (noise float64) {
	for _, r := range c {
		noise = max(noise, r.Bits.Noise())
	}
	return noise
}

// The errors of vectors with different rotations are independent, so each vector of a step has its own.
const (
	ofPart = iota
	ofMean
	ofResult
)

// PartCoder is how a seat's part of a chunk is coded.
func (s *Schedule) PartCoder(seat, chunk int) quantize.Coding {
	if s.ResultBits == 0 {
		return ResultCoder(s)
	}
	rotation := quantize.NewRotation(s.Step, uint64(s.Stage), ofPart, s.Seats[seat].Id)
	return quantize.Coding{Bits: s.Codings[seat].At(s.TurnOf(chunk)), Rotation: rotation, Exact: s.Layout.Exact}
}

// MeanCoder is how a group's mean is coded: as the result, unless the members are in several groups.
// Few means travel, so they can be fine, and add no noise to speak of.
func (s *Schedule) MeanCoder(group int) quantize.Coding {
	if !s.linked || s.ResultBits == 0 {
		return ResultCoder(s)
	}
	rotation := quantize.NewRotation(s.Step, uint64(s.Stage), ofMean, uint64(group))
	return quantize.Coding{Bits: BitsOfMeans(s.Layout.Bits), Rotation: rotation, Exact: s.Layout.Exact}
}

// BitsOfMeans is the precision of several groups' means, for that of their result.
func BitsOfMeans(result quantize.Bits) quantize.Bits {
	if result == quantize.Lossless {
		return result
	}
	return quantize.MaxRate
}

// A Coded is a schedule or a receipt.
type Coded interface {
	GetStep() uint64
	GetStage() uint32
	GetResultBits() uint32
	GetExact() *pb.ValueSpan
}

// ResultCoder is how a step's result is coded.
func ResultCoder(c Coded) quantize.Coding {
	if c.GetResultBits() == 0 {
		return quantize.Coding{Bits: quantize.Lossless, Exact: ReadSpan(c.GetExact())}
	}
	rotation := quantize.NewRotation(c.GetStep(), uint64(c.GetStage()), ofResult, 0)
	return quantize.Coding{Bits: quantize.Bits(c.GetResultBits()), Rotation: rotation, Exact: ReadSpan(c.GetExact())}
}

// ReadSpan returns none for a message that is missing, or that fits no vector.
func ReadSpan(message *pb.ValueSpan) quantize.Span {
	if message.GetFrom() >= message.GetTo() || message.To > MaxValues {
		return quantize.Span{}
	}
	return quantize.Span{From: int(message.From), To: int(message.To)}
}

// SpanMessage is nil for an empty span.
func SpanMessage(span quantize.Span) *pb.ValueSpan {
	if span.Len() == 0 {
		return nil
	}
	return &pb.ValueSpan{From: uint64(span.From), To: uint64(span.To)}
}
