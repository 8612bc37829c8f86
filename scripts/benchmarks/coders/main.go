// Command coders measures the product's coders on made-up values, and on any files of gradients.py that it is given.
package main

import (
	"encoding/binary"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A sample is a vector, and the ends of its runs or rows.
type sample struct {
	name   string
	values []float32
	ends   []int
}

func main() {
	random := rand.New(rand.NewPCG(1, 2))
	student, anyLength := distuv.StudentsT{Sigma: 1, Nu: 4, Src: random}, func() int { return int(100 * math.Pow(1000, random.Float64())) }
	runs := func(name string, spread float64, length func() int, draw func() float64) sample {
		s := sample{name: name}
		for len(s.values) < 1<<22 {
			scale := math.Exp(spread * random.NormFloat64())
			for range length() {
				s.values = append(s.values, float32(scale*draw()))
			}
			s.ends = append(s.ends, len(s.values))
		}
		return s
	}
	samples := []sample{
		runs("normal", 0, anyLength, random.NormFloat64), runs("normal runs", 1.5, anyLength, random.NormFloat64), runs("t4 runs", 1.5, anyLength, student.Rand),
		runs("rows of 576", 1.5, func() int { return 576 }, random.NormFloat64), runs("rows of 100", 1.5, func() int { return 100 }, random.NormFloat64),
	}
	for _, path := range os.Args[1:] {
		samples = append(samples, load(path))
	}
	for _, s := range samples {
		for _, bits := range []quantize.Bits{quantize.Rate(1.125), quantize.Rate(3.125), quantize.Rate(4.5)} {
			fmt.Printf("%-12s %.3f bits  %s\n", s.name, bits.PerValue(), s.measure(bits))
		}
	}
	for bits := quantize.MinRate; bits <= quantize.MaxRate; bits += 4 {
		fmt.Printf("rate %.2f  %s\n", bits.Nominal(), samples[0].measure(bits))
	}
}

func load(path string) sample {
	read := func(path string) []byte {
		data, err := os.ReadFile(path)
		if err != nil {
			log.Fatal(err)
		}
		return data
	}
	stem := strings.TrimSuffix(path, ".f32")
	s := sample{name: filepath.Base(stem), values: vector.Floats(nil, read(path))}
	for end := range slices.Chunk(read(stem+".rows"), 4) {
		s.ends = append(s.ends, int(binary.LittleEndian.Uint32(end)))
	}
	return s
}

func (s sample) measure(bits quantize.Bits) string {
	coding, decoded := quantize.Coding{Bits: bits, Rotation: 7}, slices.Clone(s.values)
	var coded []byte
	encodeNs := s.fastest(func() { coded = coding.Encode(coded[:0], s.values, 0) })
	decodeNs := s.fastest(func() { coding.Decode(decoded, coded, 0) })
	for i, value := range s.values {
		decoded[i] -= value
	}
	byRuns, from := 0.0, 0
	for _, end := range s.ends {
		byRuns, from = byRuns+float64(end-from)*quantize.SumSquares(decoded[from:end])/quantize.SumSquares(s.values[from:end]), end
	}
	return fmt.Sprintf("error %-9.3g by runs %-9.3g encode %.2f ns  decode %.2f ns",
		quantize.SumSquares(decoded)/quantize.SumSquares(s.values), byRuns/float64(from), encodeNs, decodeNs)
}

// fastest is in nanoseconds a value.
func (s sample) fastest(do func()) float64 {
	best := time.Hour
	for range 3 {
		begun := time.Now()
		do()
		best = min(best, time.Since(begun))
	}
	return float64(best) / float64(len(s.values))
}
