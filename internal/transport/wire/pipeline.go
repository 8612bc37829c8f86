package wire

import "encoding/binary"

// The pipeline's kinds of frame. Name is the sender's incarnation. In the first two, Coding is the entry that opened the step,
// Microbatch the receiver's cell, Attempt the parcel's serial, and Group its size in bytes. Chunk 0 begins with a pb.ParcelHead.
// Weight is 1 if the sender wants to hear at once how fast it came.
const (
	// Activation is a chunk of a microbatch on its way forward.
	Activation Kind = iota + 128
	// Gradient is a chunk of an activation's gradient on its way back.
	Gradient
	// Note is a pb.Note.
	Note
)

// IsPipeline reports whether frames of this kind are about microbatches.
func (k Kind) IsPipeline() bool { return k >= Activation && k <= Note }

// Routing names a frame's two ends, since a third peer may relay it, and its microbatch.
type Routing struct {
	From, To   uint64
	Microbatch uint64
}

const routingBytes = 3 * 8

func (f *Frame) appendRouting(b []byte) []byte {
	if f.Kind.IsPipeline() || f.Kind.IsFetch() {
		for _, n := range [...]uint64{f.From, f.To, f.Microbatch} {
			b = binary.LittleEndian.AppendUint64(b, n)
		}
	}
	return b
}

// parseRest reads the routing, if the frame has any, and the payload.
func (f *Frame) parseRest(b []byte) (Frame, error) {
	if f.Kind.IsPipeline() || f.Kind.IsFetch() {
		if len(b) < routingBytes {
			return Frame{}, ErrMalformed
		}
		f.Routing = Routing{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:]), binary.LittleEndian.Uint64(b[16:])}
		b = b[routingBytes:]
	}
	f.Payload = b
	return *f, nil
}
