// Package garble is for fuzz tests. It turns a fuzzer's bytes into choices, and into damage to honest messages.
//
// Random bytes seldom get past a decoder's first check. A sound message with one odd field gets all the way in.
package garble

import (
	"math"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Dice make one choice from each of a fuzzer's bytes, and the first choice once those run out.
type Dice struct{ rolls []byte }

// Fuzz runs play with the fuzzer's dice. Its seeds are the same in every run.
func Fuzz(f *testing.F, play func(*testing.T, *Dice)) {
	const seeds, longestBytes = 32, 2048
	source := rand.NewChaCha8([32]byte{})
	for i := range seeds {
		seed := make([]byte, i*longestBytes/seeds)
		_, _ = source.Read(seed) // It never fails.
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, rolls []byte) { play(t, &Dice{rolls[:min(len(rolls), longestBytes)]}) })
}

// Spent reports whether the bytes have run out.
func (d *Dice) Spent() bool { return len(d.rolls) == 0 }

// Roll returns a number below n, which is at most 256.
func (d *Dice) Roll(n int) int {
	if d.Spent() {
		return 0
	}
	roll := int(d.rolls[0]) % n
	d.rolls = d.rolls[1:]
	return roll
}

// Rarely is true once in n times, and never with spent dice.
func (d *Dice) Rarely(n int) bool { return d.Roll(n) == n-1 }

// Pick returns one of the choices.
func Pick[T any](d *Dice, choices ...T) T { return choices[d.Roll(len(choices))] }

// Uint returns a number that is near the honest one, small, or at the edge of some integer type.
func (d *Dice) Uint(honest uint64) uint64 {
	return Pick(d, 0, 1, 2, 3, 5, 1000, honest-1, honest+1, math.MaxInt32, math.MaxUint32, math.MaxInt64, math.MaxUint64)
}

// Float returns a number that arithmetic may choke on.
func (d *Dice) Float() float64 {
	return Pick(d, 0, 1, -1, 1e6, 1e-38, 1e38, math.SmallestNonzeroFloat64, math.MaxFloat64, math.Inf(1), math.Inf(-1), math.NaN())
}

// Bytes returns the honest bytes cut short, padded, or with one changed.
func (d *Dice) Bytes(honest []byte) []byte {
	b := make([]byte, max(0, Pick(d, 0, 1, len(honest)-1, len(honest), len(honest)+4, 32, 20000)))
	if copy(b, honest); len(b) > 0 {
		b[d.Roll(256)%len(b)] ^= byte(d.Roll(256))
	}
	return b
}

// Message changes one field, at any depth. Its strings are never addresses that could be dialled.
func (d *Dice) Message(message proto.Message) {
	m := message.ProtoReflect()
	fields := m.Descriptor().Fields()
	switch field := fields.Get(d.Roll(fields.Len())); {
	case d.Rarely(8):
		m.Clear(field)
	case field.IsMap():
		entries, key := m.Mutable(field).Map(), d.value(field.MapKey(), field.MapKey().Default()).MapKey()
		entries.Set(key, d.value(field.MapValue(), entries.NewValue()))
	case field.IsList():
		list := m.Mutable(field).List()
		i := d.Roll(min(list.Len()+1, 256))
		if i == list.Len() {
			list.Append(list.NewElement())
		}
		list.Set(i, d.value(field, list.Get(i)))
	case field.Message() != nil:
		d.value(field, m.Mutable(field))
	default:
		m.Set(field, d.value(field, m.Get(field)))
	}
}

func (d *Dice) value(field protoreflect.FieldDescriptor, honest protoreflect.Value) protoreflect.Value {
	switch v := honest.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!v)
	case uint32:
		return protoreflect.ValueOf(uint32(d.Uint(uint64(v))))
	case uint64:
		return protoreflect.ValueOf(d.Uint(v))
	case float32:
		return protoreflect.ValueOf(float32(d.Float()))
	case float64:
		return protoreflect.ValueOf(d.Float())
	case string:
		return protoreflect.ValueOf(Pick(d, "", "garbled", "%d\n"))
	case []byte:
		return protoreflect.ValueOf(d.Bytes(v))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(d.Roll(field.Enum().Values().Len() + 1)))
	case protoreflect.Message:
		d.Message(v.Interface())
	}
	return honest
}
