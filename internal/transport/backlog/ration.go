package backlog

import (
	"errors"
	"net"
	"sync/atomic"
)

// handshakeBytes is three times what a handshake of the run reads.
const handshakeBytes = 8 << 10

// ErrTalkative means that the other end has used up its ration.
var ErrTalkative = errors.New("the other side says too much without a key of the run: check the address")

// A Rationed connection reads only so many bytes until it is trusted. It belongs under TLS, which takes 256 kB of
// certificates from anybody, and parses them into a hundred times that before it asks whose they are.
type Rationed struct {
	net.Conn
	leftBytes atomic.Int64
	trusted   atomic.Bool
}

// Ration leaves a connection enough for a handshake.
func Ration(conn net.Conn) *Rationed {
	r := &Rationed{Conn: conn}
	r.Add(handshakeBytes)
	return r
}

// Add raises the ration.
func (r *Rationed) Add(bytes int64) { r.leftBytes.Add(bytes) }

// Trust ends it.
func (r *Rationed) Trust() { r.trusted.Store(true) }

func (r *Rationed) Read(b []byte) (int, error) {
	if r.trusted.Load() {
		return r.Conn.Read(b)
	}
	left := r.leftBytes.Load()
	if left <= 0 {
		return 0, ErrTalkative
	}
	n, err := r.Conn.Read(b[:min(int64(len(b)), left)])
	r.Add(-int64(n))
	return n, err
}
