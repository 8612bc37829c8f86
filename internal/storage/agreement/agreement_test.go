package agreement

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/storage/safetensors"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

const move = 1e-3

type state struct {
	tensors  map[string][]float32
	count    byte
	metadata map[string]string
}

func sound(values int) state {
	dice := rand.New(rand.NewPCG(1, 2))
	s := state{tensors: map[string][]float32{}, count: 7, metadata: map[string]string{
		"optimizer": `{"lr": 0.0012345678, "name": "v1.5", "most": Infinity, "epoch": 123456789}`,
		NotesKey:    `{"frozen": {"base": true}, "statistics": {"mean": true}, "coarse": {"muon": true}, "moves": {"w": 1e-3, "v": 1e-3, "still": 0, "muon": 0}}`,
	}}
	for _, name := range []string{"w", "v", "base", "mean", "still", "other", "muon"} {
		for range values {
			s.tensors[name] = append(s.tensors[name], float32(dice.NormFloat64()))
		}
	}
	for i, v := range s.tensors["v"] {
		s.tensors["v"][i] = v * v
	}
	s.tensors["v"][0], s.tensors["mean"][1] = 0, float32(math.NaN())
	return s
}

func section(b []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b)))
}

func (s state) file() *io.SectionReader {
	file := safetensors.File{Metadata: s.metadata, Tensors: []safetensors.Tensor{{Name: "count", Type: "U8", Data: section([]byte{s.count})}}}
	for name, values := range s.tensors {
		data := testkit.Must(binary.Append(nil, binary.LittleEndian, values))
		file.Tensors = append(file.Tensors, safetensors.Tensor{Name: name, Type: "F32", Shape: []uint64{uint64(len(values))}, Data: section(data)})
	}
	return section(testkit.Must(io.ReadAll(file.Encode())))
}

func shift(name string, by float32) func(*state) {
	return func(s *state) {
		for i := range s.tensors[name] {
			s.tensors[name][i] += by
		}
	}
}

func set(name string, value float64) func(*state) {
	return func(s *state) { s.tensors[name][0] = float32(value) }
}

func edit(from, to string) func(*state) {
	return func(s *state) { s.metadata["optimizer"] = strings.Replace(s.metadata["optimizer"], from, to, 1) }
}

func TestOnlyRoundingAgrees(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*state)
		found  string
	}{
		"a tenth of a step":                 {shift("w", move/10), ""},
		"rounding at a rate of zero":        {shift("still", 1e-6), ""},
		"rounding of a tensor with no note": {shift("other", 1e-5), ""},
		"coarse rounding at a rate of zero": {shift("muon", 1e-3), ""},
		"more than coarse rounding":         {shift("muon", 3e-3), `"muon" is`},
		"other statistics":                  {shift("mean", 5), ""},
		"a rate's eighth digit":             {edit("678", "679"), ""},
		"a skipped step":                    {shift("w", move), `"w" is 0.001 apart`},
		"more at a rate of zero":            {shift("still", 1e-4), `"still" is`},
		"one value far off":                 {func(s *state) { s.tensors["w"][9] += 20 * move }, "has a value that is 0.02 apart"},
		"a negative second moment":          {set("v", -1e-9), "negative"},
		"a NaN":                             {set("w", math.NaN()), "not finite"},
		"an infinite statistic":             {set("mean", math.Inf(1)), "not finite"},
		"a frozen tensor's last bit":        {shift("base", 1e-7), `"base" must be equal`},
		"an integer":                        {func(s *state) { s.count++ }, `"count" must be equal`},
		"a tensor less":                     {func(s *state) { delete(s.tensors, "other") }, "other names"},
		"a rate's sixth digit":              {edit("345678", "346678"), "settings"},
		"a counter's ninth digit":           {edit("123456789", "123456788"), "settings"},
		"digits in a string":                {edit("v1.5", "v1.50"), "settings"},
		"a number that is no JSON":          {edit("0.0012", "00.0012"), "settings"},
		"a setting more":                    {func(s *state) { s.metadata["scheduler"] = "{}" }, "other keys"},
		"notes that excuse their author": {func(s *state) {
			s.metadata[NotesKey] = `{"statistics": {"w": true}}`
			shift("w", 1)(s)
		}, `"w" is 1 apart`},
	} {
		t.Run(name, func(t *testing.T) {
			theirs := sound(70_000)
			c.change(&theirs)
			err := Compare(sound(70_000).file(), theirs.file())
			if c.found == "" && err != nil {
				t.Fatal(err)
			} else if c.found != "" && (!errors.Is(err, ErrUnlike) || !strings.Contains(err.Error(), c.found)) {
				t.Fatalf("got %v, want a difference with %q", err, c.found)
			}
		})
	}
}

func TestOpaqueStatesAgreeOnlyIfEqual(t *testing.T) {
	own := []byte("a state in the trainer's own format")
	if err := Compare(section(own), section(own)); err != nil {
		t.Error(err)
	}
	for _, pair := range [][2]*io.SectionReader{
		{section(own), section(bytes.ToUpper(own))}, {section(own), section(own[:9])}, {sound(4).file(), section(own)},
	} {
		if err := Compare(pair[0], pair[1]); !errors.Is(err, ErrUnlike) {
			t.Errorf("got %v, want a difference", err)
		}
	}
}

type failing struct {
	io.ReaderAt
	from int64
}

func (f failing) ReadAt(b []byte, offset int64) (int, error) {
	if offset+int64(len(b)) > f.from {
		return 0, errors.New("the disk has failed")
	}
	return f.ReaderAt.ReadAt(b, offset)
}

func TestAFailedReadIsNoVerdict(t *testing.T) {
	file := sound(1000).file()
	for _, from := range []int64{0, 20, file.Size() - 1} {
		bad := io.NewSectionReader(failing{file, from}, 0, file.Size())
		for _, err := range []error{Compare(bad, file), Compare(file, bad)} {
			if err == nil || errors.Is(err, ErrUnlike) {
				t.Errorf("with a disk that fails from byte %d: %v", from, err)
			}
		}
	}
}

func BenchmarkCompare(b *testing.B) {
	file := sound(4 << 20).file()
	b.SetBytes(file.Size())
	for b.Loop() {
		if err := Compare(file, file); err != nil {
			b.Fatal(err)
		}
	}
}

func TestAnOlderReleasesFileIsJudgedByItsTensors(t *testing.T) {
	older := sound(100)
	older.metadata = map[string]string{"optimizer": `{"lr": 0.0012345678}`}
	testkit.Check(t, CompareTensors(sound(100).file(), older.file()))
	if shift("w", move)(&older); !errors.Is(CompareTensors(sound(100).file(), older.file()), ErrUnlike) {
		t.Error("a skipped step agrees")
	}
}
