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

// A limitedListener keeps a flood from using up the coordinator's descriptors.
type limitedListener struct {
	net.Listener
	backlog *backlog.Backlog
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if conn := (timeoutConn{conn}); l.backlog.Enter(time.Now(), conn) {
			return conn, nil
		}
	}
}

// note hears from the server. A connection that is no longer new has shown its key, or has closed.
func (l limitedListener) note(conn net.Conn, state http.ConnState) {
	if state != http.StateNew {
		l.backlog.Leave(conn.(*tls.Conn).NetConn())
	}
}

// A timeoutConn gives up a write that stalls, as etcd expects.
type timeoutConn struct{ net.Conn }

func (c timeoutConn) Write(b []byte) (int, error) {
	c.SetWriteDeadline(time.Now().Add(rafthttp.ConnWriteTimeout))
	return c.Conn.Write(b)
}
