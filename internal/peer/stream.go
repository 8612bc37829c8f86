package peer

import (
	"context"
	"io"
	"time"

	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/transport/caller"
	"github.com/commonweal/swarmweave/trainer"
)

// openState gives the bytes of a save: those of its input, or those that the trainer sends on the connection.
func (c *call) openState() (io.ReadCloser, int64, error) {
	if !c.IsStreamed() {
		return caller.OpenInput(c.Input)
	}
	// A trainer that stops sending must not keep the peer from stopping.
	stop := context.AfterFunc(c.ctx, func() { c.conn.SetReadDeadline(time.Now().Add(core.GoodbyeTakes)) })
	return &stream{call: c, stop: stop, unread: c.Bytes}, c.Bytes, nil
}

// A stream asks for its bytes when it is first read, so that the trainer copies nothing for a save that is refused.
type stream struct {
	*call
	stop   func() bool
	unread int64
}

func (s *stream) Read(b []byte) (int, error) {
	if s.unread == s.Bytes {
		s.emit(trainer.Reply{Event: trainer.EventReady})
	}
	n, err := s.conn.Read(b)
	s.unread -= int64(n)
	if s.unread == 0 {
		s.watchCaller()
	}
	return n, err
}

func (s *stream) Close() error {
	s.stop()
	return nil
}
