// Package door is the one way by which a member's words come into a coordinator. It is pure.
//
// A megabyte of protobuf can decode to a hundred, and keeps the fields that nobody knows. What is decoded here is also
// kept, stored and sent on to others, who repeat it. So a message is first rebuilt, from its descriptor: of known fields,
// each within its rule. What comes out is a message that the member might have sent in the first place.
package door

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// MostCostBytes is the largest cost of a message that is decoded.
	MostCostBytes = 2 << 20
	// A message within another costs at least this, as decoding makes a whole struct of it. So does a text in a list.
	partBytes = 16
	deepest   = 8
)

// ErrMalformed means that the bytes are no message.
var ErrMalformed = errors.New("the message is malformed")

// A Rebuilt message is safe to decode.
type Rebuilt struct {
	// CostBytes is the size in which it came, or more if it has many small parts. Decoded, it takes some ten times that at most.
	CostBytes int
	// Excess names a field that broke its rule, and was cut short or left out. It is nil if none did.
	Excess error

	encoded []byte
	parts   int
}

// Rebuild takes the bytes that a member has sent as a message like this one.
func Rebuild(like proto.Message, sent []byte) (*Rebuilt, error) {
	return rebuild(like, sent, 0)
}

// Shared returns a decoder for the messages that come packed within one. It refuses any excess, and counts their parts together.
func Shared() func(sent []byte, into proto.Message) error {
	parts := 0
	return func(sent []byte, into proto.Message) error {
		r, err := rebuild(into, sent, parts)
		parts = r.parts
		if err != nil || r.Excess != nil {
			return cmp.Or(err, r.Excess)
		}
		return r.Decode(into)
	}
}

func rebuild(like proto.Message, sent []byte, parts int) (*Rebuilt, error) {
	r := &Rebuilt{encoded: make([]byte, 0, len(sent)+len(sent)/4), parts: parts}
	err := r.message(formOf(like.ProtoReflect().Descriptor()), sent, 0)
	r.CostBytes = max(len(sent), r.parts*partBytes)
	return r, err
}

// Decode fills the message in.
func (r *Rebuilt) Decode(into proto.Message) error { return proto.Unmarshal(r.encoded, into) }

// message copies fields.
func (r *Rebuilt) message(form *form, sent []byte, depth int) error {
	var few [32]int
	counts := append(few[:0], make([]int, form.count)...)
	for len(sent) > 0 {
		number, kind, tagBytes := protowire.ConsumeTag(sent)
		if tagBytes < 0 || kind == protowire.StartGroupType {
			return ErrMalformed
		}
		valueBytes := protowire.ConsumeFieldValue(number, kind, sent[tagBytes:])
		if valueBytes < 0 {
			return ErrMalformed
		}
		value := sent[tagBytes : tagBytes+valueBytes]
		sent = sent[tagBytes+valueBytes:]
		if kind == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		var err error
		switch f := form.field(number); {
		case f == nil || !f.comesAs(kind): // it is left out
		case f.wire != protowire.BytesType:
			err = r.numbers(f, value, &counts[f.index], kind == protowire.BytesType)
		case counts[f.index] == f.most: // also of a single message, which decoding would merge with the one before
			r.exceed(f)
		default:
			counts[f.index]++
			err = r.part(f, value, depth)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// comesAs allows for a list of numbers that is packed.
func (f *field) comesAs(kind protowire.Type) bool {
	return kind == f.wire || (f.isList && kind == protowire.BytesType)
}

// numbers copies one number, or a packed list of them. Only a list's first piece stays packed, as decoding copies the list for each such.
func (r *Rebuilt) numbers(f *field, sent []byte, count *int, isPacked bool) error {
	if isPacked = isPacked && *count == 0 && len(sent) > 0; isPacked {
		defer r.endBody(r.beginBody(f))
	}
	for len(sent) > 0 {
		size := protowire.ConsumeFieldValue(f.number, f.wire, sent)
		switch {
		case size < 0:
			return ErrMalformed
		case *count == f.most:
			r.exceed(f)
			return nil
		}
		value := sent[:size]
		sent, *count = sent[size:], *count+1
		if !f.allows(value) {
			r.exceed(f)
			if !f.isList {
				continue
			}
			value = make([]byte, size) // the others keep their places
		}
		if !isPacked {
			r.encoded = protowire.AppendTag(r.encoded, f.number, f.wire)
		}
		r.encoded = append(r.encoded, value...)
	}
	return nil
}

func (f *field) allows(encoded []byte) bool {
	var number float64
	switch f.kind {
	case protoreflect.FloatKind:
		number = float64(math.Float32frombits(binary.LittleEndian.Uint32(encoded)))
	case protoreflect.DoubleKind:
		number = math.Float64frombits(binary.LittleEndian.Uint64(encoded))
	}
	return f.judged || (math.Abs(number) <= math.MaxFloat32 && (f.signed || number >= 0))
}

// part copies a text, some bytes or a message.
func (r *Rebuilt) part(f *field, sent []byte, depth int) error {
	if f.form != nil || f.isList {
		r.parts++
		if r.parts*partBytes > MostCostBytes || depth == deepest {
			return fmt.Errorf("the message has too many parts, at %s", f.name)
		}
	}
	if f.form == nil {
		r.encoded = protowire.AppendBytes(protowire.AppendTag(r.encoded, f.number, protowire.BytesType), r.shorten(f, sent))
		return nil
	}
	start := len(r.encoded)
	body := r.beginBody(f)
	if err := r.message(f.form, sent, depth+1); err != nil {
		return err
	}
	r.endBody(body)
	if isSound := f.form.isSound; isSound != nil && !isSound(r.encoded[body:]) {
		r.encoded = r.encoded[:start]
		r.exceed(f)
	}
	return nil
}

// A length may be written with leading zeros, so it can be filled in afterwards.
const lengthBytes = 4

// beginBody returns where the field's bytes will begin.
func (r *Rebuilt) beginBody(f *field) (body int) {
	r.encoded = append(protowire.AppendTag(r.encoded, f.number, protowire.BytesType), make([]byte, lengthBytes)...)
	return len(r.encoded)
}

func (r *Rebuilt) endBody(body int) {
	size := uint32(len(r.encoded) - body)
	binary.LittleEndian.PutUint32(r.encoded[body-lengthBytes:], 0x808080|size&0x7f|size<<1&0x7f00|size<<2&0x7f0000|size<<3&0x7f000000)
}

func (r *Rebuilt) shorten(f *field, sent []byte) []byte {
	end := min(len(sent), f.longest)
	if end < len(sent) {
		r.exceed(f)
		for f.kind == protoreflect.StringKind && end > 0 && !utf8.RuneStart(sent[end]) {
			end--
		}
	}
	return sent[:end]
}

func (r *Rebuilt) exceed(f *field) {
	if r.Excess == nil {
		r.Excess = fmt.Errorf("%s is too long, out of range or given too often", f.name)
	}
}
