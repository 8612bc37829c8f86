package ledger

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

const mostStrangers = 256

// A limitedListener speaks TLS, and keeps a flood from using up the coordinator's descriptors and memory.
type limitedListener struct {
	net.Listener
	secure  *tls.Config
	backlog *backlog.Backlog
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		limitRetransmission(conn)
		if conn := backlog.Ration(timeoutConn{conn}); l.backlog.Enter(time.Now(), conn) {
			return tls.Server(conn, trusting(conn, l.secure)), nil
		}
	}
}

// trusting ends a connection's ration once it has shown the ledger's certificate and no other. TLS parses none after that.
func trusting(conn *backlog.Rationed, secure *tls.Config) *tls.Config {
	secure = secure.Clone()
	secure.VerifyConnection = func(state tls.ConnectionState) error {
		err := identity.CheckChain(state)
		if err == nil {
			conn.Trust()
		}
		return err
	}
	return secure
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
