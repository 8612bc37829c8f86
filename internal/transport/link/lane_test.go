package link

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// FuzzLane is what a member of the run may write on a lane.
func FuzzLane(f *testing.F) {
	small := onLane(wire.Frame{Kind: wire.Have, Payload: []byte("sets")})
	f.Add(slices.Concat(header(pingFrame, 0), small, header(pongFrame, 0), header(echoFrame, 0), small))
	f.Add(header(dataFrame, largestFrame))
	reader, writer := testkit.Must(authority.NewPeer("reader")), testkit.Must(authority.NewPeer("writer"))
	accept, dial := reader.AcceptRun(), writer.DialPeer(reader.ID)
	accept.VerifyConnection, dial.VerifyConnection = nil, nil // for speed
	f.Fuzz(func(t *testing.T, stream []byte) {
		near, far := net.Pipe()
		var writing sync.WaitGroup
		writing.Go(func() {
			defer far.Close()
			_, _ = tls.Client(far, dial).Write(stream) // the lane may hang up first
		})
		handler := &inbox{}
		l := newLane(New(t.Context(), reader, handler), near, func(c net.Conn) *tls.Conn { return tls.Server(c, accept) })
		l.meter.baseline = &baseline{}
		l.read()
		writing.Wait()

		size := 0
		for _, frame := range handler.frames {
			size += len(onLane(frame))
		}
		if size > len(stream) {
			t.Errorf("%d bytes gave %d of frames", len(stream), size)
		}
	})
}
