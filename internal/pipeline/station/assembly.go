package station

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/activation"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/message"
	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// However large a run's activations are, a station must hold some. So many are outside the budget.
const freeParcels = 17

// An assembly is a parcel that is arriving.
type assembly struct {
	serial  uint32
	head    *pb.ParcelHead // from its first chunk
	size    int
	chunks  [][]byte // only what has come takes memory
	missing int
}

// assemble takes a chunk of a parcel that the worker has asked for. It reports whether that is whole now.
func (t *transport) assemble(n *neighbour, f wire.Frame) (isWhole bool) {
	slot := worker.Slot{Entry: f.Coding, Cell: int(min(f.Microbatch, mostWidth)), IsGradient: f.Kind == wire.Gradient}
	size, chunk := int(f.Group), int(f.Chunk)
	head, payload, isSound := splitChunk(f)
	fits := size <= activation.MostBytes(t.roomBytes) && chunk < chunks(size) && len(payload) == min(chunkBytes, size-chunk*chunkBytes)
	if !isSound || !fits || !t.worker.Expects(slot, n.Worker) {
		return false
	}
	a := n.arriving[slot]
	if a == nil && !slot.IsGradient && t.isSwampedBy(n, slot.Entry) {
		return false
	}
	if a == nil || a.serial != f.Attempt || a.size != size {
		a = &assembly{serial: f.Attempt, size: size, chunks: make([][]byte, chunks(size)), missing: chunks(size)}
		n.arriving[slot] = a
		t.countWaiting()
	}
	if a.chunks[chunk] != nil {
		return false
	}
	a.chunks[chunk] = append([]byte{}, payload...)
	if chunk == 0 {
		a.head = head
	}
	t.chunks++
	a.missing--
	if a.missing > 0 {
		return false
	}
	delete(n.arriving, slot)
	t.deliver(n, slot, a)
	return true
}

// splitChunk returns the head, if the chunk is the first, and its part of the data.
func splitChunk(f wire.Frame) (head *pb.ParcelHead, payload []byte, isSound bool) {
	if f.Chunk > 0 {
		return nil, f.Payload, true
	}
	head = &pb.ParcelHead{}
	coded, length := protowire.ConsumeBytes(f.Payload)
	if length < 0 || proto.Unmarshal(coded, head) != nil {
		return nil, nil, false
	}
	return head, f.Payload[length:], true
}

func (t *transport) deliver(n *neighbour, slot worker.Slot, a *assembly) {
	p := message.ToParcel(a.head, n.Peer, t.self.Peer, slices.Concat(a.chunks...))
	if p.From.Worker != n.Worker || slot != (worker.Slot{Entry: p.Entry, Cell: p.Cell, IsGradient: p.IsGradient}) {
		return
	}
	if isTaken := t.worker.Receive(p); isTaken {
		t.sightings.count(p)
		t.receivedSizes.note(p.IsGradient, len(p.Data))
	}
}

// isSwampedBy reports whether a neighbour has so many activations here that it would leave others too little of the budget.
// Each may have one in each step, so none can be stuck. Gradients need no bound, as each has a graph that waits for it.
func (t *transport) isSwampedBy(n *neighbour, entry uint64) bool {
	_, its := t.worker.Waiting(entry, n.Worker)
	for slot := range n.arriving {
		if slot.Entry == entry && !slot.IsGradient {
			its++
		}
	}
	free, size := max(0, freeParcels-t.countWaiting()), int64(t.roomBytes)
	return its > 0 && free == 0 && !t.waiting.Admits(int64(its)*size, size)
}

// countWaiting charges the parcels that are here or arriving, and returns how many they are.
func (t *transport) countWaiting() int {
	count, _ := t.worker.Waiting(0, step.Worker{})
	for _, n := range t.neighbours {
		count += len(n.arriving)
	}
	t.waiting.Set(int64(max(0, count-freeParcels)) * int64(t.roomBytes))
	return count
}

// tidy forgets the parcels that have begun to arrive, and are no longer wanted.
func (t *transport) tidy() {
	for _, n := range t.neighbours {
		maps.DeleteFunc(n.arriving, func(slot worker.Slot, _ *assembly) bool { return !t.worker.Expects(slot, n.Worker) })
		if !n.isLinked {
			n.unconfirmed = nil
		}
	}
	t.countWaiting()
}
