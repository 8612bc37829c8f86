package control

import (
	"net"
	"sync"

	"google.golang.org/grpc/credentials"
)

// gRPC has one bound on streams for all of a server's connections, and a coordinator that relays needs thousands.
// So the porter passes coordinators on to a second server. For that one, colleagues are both listener and credentials.
type colleagues struct {
	credentials.TransportCredentials
	arrivals chan net.Conn
	greeted  sync.Map // by raw connection
	closed   chan struct{}
	close    func()
}

type greeting struct {
	conn net.Conn
	pass pass
}

func newColleagues(secure credentials.TransportCredentials) *colleagues {
	c := &colleagues{TransportCredentials: secure, arrivals: make(chan net.Conn), closed: make(chan struct{})}
	c.close = sync.OnceFunc(func() { close(c.closed) })
	return c
}

// take is given a connection whose handshake is done.
func (c *colleagues) take(conn net.Conn, pass pass) {
	c.greeted.Store(pass.conn, greeting{conn, pass})
	select {
	case c.arrivals <- pass.conn:
	case <-c.closed:
		conn.Close()
	}
}

func (c *colleagues) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	g, _ := c.greeted.LoadAndDelete(raw)
	return g.(greeting).conn, g.(greeting).pass, nil
}

func (c *colleagues) Accept() (net.Conn, error) {
	select {
	case raw := <-c.arrivals:
		return raw, nil
	case <-c.closed:
		return nil, net.ErrClosed
	}
}

func (c *colleagues) Close() error {
	c.close()
	return nil
}

func (*colleagues) Addr() net.Addr { return &net.TCPAddr{} }
