package activation

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/trainer"
)

const rows, width = 256, 75

// hidden is as in a language model: channels of unequal size, one far from 0, and a vast first token in each sequence.
func hidden(seed uint64, size float64) []float32 {
	values, dice := make([]float32, rows*width), rand.New(rand.NewPCG(seed, 0))
	for i := range values {
		value := dice.NormFloat64() * math.Pow(10, 2*float64(i%width)/width-1)
		if i%width == 5 {
			value += 100
		}
		if i%(64*width) == 70 {
			value = 30_000
		}
		values[i] = float32(size * value)
	}
	return values
}

func parcelOf(t testing.TB, values []float32, allowed float64, seed uint64) []byte {
	plain := make([]byte, 4*len(values))
	copy(floats(plain), values)
	parcel, err := new(Coder).Encode(plain, []trainer.Coded{{Rows: len(values) / width, Width: width, Error: allowed}}, seed, len(plain))
	if err != nil {
		t.Fatal(err)
	}
	return parcel
}

func through(t testing.TB, values []float32, allowed float64, seed uint64) []float32 {
	plain, err := new(Coder).Decode(nil, parcelOf(t, values, allowed, seed), 4*len(values))
	if err != nil || len(plain) != 4*len(values) {
		t.Fatalf("got %d bytes, %v", len(plain), err)
	}
	return floats(plain)
}

func distance(a, b []float32) (squares float64) {
	for i := range a {
		off := float64(a[i]) - float64(b[i])
		squares += off * off
	}
	return math.Sqrt(squares / float64(len(a)))
}

func TestTheErrorAveragesAway(t *testing.T) {
	const tries = 1000
	for _, allowed := range []float64{5e-5, 0.012} {
		values, mean, noise := hidden(0, 1)[:70*width], make([]float32, 70*width), 0.0
		for seed := range uint64(tries) {
			got := through(t, values, allowed, seed)
			for i := range mean {
				mean[i] += (got[i] - values[i]) / tries
			}
			noise += distance(got, values) / tries
		}
		if left := distance(mean, make([]float32, len(mean))); left > 1.1*noise/math.Sqrt(tries) {
			t.Errorf("at %g, an error of %g has left %g in the mean", allowed, noise, left)
		}
	}
}

func TestVastTokensAndChannelsCostTheOthersNothing(t *testing.T) {
	const usual = 3.3 // the deviation of a value
	for _, size := range []float64{1e-30, 1, 1e28} {
		values := hidden(0, size)
		got := through(t, values, 0.001, 0)
		if off := distance(got[65*width:128*width], values[65*width:]); off > size*usual*math.Sqrt(0.001) {
			t.Errorf("at a size of %g, the tokens after a vast one are off by %g", size, off)
		}
		if off := distance(got[64*width:65*width], values[64*width:]); off > size*usual/4 {
			t.Errorf("at a size of %g, the small values of a vast token are off by %g", size, off)
		}
	}
}

func TestNoTokenDependsOnALaterOne(t *testing.T) {
	values := hidden(0, 1)
	for _, same := range []int{1, 33, rows - 1} {
		changed := slices.Concat(values[:same*width], hidden(1, 1000)[same*width:])
		if !slices.Equal(through(t, values, 0.001, 7)[:same*width], through(t, changed, 0.001, 7)[:same*width]) {
			t.Errorf("the first %d rows have changed with the rest", same)
		}
	}
}

func TestMasksAndRowsThatAreNotFiniteAreExact(t *testing.T) {
	values := hidden(0, 1)
	clear(values[8*width : 12*width])
	for i, value := range []float64{1, math.Inf(-1), -math.MaxFloat32} {
		values[(9+i)*width+3], values[(9+i)*width+40] = float32(value), float32(value)
	}
	values[20*width+1], values[21*width+74] = float32(math.NaN()), float32(math.Inf(1))
	got := through(t, values, 0.001, 0)
	if !slices.Equal(got[8*width:12*width], values[8*width:12*width]) {
		t.Error("a row of zeros or a mask has changed")
	}
	if !slices.EqualFunc(got[20*width:22*width], values[20*width:22*width], sameBits) {
		t.Error("a row with a NaN or an infinity has changed")
	}
	if off := distance(got[22*width:64*width], values[22*width:]); !(off < 0.15) {
		t.Errorf("the tokens after them are off by %g", off)
	}
}

func sameBits(a, b float32) bool { return math.Float32bits(a) == math.Float32bits(b) }

func TestABiasUnderACausalMaskIsExact(t *testing.T) {
	for _, hide := range []float32{float32(math.Inf(-1)), -math.MaxFloat32, -1e30, -1e9, -65504, -1e4} {
		for name, bias := range map[string]func(query, key int) float32{
			"ALiBi":   func(query, key int) float32 { return float32(key-query) / 2 },
			"T5":      func(query, key int) float32 { return float32(30 * math.Cos(float64(key-query))) },
			"padding": func(_, key int) float32 { return []float32{hide, 0, 0}[key%3] },
		} {
			values := make([]float32, (width-1)*width) // the last query would hide nothing
			for i := range values {
				query, key := i/width, i%width
				if values[i] = bias(query, key); key > query {
					values[i] += hide
				}
			}
			if !slices.Equal(through(t, values, 0.001, 0), values) {
				t.Errorf("%s under a mask of %g has changed", name, hide)
			}
		}
	}
}

func TestEveryChannelHasTheSameBoundOnItsError(t *testing.T) {
	const usual, allowed = 3.3, 5e-5
	values := hidden(0, 1)
	got := through(t, values, allowed, 0)
	for channel := range width {
		var sent, arrived []float32
		for row := range rows {
			if at := row*width + channel; row%64 != 0 {
				sent, arrived = append(sent, values[at]), append(arrived, got[at])
			}
		}
		if off := distance(arrived, sent); off > 1.25*usual*math.Sqrt(allowed) {
			t.Errorf("channel %d is off by %g", channel, off)
		}
	}
}

func TestTheBytesAroundTensorsAreKept(t *testing.T) {
	plain := make([]byte, 1003)
	copy(floats(plain), hidden(0, 1)[width:])
	copy(plain[1000:], "end")
	for _, tensors := range [][]trainer.Coded{nil, {{At: 8, Rows: 3, Width: 20, Error: 0.01}, {At: 400, Rows: 100, Width: 1, Error: 0.01}}} {
		var coder Coder
		parcel, _ := coder.Encode(plain, tensors, 0, 2000)
		got, err := coder.Decode(nil, parcel, 2000)
		if err != nil || !bytes.Equal(got[:8], plain[:8]) || !bytes.Equal(got[248:], plain[248:]) || bytes.Equal(got, plain) != (tensors == nil) {
			t.Errorf("with %v: %v", tensors, err)
		}
	}
}

func TestValuesThatDoNotFitAreRefused(t *testing.T) {
	plain, tensors := make([]byte, 4*rows*width), []trainer.Coded{{Rows: rows, Width: width, Error: 5e-5}}
	copy(floats(plain), hidden(0, 1))
	whole := parcelOf(t, hidden(0, 1), 5e-5, 0)
	if parcel, err := new(Coder).Encode(plain, tensors, 0, len(whole)); err != nil || !bytes.Equal(parcel, whole) {
		t.Errorf("with just enough room: %d bytes, %v", len(parcel), err)
	}
	if _, err := new(Coder).Encode(plain, tensors, 0, len(whole)-1); err == nil {
		t.Error("a byte less was enough")
	}
}

func TestWrongMarksAreRefused(t *testing.T) {
	for _, tensors := range [][]trainer.Coded{
		{{At: -4, Rows: 1, Width: 1, Error: 0.01}},
		{{At: 2, Rows: 1, Width: 1, Error: 0.01}},
		{{Rows: 3, Width: 9, Error: 0.01}},
		{{Rows: math.MaxInt, Width: math.MaxInt, Error: 0.01}},
		{{Rows: 1, Error: 0.01}},
		{{Rows: 1, Width: 1}},
		{{Rows: 1, Width: 2, Error: 0.01}, {At: 4, Rows: 1, Width: 2, Error: 0.01}},
	} {
		if _, err := new(Coder).Encode(make([]byte, 100), tensors, 0, 1000); err == nil {
			t.Errorf("%v was taken", tensors)
		}
	}
}

func TestAParcelThatIsCutShortOrStandsForTooMuchIsRefused(t *testing.T) {
	var coder Coder
	parcel := parcelOf(t, hidden(0, 1)[:20*width], 0.001, 0)
	for end := 1; end < len(parcel); end++ {
		if _, err := coder.Decode(nil, parcel[:end], 1<<20); err == nil {
			t.Fatalf("%d bytes of %d were taken", end, len(parcel))
		}
	}
	if _, err := coder.Decode(nil, parcel, 4*20*width-1); err == nil {
		t.Error("a parcel of too many values was taken")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(parcelOf(f, hidden(0, 1)[:20*width], 0.001, 0))
	f.Add(parcelOf(f, hidden(0, 1)[:40*width], 0.001, 0))
	f.Add(parcelOf(f, make([]float32, 3*width), 0.001, 0))
	f.Fuzz(func(t *testing.T, parcel []byte) {
		const most = 1 << 16
		if plain, _ := new(Coder).Decode(nil, parcel, most); len(plain) > most+len(parcel) {
			t.Errorf("got %d bytes", len(plain))
		}
	})
}
