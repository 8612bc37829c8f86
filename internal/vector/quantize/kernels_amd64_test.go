package quantize

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
)

func portably(do func()) {
	defer func(was bool) { useAVX2 = was }(useAVX2)
	useAVX2 = false
	do()
}

// outcome is all that the package makes of some values, and of some bytes that may never have been values.
func outcome(coding Coding, values []float32, hostile []byte) []byte {
	all := coding.Encode(nil, values, 640)
	var mean Mean
	mean.Reset(640, len(values))
	for _, coded := range [][]byte{all, hostile} {
		mean.Add(coding, coded, 1/math.Pi)
		for _, x := range append(mean.sums, mean.LastSquares(Span{})) {
			if math.IsNaN(x) {
				x = math.NaN() // processors differ in a NaN's other bits, and no NaN is ever committed
			}
			all = appendFloat64(all, x)
		}
	}
	return all
}

func TestVectorInstructionsGiveTheSameBits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 3000 {
		coding := Coding{Bits: precisions[trial%len(precisions)], Rotation: Rotation(random.Uint64())}
		values := awkward(random, 1+random.IntN(1500))
		hostile := make([]byte, coding.Bits.Bytes(len(values)))
		for i := range hostile {
			hostile[i] = byte(random.Uint32())
		}
		fast := outcome(coding, values, hostile)
		portably(func() {
			if !bytes.Equal(fast, outcome(coding, values, hostile)) {
				t.Fatalf("trial %d, at %d bits, differs", trial, coding.Bits)
			}
		})
	}
}

func BenchmarkPortable(b *testing.B) { portably(func() { BenchmarkCoding(b) }) }

func TestVectorInstructionsGiveTheSameSheets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 1000 {
		coding := Coding{Bits: Rates[trial%len(Rates)], Rotation: Rotation(random.Uint64())}
		values := append(heavyTailed(random, random.IntN(3000)), codable(random, 1+random.IntN(500))...)
		hostile := damaged(random, coding, values)
		fast := outcome(coding, values, hostile)
		portably(func() {
			if !bytes.Equal(fast, outcome(coding, values, hostile)) {
				t.Fatalf("trial %d, at %v bits, differs", trial, coding.Bits.Nominal())
			}
		})
	}
}
