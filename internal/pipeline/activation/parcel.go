// Package activation codes what crosses between two stages of a pipeline, in a few bits a value and without bias.
//
// A trainer's output is any bytes, in which it marks the tensors that may be rounded. The next trainer gets as many
// bytes, with those tensors a little off. Nothing is remembered from one parcel to the next, so a parcel may take any
// route. The journal's entries 169 and 624 have the measurements.
package activation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/commonweal/swarmweave/trainer"
)

// The range of a tensor's Error.
const leastError, mostError = 1e-5, 0.1

// MostBytes bounds a parcel, in a run whose parcels usually have so many bytes.
func MostBytes(usual int) int { return 2*usual + 1 }

// MostPlainBytes bounds what such a parcel may stand for.
func MostPlainBytes(usual int) int { return 16 * usual }

// A Coder holds memory that it uses again. It serves one goroutine, and its zero value is ready.
type Coder struct {
	rounder
	packer
	code []byte
}

// Encode returns a parcel of at most mostBytes. Give each call a seed of its own, so that errors are independent.
//
// A parcel has, for each tensor, the plain bytes before it, its shape and its code, and then the plain bytes that are left.
func (c *Coder) Encode(plain []byte, tensors []trainer.Coded, seed uint64, mostBytes int) ([]byte, error) {
	if err := check(tensors, len(plain)); err != nil || len(plain) == 0 {
		return nil, err
	}
	c.dice.Seed(seed, 0)
	code, done := binary.AppendUvarint(c.code[:0], uint64(len(tensors))), 0
	for _, t := range tensors {
		code = append(binary.AppendUvarint(code, uint64(t.At-done)), plain[done:t.At]...)
		code = binary.AppendUvarint(binary.AppendUvarint(code, uint64(t.Rows)), uint64(t.Width))
		done = t.At + 4*t.Rows*t.Width
		code = c.pack(code, c.round(floats(plain[t.At:done]), t.Width, t.Error))
	}
	c.code = code
	// A coarser code would break the error that was named, and let later tokens decide what earlier ones become.
	if size := len(code) + len(plain) - done; size > mostBytes {
		return nil, fmt.Errorf("its code has %d bytes, and the run's --activation-bytes allows %d", size, mostBytes)
	}
	return slices.Concat(code, plain[done:]), nil
}

func check(tensors []trainer.Coded, bytes int) error {
	done := 0
	for _, t := range tensors {
		if t.At < done || !fits(t.At, t.Rows, t.Width, bytes) {
			return errors.New("its tensors must lie within it, in order, each at a multiple of 4 bytes")
		}
		if !(t.Error >= leastError && t.Error <= mostError) {
			return fmt.Errorf("a tensor's error must be from %g to %g", leastError, mostError)
		}
		done = t.At + 4*t.Rows*t.Width
	}
	return nil
}

func fits(at, rows, width, bytes int) bool {
	return at%4 == 0 && rows > 0 && width > 0 && rows <= (bytes-at)/4/width
}

// ErrDamaged is for a parcel that Encode has not made, or that stands for too many bytes.
var ErrDamaged = errors.New("a neighbour's parcel cannot be decoded")

// Decode returns the bytes that a parcel stands for, in room if that is large enough. Anybody may have made the parcel.
func (c *Coder) Decode(room, parcel []byte, mostBytes int) ([]byte, error) {
	plain, r := room[:0], &reader{rest: parcel}
	if len(parcel) == 0 {
		return plain, nil
	}
	for range r.count() {
		plain = append(plain, r.bytes(r.count())...)
		at, rows, width := len(plain), r.count(), r.count()
		if !fits(at, rows, width, mostBytes) {
			return nil, ErrDamaged
		}
		plain = slices.Grow(plain, 4*rows*width)[:at+4*rows*width]
		c.table.reset(rows, width)
		if !c.unpack(&c.table, r) || !c.restore(floats(plain[at:])) {
			return nil, ErrDamaged
		}
	}
	if r.failed {
		return nil, ErrDamaged
	}
	return append(plain, r.rest...), nil
}

func floats(b []byte) []float32 {
	return unsafe.Slice((*float32)(unsafe.Pointer(unsafe.SliceData(b))), len(b)/4)
}

// A reader gives zeros and nothing once it has failed.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) count() int {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 || n >= 1<<31 {
		*r = reader{failed: true}
		return 0
	}
	r.rest = r.rest[size:]
	return int(n)
}

func (r *reader) bytes(n int) (b []byte) {
	if n > len(r.rest) {
		*r = reader{failed: true}
		return nil
	}
	b, r.rest = r.rest[:n], r.rest[n:]
	return b
}

// sized returns n elements of any value, in the memory of s if that will do.
func sized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
