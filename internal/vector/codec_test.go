package vector_test

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/reference"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

var lossy = vector.Codecs[1:]

func layoutIn(codec vector.Codec, values int) vector.Layout {
	return vector.Layout{Values: values, ChunkValues: vector.ChunkValues}.Coded(codec)
}

type memory []byte

func (m memory) WriteAt(b []byte, offset int64) (int, error) { return copy(m[offset:], b), nil }

// contribute encodes a whole vector, as a peer does. The feedback may be nil.
func contribute(layout vector.Layout, input, feedback []byte) (coded, rest []byte, err error) {
	coded, rest = make([]byte, layout.Bytes()), make([]byte, layout.Bytes())
	return coded, rest, vector.Recode(layout, func(r *vector.Recoder, chunk int) error {
		var carried []byte
		if feedback != nil {
			carried = feedback[layout.Offset(chunk):layout.Offset(chunk+1)]
		}
		codes, lost, err := r.Encode(bytes.NewReader(input), chunk, carried)
		copy(coded[layout.Offset(chunk):], codes)
		copy(rest[layout.Offset(chunk):], lost)
		return err
	})
}

func decode(layout vector.Layout, coded []byte) []byte {
	plain := make(memory, layout.Plain().Bytes())
	_ = vector.Recode(layout, func(r *vector.Recoder, chunk int) error { // memory cannot fail
		copy(plain[layout.Plain().Offset(chunk):], r.Decode(chunk, coded[layout.Offset(chunk):layout.Offset(chunk+1)], quantize.Coding{}))
		return nil
	})
	return plain
}

func TestCodesHaveKnownBits(t *testing.T) {
	tiny := float32(math.SmallestNonzeroFloat32)
	for name, c := range map[string]struct {
		codec  vector.Codec
		values []float32
		want   []byte // the rest of the block is zeros
	}{
		"ties go to even":            {vector.BFloat16, []float32{1 + 0x1p-8, 1 + 3*0x1p-8}, []byte{0x80, 0x3f, 0x82, 0x3f}},
		"the largest has code 127":   {vector.Int8, []float32{127, -127, 0.5, -0.5, 1.4}, []byte{0x80, 0x3f, 127, 0x81, 1, 0, 1}},
		"the scale is rounded up":    {vector.Int8, []float32{127.01}, []byte{0x81, 0x3f, 126}},
		"zeros have the scale 0":     {vector.Int8, []float32{0}, nil},
		"no other value has scale 0": {vector.Int8, []float32{tiny}, []byte{1}},
	} {
		layout := layoutIn(c.codec, len(c.values))
		coded, _, err := contribute(layout, encode(c.values...), nil)
		if want := append(c.want, make([]byte, int(layout.Bytes())-len(c.want))...); err != nil || !bytes.Equal(coded, want) {
			t.Errorf("%s: got %x and %v, want %x", name, coded, err, want)
		}
	}
}

func TestCodedChunksAreAsLargeAsPlainOnes(t *testing.T) {
	for _, codec := range vector.Codecs {
		layout := layoutIn(codec, 50_001)
		if layout.Size(0) != vector.ChunkValues*vector.ValueBytes || layout.Bytes()%vector.ValueBytes != 0 {
			t.Errorf("%v has chunks of %d bytes, and %d in all", codec, layout.Size(0), layout.Bytes())
		}
	}
}

func TestValuesThatCouldOverflowAreRefused(t *testing.T) {
	for _, codec := range lossy {
		for _, bad := range []float64{math.NaN(), math.Inf(-1), -math.MaxFloat32} {
			_, _, err := contribute(layoutIn(codec, 2), encode(vector.MaxCoded, float32(bad)), nil)
			if err == nil || !strings.Contains(err.Error(), "value 1 ") {
				t.Errorf("%v says of %v: %v", codec, bad, err)
			}
		}
	}
}

func TestCodecsGoByName(t *testing.T) {
	var got vector.Codec
	for _, codec := range vector.Codecs {
		if err := got.UnmarshalText([]byte(codec.String())); err != nil || got != codec {
			t.Errorf("%v reads as %v (%v)", codec, got, err)
		}
	}
	if err := got.UnmarshalText([]byte("zip")); err == nil || !strings.Contains(err.Error(), "bfloat16") {
		t.Errorf("got %v, want a list of the codecs", err)
	}
}

// FuzzCodec holds two steps of any values against the judges' arithmetic. It also averages the bytes as they
// are, as an owner would if a member sent them.
func FuzzCodec(f *testing.F) {
	f.Add(encode(vector.MaxCoded, -vector.MaxCoded, 1), uint64(1))
	f.Add(encode(math.SmallestNonzeroFloat32, 1e-39, float32(math.Copysign(0, -1))), uint64(1<<40))
	f.Add(encode(normals(rand.New(rand.NewPCG(1, 2)), 300)...), uint64(7))
	f.Fuzz(func(t *testing.T, data []byte, step uint64) {
		const first = 126 * 1000
		for _, codec := range lossy {
			mean, layout, judge := vector.Mean{Codec: codec}, layoutIn(codec, len(data)/4), reference.Codec(codec.String())
			mean.Reset(len(data))
			mean.Add(data, 1)
			mean.Append(nil, vector.Nearest)

			input := data[:layout.Plain().Bytes()]
			mean.Reset(int(layout.Bytes()))
			var feedback []byte
			var terms []reference.Term
			for _, weight := range []float64{0.1, 3} {
				coded, rest, err := contribute(layout, input, feedback)
				if err != nil {
					return
				}
				if wantCoded, wantRest := judge.Contribute(input, feedback); !bytes.Equal(coded, wantCoded) || !bytes.Equal(rest, wantRest) {
					t.Fatalf("%v gives %x and %x, want %x and %x", codec, coded, rest, wantCoded, wantRest)
				}
				mean.Add(coded, weight)
				feedback, terms = rest, append(terms, reference.Term{Coded: coded, Weight: weight})
			}
			result := mean.Append(nil, vector.GroupDither(step, first))
			plain, want := decode(layout, result), judge.Average([][]reference.Term{terms}, step, first)
			if !bytes.Equal(result, want) || !bytes.Equal(plain, judge.Plain(want, layout.Values)) || vector.FirstNonFinite(plain) >= 0 {
				t.Fatalf("the mean in %v is %x, want %x", codec, result, want)
			}
		}
	})
}

func normals(random *rand.Rand, count int) []float32 {
	values := make([]float32, count)
	for i := range values {
		values[i] = float32(random.NormFloat64())
	}
	return values
}

func BenchmarkCodec(b *testing.B) {
	const values = 500_000 // few enough for one core
	input := encode(normals(rand.New(rand.NewPCG(1, 2)), values)...)
	for _, codec := range vector.Codecs {
		layout, mean := layoutIn(codec, values), vector.Mean{Codec: codec}
		coded, rest, err := contribute(layout, input, nil)
		testkit.Check(b, err)
		jobs := map[string]func(){
			"add":    func() { mean.Add(coded[:layout.Size(0)], 3) },
			"append": func() { mean.Append(rest[:0], vector.GroupDither(1, 0)) },
		}
		if codec != vector.Float32 {
			jobs["encode"] = func() { _, _, _ = contribute(layout, input, coded) }
			jobs["decode"] = func() { decode(layout, coded) }
		}
		mean.Reset(layout.Size(0))
		jobs["add"]()
		for _, job := range slices.Sorted(maps.Keys(jobs)) {
			b.Run(codec.String()+"/"+job, func(b *testing.B) {
				for b.Loop() {
					jobs[job]()
				}
				each := map[string]int{"add": layout.ChunkValues, "append": layout.ChunkValues, "encode": values, "decode": values}[job]
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*each), "ns/value")
			})
		}
	}
}
