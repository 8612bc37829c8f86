package ledger

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"reflect"
	"time"
	"unsafe"

	"github.com/xiang90/probing"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/commonweal/swarmweave/internal/transport/backlog"
)

// etcd means to give up a connection that stands still for 5 s, but Go ignores the dialler with which it would. After a
// cut it would then wait for TCP to send again, which takes up to two minutes. And it would keep its database open for
// a paused follower, so that no page is ever reused. It takes no dialler of ours, so we replace its HTTP clients.

// mute keeps etcd's own clients, which dial before they can be replaced, from beginning a handshake: it allows no
// version of TLS. So they read nothing from whoever has a coordinator's address.
func mute(info transport.TLSInfo) transport.TLSInfo {
	info.MaxVersion = info.MinVersion - 1
	return info
}

// boundConnections is given a member that has not been started. It panics if etcd's fields have changed, as any test shows.
func boundConnections(server *etcdserver.EtcdServer) {
	node := reflect.ValueOf(server).Elem().FieldByName("r")
	transport := (*hiddenField[rafthttp.Transporter](node, "transport")).(*rafthttp.Transport)
	transport.RemoveAllPeers() // They have begun to dial.
	streams := hiddenField[http.RoundTripper](reflect.ValueOf(transport).Elem(), "streamRt")
	posts := hiddenField[http.RoundTripper](reflect.ValueOf(transport).Elem(), "pipelineRt")
	versions := hiddenField[http.RoundTripper](reflect.ValueOf(server).Elem(), "peerRt")
	for _, etcds := range []http.RoundTripper{*streams, *posts} {
		etcds.(*http.Transport).CloseIdleConnections() // which ends those dials
	}
	*streams = bounded(*streams, 0, func(conn net.Conn) net.Conn { return streamConn{conn} })
	writing := func(conn net.Conn) net.Conn { return timeoutConn{conn} }
	*posts = byRequest{bounded(*posts, rafthttp.ConnReadTimeout, writing), bounded(*posts, vouchTimeout, writing)}
	*versions = bounded(*versions, rafthttp.ConnReadTimeout, writing)
	*hiddenField[probing.Prober](reflect.ValueOf(transport).Elem(), "streamProber") = probing.NewProber(*streams)
	*hiddenField[probing.Prober](reflect.ValueOf(transport).Elem(), "pipelineProber") = probing.NewProber(*posts)
	for _, member := range server.Cluster().Members() {
		if member.ID != server.MemberID() {
			transport.AddPeer(member.ID, member.PeerURLs)
		}
	}
}

func hiddenField[T any](owner reflect.Value, name string) *T {
	field := owner.FieldByName(name)
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Interface().(*T)
}

// bounded returns a client like etcd's whose connections are wrapped, and which waits so long for an answer.
func bounded(etcds http.RoundTripper, patience time.Duration, wrap func(net.Conn) net.Conn) *http.Transport {
	client := etcds.(*http.Transport).Clone()
	client.ResponseHeaderTimeout, client.TLSHandshakeTimeout, client.IdleConnTimeout = patience, rafthttp.ConnReadTimeout, rafthttp.ConnReadTimeout
	client.TLSClientConfig.MaxVersion = 0 // see mute
	secureDials(client, wrap)
	return client
}

// secureDials has a client wrap its connections, and read little from them until the other end has shown its key.
func secureDials(client *http.Transport, wrap func(net.Conn) net.Conn) {
	client.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		rationed := backlog.Ration(wrap(conn))
		secured := tls.Client(rationed, trusting(rationed, client.TLSClientConfig))
		ctx, cancel := context.WithTimeout(ctx, client.TLSHandshakeTimeout)
		defer cancel()
		if err := secured.HandshakeContext(ctx); err != nil {
			conn.Close()
			return nil, err
		}
		return secured, nil
	}
}

// byRequest allows for a database, which is verified before it is answered.
type byRequest struct{ messages, databases http.RoundTripper }

func (r byRequest) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == rafthttp.RaftSnapshotPrefix {
		return r.databases.RoundTrip(request)
	}
	return r.messages.RoundTrip(request)
}

// dial makes a connection that ends if the other machine is cut off or has lost power, but not if it is only slow.
func dial(ctx context.Context, network, address string) (net.Conn, error) {
	probes := net.KeepAliveConfig{Enable: true, Idle: callTimeout, Interval: time.Second, Count: 5}
	conn, err := (&net.Dialer{Timeout: callTimeout, KeepAliveConfig: probes}).DialContext(ctx, network, address)
	if err == nil {
		limitRetransmission(conn)
	}
	return conn, err
}

// A streamConn gives up on silence. etcd sends something on each stream every 2 s.
type streamConn struct{ net.Conn }

func (c streamConn) Read(b []byte) (int, error) {
	c.SetReadDeadline(time.Now().Add(rafthttp.ConnReadTimeout))
	return c.Conn.Read(b)
}
