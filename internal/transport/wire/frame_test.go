package wire_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"reflect"
	"testing"

	"github.com/commonweal/swarmweave/internal/transport/wire"
)

var example = wire.Frame{
	Kind: wire.Mean, Plan: 3, Step: 300, Attempt: 4, Group: 5, Chunk: 6, Stage: 7, Coding: 8,
	Name: 0x1122334455667788, Weight: 1.5, Checksum: 0xaabbccdd, Payload: []byte("data"),
}

func encode(f wire.Frame) []byte { return append(f.AppendHead(nil), f.Payload...) }

// Peers of different builds share a run, so the encoding must not change by accident.
func TestTheEncodingIsFixed(t *testing.T) {
	const want = "02" + "8877665544332211" + "000000000000f83f" + "ddccbbaa" + "03" + "ac02" + "0405060708" + "64617461"
	if got := hex.EncodeToString(encode(example)); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestFramesComeBackAsTheyWere(t *testing.T) {
	largest := wire.Frame{
		Kind: wire.Filler, Plan: math.MaxUint64, Step: math.MaxUint64, Attempt: math.MaxInt32, Group: math.MaxInt32, Chunk: math.MaxInt32,
		Name: math.MaxUint64, Weight: math.MaxFloat64, Checksum: math.MaxUint32, Payload: []byte{},
	}
	for _, f := range []wire.Frame{example, largest, {Kind: wire.Part, Payload: []byte{}}} {
		if got, err := wire.Parse(encode(f)); err != nil || !reflect.DeepEqual(got, f) {
			t.Errorf("%+v came back as %+v, %v", f, got, err)
		}
	}
}

func TestMalformedFramesAreRefused(t *testing.T) {
	malformed := [][]byte{
		encode(wire.Frame{Kind: 0}),
		encode(wire.Frame{Kind: 200}),
		encode(wire.Frame{Kind: wire.Part, Chunk: math.MaxInt32 + 1}), // negative as a 32-bit int
		append([]byte{byte(wire.Part)}, bytes.Repeat([]byte{0xff}, 100)...),
	}
	head := example.AppendHead(nil)
	for size := range head {
		malformed = append(malformed, head[:size])
	}
	for _, data := range malformed {
		if f, err := wire.Parse(data); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("took %x for %+v", data, f)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(encode(example))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := wire.Parse(data)
		if err != nil {
			return
		}
		if again, err := wire.Parse(encode(frame)); err != nil || !bytes.Equal(encode(again), encode(frame)) {
			t.Errorf("%+v came back as %+v, %v", frame, again, err)
		}
	})
}
