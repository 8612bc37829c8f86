package quantize

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

var (
	lossy      = []Bits{OneBit, Rate(2), FourBits, MaxRate}
	precisions = append(slices.Clone(lossy), Lossless)
)

// heavyTailed draws from Student's t with 4 degrees of freedom, which resembles a gradient.
func heavyTailed(random *rand.Rand, count int) []float32 {
	values := make([]float32, count)
	for i := range values {
		values[i] = float32(random.NormFloat64() / math.Sqrt((random.ExpFloat64()+random.ExpFloat64())/2))
	}
	return values
}

// awkward has blocks of every size that float32 can hold, some flat, some sparse, and some of any bits at all.
func awkward(random *rand.Rand, count int) []float32 {
	values := heavyTailed(random, count)
	for block := range slices.Chunk(values, BlockValues) {
		kind, scale := random.IntN(5), math.Ldexp(1, random.IntN(280)-155)
		for i, value := range block {
			switch {
			case kind == 0:
				block[i] = math.Float32frombits(random.Uint32())
			case kind == 1:
				block[i] = float32(math.Copysign(1.9999999*scale, float64(value)))
			case kind == 2 && random.IntN(100) > 0:
				block[i] = 0
			default:
				block[i] = float32(float64(value) * scale)
			}
		}
	}
	return values
}

func roundTrip(coding Coding, values []float32) []float32 {
	decoded := make([]float32, len(values))
	coding.Decode(decoded, coding.Encode(nil, values, 0), 0)
	return decoded
}

func relativeError(got, want []float32) float64 {
	var missed, squares float64
	for i, x := range want {
		missed += math.Pow(float64(got[i])-float64(x), 2)
		squares += math.Pow(float64(x), 2)
	}
	return missed / squares
}

func appendFloat64(b []byte, x float64) []byte {
	return binary.LittleEndian.AppendUint64(b, math.Float64bits(x))
}

func TestTheDocumentedExample(t *testing.T) {
	values := make([]float32, 200)
	for i := range values {
		values[i] = float32(i*i%97-48) / 8
	}
	for bits, want := range map[Bits]string{
		OneBit:   "74e1d24a28a94350 5ab502a601c56be0",
		FourBits: "296d64e7492fcecc 4f8c0b77b4aee3d0",
	} {
		coding, decoded := Coding{Bits: bits, Rotation: NewRotation(7, 3)}, make([]float32, len(values))
		coded := coding.Encode(nil, values, 256)
		coding.Decode(decoded, coded, 256)
		first, second := sha256.Sum256(coded), sha256.Sum256(Plain.Encode(nil, decoded, 0))
		if got := fmt.Sprintf("%x %x", first[:8], second[:8]); got != want {
			t.Errorf("%v bits hash to %s, and docs/coding.md says %s", bits.Nominal(), got, want)
		}
	}
}

func TestARunIsCodedAsInTheWholeVector(t *testing.T) {
	values := heavyTailed(rand.New(rand.NewPCG(3, 3)), 2*sheetValues)
	for _, bits := range precisions {
		const first = sheetValues
		coding := Coding{Bits: bits, Rotation: 9}
		whole := coding.Encode(nil, values, 0)
		if !bytes.Equal(whole, coding.Encode(coding.Encode(nil, values[:first], 0), values[first:], first)) {
			t.Errorf("at %d bits, two runs differ from the whole", bits)
		}
		rest := make([]float32, len(values)-first)
		coding.Decode(rest, whole[bits.Bytes(first):], first)
		if !slices.Equal(rest, roundTrip(coding, values)[first:]) {
			t.Errorf("at %d bits, a run decodes differently alone", bits)
		}
	}
}

func TestWhatIsNotFiniteStaysSo(t *testing.T) {
	for _, bad := range []float64{math.NaN(), math.Inf(1), math.Inf(-1)} {
		values := make([]float32, 300)
		values[299] = float32(bad)
		for _, bits := range append(slices.Clone(Rates), Lossless) {
			coding := Coding{Bits: bits, Rotation: 1}
			if coding.IsFinite(coding.Encode(nil, values, 0), 0, len(values)) || isFinite(float64(roundTrip(coding, values)[299])) {
				t.Errorf("%d bits hide a value of %v", bits, bad)
			}
		}
	}
}

func isFinite(x float64) bool { return x-x == 0 }

func TestTheLargestValuesSurviveEveryMean(t *testing.T) {
	for _, bits := range Rates {
		values := slices.Repeat([]float32{math.Nextafter32(MaxValue, 0)}, 64*BlockValues)
		for rotation := range Rotation(3) { // a member's, its group's and its stage's
			coding := Coding{Bits: bits, Rotation: rotation}
			if !coding.IsFinite(coding.Encode(nil, values, 0), 0, len(values)) {
				t.Fatalf("at %d bits, coding %d is not sound", bits, rotation)
			}
			values = roundTrip(coding, values)
		}
	}
}

func TestAMeanIsThatOfTheDecodedValues(t *testing.T) {
	const count = 2500
	random := rand.New(rand.NewPCG(5, 5))
	var mean Mean
	mean.Reset(0, count)
	sums, total := make([]float64, count), 0.0
	for _, bits := range precisions {
		coding, values, weight := Coding{Bits: bits, Rotation: Rotation(bits)}, heavyTailed(random, count), random.Float64()
		coded := coding.Encode(nil, values, 0)
		if mean.Add(coding, coded[1:], weight) || !mean.Add(coding, coded, weight) {
			t.Fatalf("at %d bits, the mean mistakes a size", bits)
		}
		for i, value := range roundTrip(coding, values) {
			sums[i] += float64(weight * float64(value))
		}
		total += weight
	}
	want := make([]float32, count)
	for i, sum := range sums {
		want[i] = float32(sum / total)
	}
	for _, result := range []Coding{Plain, {Bits: FourBits, Rotation: 99}} {
		if !bytes.Equal(mean.Append(nil, result), result.Encode(nil, want, 0)) {
			t.Errorf("the mean at %d bits is wrong", result.Bits)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(uint8(1), bytes.Repeat([]byte{0xff}, 18), uint16(128))
	f.Add(uint8(8), append([]byte{0x80, 0x76}, bytes.Repeat([]byte{0xff}, 128)...), uint16(100))
	f.Add(uint8(Rate(3)), Coding{Bits: Rate(3), Rotation: 1}.Encode(nil, []float32{1, 2, 300}, 0), uint16(3))
	f.Add(uint8(0), []byte{1, 2}, uint16(1))
	f.Add(uint8(Lossless), []byte{1, 2, 3, 4, 5}, uint16(1))
	f.Fuzz(func(t *testing.T, bits uint8, coded []byte, count uint16) {
		coding, values := Coding{Bits: Bits(bits), Rotation: 1}, make([]float32, count)
		sound := coding.IsFinite(coded, 0, len(values))
		if coding.Decode(values, coded, 0) && sound && !isFinite(SumSquares(values)) {
			t.Fatal("a sound chunk decodes to what is not finite")
		}
	})
}

// BenchmarkCoding counts the bytes of the float32 values, in chunks as they travel.
func BenchmarkCoding(b *testing.B) {
	values := heavyTailed(rand.New(rand.NewPCG(6, 6)), 16384)
	decoded, mean := make([]float32, len(values)), new(Mean)
	mean.Reset(0, len(values))
	for _, bits := range []Bits{OneBit, Rate(1.5), Rate(3.25), MaxRate, Lossless} {
		coding := Coding{Bits: bits, Rotation: 1}
		coded := coding.Encode(nil, values, 0)
		run := func(name string, do func()) {
			b.Run(fmt.Sprintf("%s/%v", name, bits.Nominal()), func(b *testing.B) {
				b.SetBytes(4 * int64(len(values)))
				for b.Loop() {
					do()
				}
			})
		}
		run("encode", func() { coding.Encode(coded[:0], values, 0) })
		run("decode", func() { coding.Decode(decoded, coded, 0) })
		run("add", func() { mean.Add(coding, coded, 3) })
	}
}

func TestWhatIsNotFiniteIsFoundWithoutDecoding(t *testing.T) {
	for value, finite := range map[float32]bool{0: true, -3: true, MaxValue: true, float32(math.Inf(-1)): false, float32(math.NaN()): false} {
		for _, bits := range precisions {
			coding, values := Coding{Bits: bits}, make([]float32, 300)
			values[299] = value
			coded := coding.Encode(nil, values, 0)
			var mean Mean
			mean.Reset(0, len(values))
			if mean.Add(coding, coded, 2); coding.IsFinite(coded, 0, len(values)) != finite || mean.IsFinite() != finite {
				t.Errorf("%v in %d bits is finite: %v, and its mean: %v", value, bits, coding.IsFinite(coded, 0, len(values)), mean.IsFinite())
			}
		}
	}
}
