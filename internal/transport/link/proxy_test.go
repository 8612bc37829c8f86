package link

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAProxyIsAskedForTheAddress(t *testing.T) {
	const address = "run.example:443"
	overHTTP := func(status string) func(net.Conn) string {
		return func(conn net.Conn) string {
			defer fmt.Fprintf(conn, "HTTP/1.1 %s\r\n\r\n", status)
			return testkit.Must(http.ReadRequest(bufio.NewReader(conn))).Host
		}
	}
	overSOCKS := func(conn net.Conn) string {
		greeting, request := make([]byte, 3), make([]byte, 7+len("run.example"))
		testkit.Must(io.ReadFull(conn, greeting))
		testkit.Must(conn.Write([]byte{5, 0}))
		testkit.Must(io.ReadFull(conn, request))
		testkit.Must(conn.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0}))
		return fmt.Sprintf("%s:%d", request[5:16], int(request[16])<<8|int(request[17]))
	}
	for _, c := range []struct {
		scheme, want string
		serve        func(net.Conn) string
	}{
		{"http", "<nil>", overHTTP("200 OK")}, {"socks5", "<nil>", overSOCKS},
		{"http", `answers "403 Forbidden" for ` + address, overHTTP("403 Forbidden")},
	} {
		listener, asked := testkit.Must(net.Listen("tcp", "127.0.0.1:0")), make(chan string, 1)
		go func() {
			defer listener.Close()
			conn := testkit.Must(listener.Accept())
			defer conn.Close()
			asked <- c.serve(conn)
		}()
		conn, err := dialThrough(t.Context(), &net.Dialer{}, &url.URL{Scheme: c.scheme, Host: listener.Addr().String()}, address)
		if got := <-asked; got != address || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: it asked for %s (%v)", c.scheme, got, err)
		}
		if err == nil {
			conn.Close()
		}
	}
}
