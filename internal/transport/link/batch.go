package link

import (
	"sync"

	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	bufferBytes = vector.ChunkValues*vector.ValueBytes + 2048
	// What a frame's header, head and two TLS records add to its payload, near enough.
	frameOverheadBytes = 86
)

var (
	buffers = sync.Pool{New: func() any { return new(make([]byte, 0, bufferBytes)) }}
	batches = sync.Pool{New: func() any { return new(Batch) }}
)

func takeBuffer() *[]byte { return buffers.Get().(*[]byte) }

func giveBuffer(buffer *[]byte) {
	*buffer = (*buffer)[:0]
	buffers.Put(buffer)
}

// A Batch is some frames that go out in one write, and the buffers that hold their payloads.
type Batch struct {
	frames  []wire.Frame
	buffers []*[]byte
	bytes   int
	stamp   uint32
}

// NewBatch returns an empty batch. Send or release it.
func NewBatch() *Batch { return batches.Get().(*Batch) }

// Buffer returns an empty buffer for the next frame's payload.
func (b *Batch) Buffer() []byte {
	b.buffers = append(b.buffers, takeBuffer())
	return *b.buffers[len(b.buffers)-1]
}

// Add appends a frame.
func (b *Batch) Add(f wire.Frame) {
	b.frames = append(b.frames, f)
	b.bytes += len(f.Payload) + frameOverheadBytes
}

// Bytes is what the batch will put on its connection.
func (b *Batch) Bytes() int { return b.bytes }

// Release gives the batch and its buffers back.
func (b *Batch) Release() {
	for _, buffer := range b.buffers {
		giveBuffer(buffer)
	}
	clear(b.frames)
	clear(b.buffers)
	*b = Batch{frames: b.frames[:0], buffers: b.buffers[:0]}
	batches.Put(b)
}
