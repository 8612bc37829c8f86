package reference

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// This file follows "What a receipt fixes" in docs/coding.md.

// ChunkValues is the length of a chunk in a run with a target.
const ChunkValues = 16384

// A Receipt is as much of one as fixes the bytes of a round with a target.
type Receipt struct {
	Step, Stage         uint64
	Values, ChunkValues int
	ResultBits          int
	Exact               Span
	Members             []Member
	// HasTarget is false in a run with a bound on its noise.
	HasTarget bool
}

// A Member is one contribution.
type Member struct {
	ID     uint64
	Group  int
	Weight float64
	Coding []Range
}

// A Range gives the bits of the chunks from one turn on.
type Range struct {
	FromTurn uint32
	Bits     int
}

// Validate demands rates, or no loss. With a target, every member has at least 1 bit for every value, and the result 4.
func (r *Receipt) Validate() error {
	const mostRanges = 8
	within := func(precision, leastBits int) bool {
		least := leastRate
		if r.HasTarget {
			least = RateBase + 16*leastBits
		}
		return least <= precision && precision <= mostRate || precision == Lossless
	}
	if !within(r.ResultBits, 4) {
		return fmt.Errorf("its result has %d bits", r.ResultBits)
	}
	for _, m := range r.Members {
		sound := 0 < len(m.Coding) && len(m.Coding) <= mostRanges && m.Coding[0].FromTurn == 0
		for i, next := range m.Coding {
			sound = sound && within(next.Bits, 1) && (i == 0 || m.Coding[i-1].FromTurn < next.FromTurn)
		}
		if !sound {
			return fmt.Errorf("its member %016x has the coding %v", m.ID, m.Coding)
		}
	}
	if !slices.ContainsFunc(r.Members, func(m Member) bool { return m.Weight > 0 }) {
		return errors.New("it has no weight")
	}
	return nil
}

func (r *Receipt) chunks() int { return (r.Values + r.ChunkValues - 1) / r.ChunkValues }

func (r *Receipt) bitsAt(m Member, first int) (bits int) {
	turn := uint32(first/r.ChunkValues/max(1, r.chunks()/4096)) * 2654435769
	for _, next := range m.Coding {
		if next.FromTurn <= turn {
			bits = next.Bits
		}
	}
	return bits
}

// linkBits is the precision in which groups exchange their means.
func (r *Receipt) linkBits() int {
	if r.ResultBits == Lossless {
		return Lossless
	}
	return mostRate
}

// MeanBits is what a member sent for each value, without the scales.
func (r *Receipt) MeanBits(m Member) float64 {
	total := 0.0
	for first := 0; first < r.Values; first += r.ChunkValues {
		total += Nominal(r.bitsAt(m, first)) * float64(min(r.ChunkValues, r.Values-first))
	}
	return total / float64(r.Values)
}

// A Piece is some whole chunks of a result.
type Piece struct {
	// Chunks are as they travel, and Plain is what a trainer gets.
	Chunks [][]byte
	Plain  []byte
	// Squares is the squared norm of the exact average, and Error the result's squared distance from that.
	// Neither counts the receipt's exact values.
	Squares, Error float64
	// Exact is that average.
	Exact []float64
}

// Result works out so many values of a valid receipt's result, from first on. It asks for the same values of each member's input.
func (r *Receipt) Result(first, length int, inputOf func(member int) []byte) (piece Piece) {
	var groups []int
	for _, m := range r.Members {
		groups = append(groups, m.Group)
	}
	groups = slices.Compact(slices.Sorted(slices.Values(groups)))

	values, exact, stage := make([]float32, length), newMean(length), newMean(length)
	for _, group := range groups {
		own := newMean(length)
		for i, m := range r.Members {
			if m.Group != group || m.Weight == 0 {
				continue
			}
			readFloats(values, inputOf(i))
			exact.add(values, m.Weight)
			for at := 0; at < length; at += r.ChunkValues {
				Coding{r.bitsAt(m, first+at), Rotation(r.Step, r.Stage, 0, m.ID), r.Exact}.Apply(values[at:min(length, at+r.ChunkValues)], first+at, nil)
			}
			own.add(values, m.Weight)
		}
		if len(groups) == 1 {
			stage = own
		} else if own.total > 0 {
			own.store(values)
			for at := 0; at < length; at += r.ChunkValues {
				Coding{r.linkBits(), Rotation(r.Step, r.Stage, 1, uint64(group)), r.Exact}.Apply(values[at:min(length, at+r.ChunkValues)], first+at, nil)
			}
			stage.add(values, own.total)
		}
	}
	stage.store(values)

	for at := 0; at < length; at += r.ChunkValues {
		var coded []byte
		Coding{r.ResultBits, Rotation(r.Step, r.Stage, 2, 0), r.Exact}.Apply(values[at:min(length, at+r.ChunkValues)], first+at, &coded)
		piece.Chunks = append(piece.Chunks, coded)
	}
	piece.Plain = appendFloats(nil, values)
	for i, sum := range exact.sums {
		want := sum / exact.total
		if exact.sums[i] = want; r.Exact.has(first + i) {
			continue
		}
		piece.Squares += want * want
		piece.Error += (float64(values[i]) - want) * (float64(values[i]) - want)
	}
	piece.Exact = exact.sums
	return piece
}

// A mean is a weighted mean in the making.
type mean struct {
	sums  []float64
	total float64
}

func newMean(length int) *mean { return &mean{sums: make([]float64, length)} }

func (m *mean) add(values []float32, weight float64) {
	sums := m.sums[:len(values)]
	for i, value := range values {
		sums[i] += float64(weight * float64(value)) // the outer conversion forbids a fused multiply-add
	}
	m.total += weight
}

func (m *mean) store(values []float32) {
	for i, sum := range m.sums {
		values[i] = float32(sum / m.total)
	}
}

func readFloats(values []float32, data []byte) {
	for i := range values {
		values[i] = math.Float32frombits(binary.LittleEndian.Uint32(data[4*i : 4*i+4]))
	}
}

func appendFloats(data []byte, values []float32) []byte {
	data = slices.Grow(data, 4*len(values))
	for _, value := range values {
		data = binary.LittleEndian.AppendUint32(data, math.Float32bits(value))
	}
	return data
}
