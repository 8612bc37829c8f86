package ledger

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/commonweal/swarmweave/internal/transport/backlog"
)

const mostStrangers = 256

// A porch is the listener in front of a door. It keeps a flood from using up the coordinator's descriptors.
type porch struct {
	net.Listener
	lobby *backlog.Backlog
}

func (p porch) Accept() (net.Conn, error) {
	for {
		conn, err := p.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if conn := (impatient{conn}); p.lobby.Enter(time.Now(), conn) {
			return conn, nil
		}
	}
}

// note hears from the server. A connection that is no longer new has shown its key, or has closed.
func (p porch) note(conn net.Conn, state http.ConnState) {
	if state != http.StateNew {
		p.lobby.Leave(conn.(*tls.Conn).NetConn())
	}
}

// An impatient connection gives up a write that stalls, as etcd expects.
type impatient struct{ net.Conn }

func (c impatient) Write(b []byte) (int, error) {
	c.SetWriteDeadline(time.Now().Add(rafthttp.ConnWriteTimeout))
	return c.Conn.Write(b)
}
