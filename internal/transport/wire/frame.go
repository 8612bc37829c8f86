// Package wire encodes the frames that peers send each other.
package wire

import (
	"encoding/binary"
	"errors"
	"math"
)

// A Kind says what a frame carries.
type Kind uint8

// The kinds of frame, and what Name means in each.
const (
	// Part is a chunk of a contribution, named by its hand-in. With weight 0 it has no payload.
	Part Kind = iota + 1
	// Mean is a chunk of one group's mean, named by the group's tag.
	Mean
	// Result is a chunk of the stage's average, named by the membership's tag.
	Result
	// Have lists the receiver's parts, named by their hand-in, and the results and drafts that the sender holds.
	Have
	// Lost is a Have that adds: whatever else was sent will never arrive.
	Lost
	// Want asks for a set of chunks of a committed result, named by its digest. An empty set takes back all that was asked of it.
	Want
	// Kept is a chunk that was wanted.
	Kept
	// Lack says that the wanted result is not here. With a Coding, it only says that the peer of that ID has had a set of its chunks.
	Lack
	// Filler is traffic that exists only to be measured.
	Filler
	// Copy is a Part that its owner passes on to the chunk's mirror. Group is the seat that it came from.
	Copy
	// Correction is a Result whose payload is its difference from a draft that the receiver has listed in a Have.
	// Group names that draft, and Checksum is still the Result's.
	Correction
	// Preview is a Part whose hand-in is still being hashed. It is named by an alias.
	Preview
	// Alias says that the previews of the alias in Coding are parts of the hand-in in Name.
	Alias
)

// IsFetch reports whether frames of this kind are about a committed result or a state.
func (k Kind) IsFetch() bool { return k >= Want && k <= Lack }

func (k Kind) isKnown() bool { return k >= Part && k <= Alias || k.IsPipeline() }

// OnlySums is the Group of a Lost whose sender has given up its result. The parts that are on their way are still good.
const OnlySums = 1

// A Frame is one message between peers.
type Frame struct {
	Kind    Kind
	Plan    uint64
	Stage   uint32
	Step    uint64
	Attempt uint32
	Group   uint32
	Chunk   uint32
	Name    uint64
	Weight  float64
	// Coding is for a run with a target: a part's bits, the hash of the bits that went into a mean or a result,
	// or in a Have or a Lost, that of all the codings in its sender's schedule.
	Coding   uint64
	Checksum uint32
	Payload  []byte
	// Routing is set only in the pipeline's frames, and in those of a fetch that is relayed.
	Routing
}

// ErrMalformed means that the bytes are no frame.
var ErrMalformed = errors.New("malformed frame")

// A head is Kind, Name, Weight and Checksum in fixed sizes, then seven numbers as varints, then any Routing.
const fixedBytes = 1 + 8 + 8 + 4

// AppendHead adds all of the frame but its payload to b.
func (f *Frame) AppendHead(b []byte) []byte {
	b = append(b, byte(f.Kind))
	b = binary.LittleEndian.AppendUint64(b, f.Name)
	b = binary.LittleEndian.AppendUint64(b, math.Float64bits(f.Weight))
	b = binary.LittleEndian.AppendUint32(b, f.Checksum)
	for _, n := range [...]uint64{f.Plan, f.Step, uint64(f.Attempt), uint64(f.Group), uint64(f.Chunk), uint64(f.Stage), f.Coding} {
		b = binary.AppendUvarint(b, n)
	}
	return f.appendRouting(b)
}

// Parse decodes a head and its payload. The frame's payload points into b.
func Parse(b []byte) (Frame, error) {
	if len(b) < fixedBytes || !Kind(b[0]).isKnown() {
		return Frame{}, ErrMalformed
	}
	f := Frame{
		Kind:     Kind(b[0]),
		Name:     binary.LittleEndian.Uint64(b[1:]),
		Weight:   math.Float64frombits(binary.LittleEndian.Uint64(b[9:])),
		Checksum: binary.LittleEndian.Uint32(b[17:]),
	}
	b = b[fixedBytes:]
	var numbers [7]uint64
	for i := range numbers {
		n, size := binary.Uvarint(b)
		if size <= 0 {
			return Frame{}, ErrMalformed
		}
		numbers[i], b = n, b[size:]
	}
	if max(numbers[2], numbers[3], numbers[4], numbers[5]) > math.MaxInt32 {
		return Frame{}, ErrMalformed
	}
	f.Plan, f.Step, f.Coding = numbers[0], numbers[1], numbers[6]
	f.Attempt, f.Group, f.Chunk, f.Stage = uint32(numbers[2]), uint32(numbers[3]), uint32(numbers[4]), uint32(numbers[5])
	return f.parseRest(b)
}
