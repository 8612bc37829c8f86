package station

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step/message"
	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	heartbeatEvery = 700 * time.Millisecond
	// A note written this long after a parcel's last chunk cannot overtake it.
	overtakeWithin = 500 * time.Millisecond
	// A request may come before its order, and is then held. So it may be only this many entries ahead, and this wide.
	mostEntriesAhead, mostWidth = 64, 1 << 22
	// A note names no more gradients than this for a step. The heartbeats ask for the rest, as the first arrive.
	mostGradients = 4096
	// It has a request for each open step, and perhaps one for each side.
	mostRequests = 8
)

// beat writes to a neighbour, and asks again for all that it has yet to send.
func (t *transport) beat(now time.Time, n *neighbour) {
	t.postAs(now, false)
	n.beatAt, n.urgent = now, true
	t.worker.Retry(n.Peer)
	t.postAs(now, true)
}

func (t *transport) writeNote(now time.Time, n *neighbour, requests []worker.Request, areRepeats bool) {
	n.urgent = false
	if !n.hasWay() {
		return
	}
	t.notes++
	for _, p := range n.unconfirmed {
		if p.followedBy == 0 && now.Sub(p.sentAt) > overtakeWithin {
			p.followedBy = t.notes
		}
	}
	n.window.mark(t.notes)
	n.told = n.due()
	note := &pb.Note{Number: t.notes, Echo: n.read, Repeats: areRepeats, Grant: float32(n.told)}
	for _, r := range requests {
		r.Gradients = r.Gradients[:min(len(r.Gradients), mostGradients)]
		note.Requests = append(note.Requests, message.FromRequest(r))
	}
	f := t.frame(wire.Note, n)
	f.Payload, _ = proto.Marshal(note) // it has no strings, so it cannot fail
	t.letters = append(t.letters, Letter{n.hop, n.wrap(f)})
}

func (t *transport) readNote(now time.Time, n *neighbour, payload []byte) {
	note := &pb.Note{}
	if proto.Unmarshal(payload, note) != nil || note.Number <= n.read {
		return
	}
	isFirst := n.read == 0
	n.read, n.heardAt = note.Number, now
	if note.Echo > n.echoed && note.Echo <= t.notes {
		n.echoed, n.unheard = note.Echo, 0
		n.window.echo(note.Echo)
		// A later note has arrived there, so the parcel has too, or never will.
		n.unconfirmed = slices.DeleteFunc(n.unconfirmed, func(p *sending) bool { return p.followedBy != 0 && p.followedBy <= note.Echo })
	}
	n.urgent, n.owesEcho = n.urgent || n.owesEcho, false
	t.heed(now, n, note.Grant)
	for _, request := range note.Requests[:min(len(note.Requests), mostRequests)] {
		if request.Version <= t.version+mostEntriesAhead {
			t.takeRequest(n, message.ToRequest(request, n.Peer, t.self.Peer, mostWidth), note.Repeats)
		}
	}
	if isFirst && n.isLinked && n.isRelayed() { // it could not read what was written before it had its order
		t.beat(now, n)
	}
}

func (t *transport) takeRequest(n *neighbour, r worker.Request, isRepeat bool) {
	if r.From.Worker != n.Worker {
		return
	}
	if isRepeat {
		for _, p := range slices.Concat(t.outbox, n.unconfirmed) {
			r = r.Without(p.Parcel)
		}
	}
	t.worker.Request(r)
}
