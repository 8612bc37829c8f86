package allowance

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/link"
)

const shardHost = "shards.example"

// A socksListener plays both the proxy and the server behind it.
type socksListener struct{ net.Listener }

func (l socksListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		testkit.Must(io.CopyN(io.Discard, conn, 3))
		testkit.Must(conn.Write([]byte{5, 0}))
		testkit.Must(io.CopyN(io.Discard, conn, int64(7+len(shardHost))))
		testkit.Must(conn.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0}))
	}
	return conn, err
}

func TestAScriptFetchesThroughTheMachinesSOCKSProxyExceptOnLoopback(t *testing.T) {
	echoHost := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { testkit.Must(io.WriteString(w, r.Host)) })
	near, far := httptest.NewServer(echoHost), httptest.NewUnstartedServer(echoHost)
	far.Listener = socksListener{far.Listener}
	far.Start()
	defer near.Close()
	defer far.Close()
	t.Setenv("HTTP_PROXY", "socks5://"+far.Listener.Addr().String())
	t.Setenv("http_proxy", "socks5://"+far.Listener.Addr().String())
	t.Setenv("NO_PROXY", "")
	t.Setenv("no_proxy", "")
	proxy := testkit.Must(NewProxy(link.Outlet{}))
	defer proxy.Close()
	through := testkit.Must(url.Parse(strings.TrimPrefix(proxy.Env[0], "HTTP_PROXY=")))
	script := http.Client{Transport: &http.Transport{Proxy: http.ProxyURL(through)}}
	for _, host := range []string{shardHost, near.Listener.Addr().String()} {
		response, err := script.Get("http://" + host)
		testkit.Check(t, err)
		if got := string(testkit.Must(io.ReadAll(response.Body))); got != host || through.Scheme != "http" {
			t.Errorf("%s gave %q through a proxy for %s", host, got, through.Scheme)
		}
		response.Body.Close()
	}
}
