package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// BlockValues is how many values a Block has at most.
const BlockValues = BlockBytes / 4

// Inputs makes the vectors that a scenario's trainers hand in. Any block of one follows from its step and seed, so
// the judge needs no copy.
//
// With `values: gradients`, runs of values share a scale, as a model's tensors do. A value is that scale times
// 0.3 S + T, where S is normal and common to all peers, and T is Student's t with 4 degrees of freedom.
type Inputs struct {
	values, seed uint64
	runs         []run // nil if the values are uniform
}

// A run is the values from the end of the last run to its own.
type run struct {
	end   uint64
	scale float32
}

// InputsOf returns a scenario's inputs.
func InputsOf(s *scenario.Scenario) Inputs {
	const shortestRun, longestRun, scaleSpread = 100, 100_000, 1.5
	in := Inputs{values: s.Work.Values(), seed: s.Seed}
	random := rand.New(rand.NewPCG(s.Seed, in.values))
	for end := uint64(0); s.Work.Kind == scenario.Gradients && end < in.values; {
		// Lengths are even on a logarithmic scale, so that short runs are common.
		end += uint64(shortestRun * math.Pow(longestRun/shortestRun, random.Float64()))
		in.runs = append(in.runs, run{end, float32(math.Exp(scaleSpread * random.NormFloat64()))})
	}
	return in
}

// RunEnds lists where each run of values ends. Uniform values are one run.
func (in Inputs) RunEnds() (ends []uint64) {
	for _, r := range in.runs[:max(0, len(in.runs)-1)] {
		ends = append(ends, r.end)
	}
	return append(ends, in.values)
}

// A Block is what all peers' vectors have in common at one place in one step.
type Block struct {
	first          uint64
	isUniform      bool
	scales, common [BlockValues]float32
}

// Seek turns a block to the values from first on, which must be a multiple of 4.
func (in Inputs) Seek(b *Block, step, first uint64) {
	if b.first, b.isUniform = first, in.runs == nil; b.isUniform {
		return
	}
	runs := in.runs[sort.Search(len(in.runs), func(i int) bool { return in.runs[i].end > first }):]
	normal, seed := quantiles().normal, xxhash.Sum64(fmt.Appendf(nil, "common %d %d", in.seed, step))
	length := min(BlockValues, in.values-first)
	for i, state := uint64(0), seed+first/4*stride; i < length; i, state = i+4, state+stride {
		cells, four := draw(state), (*[4]float32)(b.common[i:])
		four[0], four[1] = 0.3*normal[uint16(cells)], 0.3*normal[uint16(cells>>16)]
		four[2], four[3] = 0.3*normal[uint16(cells>>32)], 0.3*normal[uint16(cells>>48)]
	}
	for from := uint64(0); from < length; runs = runs[1:] {
		scales, scale := b.scales[from:min(length, runs[0].end-first)], runs[0].scale
		for i := range scales {
			scales[i] = scale
		}
		from += uint64(len(scales))
	}
}

// A Vector is what one trainer hands in. Gain multiplies all its values, and Spread only T. For either, 0 stands for 1.
type Vector struct {
	Seed         uint64
	Gain, Spread float32
}

// Fill fills dst with the block's first values in a vector.
func (b *Block) Fill(dst []byte, v Vector) {
	if b.isUniform {
		FillInput(dst, v.Seed, 4*b.first)
	} else {
		b.fillGradient(dst, v.Seed, cmp.Or(v.Spread, 1))
	}
	for i := 0; v.Gain != 0 && i < len(dst)/4; i++ {
		binary.LittleEndian.PutUint32(dst[4*i:], math.Float32bits(v.Gain*valueAt(dst, i)))
	}
}

func (b *Block) fillGradient(dst []byte, seed uint64, spread float32) {
	student, state := quantiles().student, seed+b.first/4*stride
	for i := 0; i < len(dst)/4; i, state = i+4, state+stride {
		cells, scales, common := draw(state), (*[4]float32)(b.scales[i:]), (*[4]float32)(b.common[i:])
		c0, c1, c2, c3 := uint16(cells), uint16(cells>>16), uint16(cells>>32), uint16(cells>>48)
		t0, t1, t2, t3 := student[c0], student[c1], student[c2], student[c3]
		if c0+1 < 2 || c1+1 < 2 || c2+1 < 2 || c3+1 < 2 {
			t0, t1, t2, t3 = finely(c0, state), finely(c1, state+1), finely(c2, state+2), finely(c3, state+3)
		}
		t0, t1, t2, t3 = float32(spread*t0), float32(spread*t1), float32(spread*t2), float32(spread*t3) // which forbids fusing them with the sums
		low, high := pair(scales[0]*(common[0]+t0), scales[1]*(common[1]+t1)), pair(scales[2]*(common[2]+t2), scales[3]*(common[3]+t3))
		if four := dst[4*i:]; len(four) >= 16 {
			binary.LittleEndian.PutUint64(four, low)
			binary.LittleEndian.PutUint64(four[8:], high)
		} else {
			copy(four, binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, low), high))
		}
	}
}

func pair(first, second float32) uint64 {
	return uint64(math.Float32bits(first)) | uint64(math.Float32bits(second))<<32
}

// finely draws from within one cell. The first and the last hold the heavy tails, which the table would cut off.
func finely(cell uint16, state uint64) float32 {
	within := (float64(draw(^state)>>40) + 0.5) / (1 << 24)
	return float32(studentQuantile((float64(cell) + within) / quantileCells))
}

// A round of 64 vectors of 5 GB needs 10^11 draws, so each is 16 random bits and a look into a table.
const quantileCells = 1 << 16

type tables struct{ normal, student *[quantileCells]float32 }

var quantiles = sync.OnceValue(func() tables {
	t := tables{new([quantileCells]float32), new([quantileCells]float32)}
	for cell := range quantileCells {
		p := (float64(cell) + 0.5) / quantileCells
		t.normal[cell], t.student[cell] = float32(math.Sqrt2*math.Erfinv(2*p-1)), float32(studentQuantile(p))
	}
	return t
})

// studentQuantile has a closed form for 4 degrees of freedom.
func studentQuantile(p float64) float64 {
	root := math.Sqrt(4 * p * (1 - p))
	return math.Copysign(2*math.Sqrt(math.Cos(math.Acos(root)/3)/root-1), p-0.5)
}

// Write puts a vector in the file at path. A poison other than 0 replaces one of its values.
// It writes over the file's old pages, which on a memory-backed disk is faster than new ones.
func (in Inputs) Write(path string, step uint64, v Vector, poison float32) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	// A step waits for this, and a true gradient takes one core over a second, where a GPU's takes a third of one.
	const mostWriters, valuesEach = 4, 16 << 20
	var writing errgroup.Group
	writers := min(mostWriters, 1+in.values/valuesEach)
	err = file.Truncate(int64(4 * in.values))
	for writer := range writers {
		writing.Go(func() error { return in.writeEvery(file, writer, writers, step, v) })
	}
	err = errors.Join(err, writing.Wait())
	if poison != 0 && err == nil {
		value := binary.LittleEndian.AppendUint32(nil, math.Float32bits(poison))
		_, err = file.WriteAt(value, int64(4*(v.Seed%in.values)))
	}
	return errors.Join(err, file.Close())
}

// writeEvery writes one block in so many, from a first one on.
func (in Inputs) writeEvery(file *os.File, from, every, step uint64, v Vector) (err error) {
	data, block := blocks.Get().(*[BlockBytes]byte), new(Block)
	defer blocks.Put(data)
	for first := from * BlockValues; first < in.values && err == nil; first += every * BlockValues {
		part := data[:4*min(BlockValues, in.values-first)]
		in.Seek(block, step, first)
		block.Fill(part, v)
		_, err = file.WriteAt(part, int64(4*first))
	}
	return err
}
