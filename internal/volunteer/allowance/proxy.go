package allowance

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"
)

// An Outlet opens connections that keep to the volunteer's limits.
type Outlet interface {
	// Proxy names the machine's own for a URL, if it has one. Tunnel goes through that, and Dial does not.
	Proxy(to *url.URL) (*url.URL, error)
	Tunnel(ctx context.Context, address string) (net.Conn, error)
	Dial(ctx context.Context, network, address string) (net.Conn, error)
}

// A Proxy brings what uv and the script fetch within the limits. It listens on loopback, and needs a password that only they have.
type Proxy struct {
	// Env points a program at it.
	Env []string

	server        *http.Server
	outlet        Outlet
	plain         http.Handler
	authorization []byte
}

// NewProxy serves until Close.
func NewProxy(outlet Outlet) (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	login := "script:" + rand.Text()
	p := &Proxy{outlet: outlet, authorization: []byte("Basic " + base64.StdEncoding.EncodeToString([]byte(login)))}
	p.plain = &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.RawQuery = r.In.URL.RawQuery },
		Transport: &http.Transport{
			Proxy:       func(r *http.Request) (*url.URL, error) { return outlet.Proxy(r.URL) },
			DialContext: outlet.Dial, DisableCompression: true, IdleConnTimeout: time.Minute,
		},
	}
	for _, name := range []string{"HTTP_PROXY", "HTTPS_PROXY", "http_proxy", "https_proxy"} {
		p.Env = append(p.Env, name+"=http://"+login+"@"+listener.Addr().String())
	}
	p.Env = append(p.Env, "UV_CONCURRENT_DOWNLOADS=4") // its usual 50 buffers, filled at once, would outrun a speed limit
	// Only this machine's own servers may be reached around it. The outlet heeds the other exceptions.
	around := slices.DeleteFunc(strings.Split(cmp.Or(os.Getenv("NO_PROXY"), os.Getenv("no_proxy")), ","), func(host string) bool {
		return strings.TrimSpace(host) != "localhost" && !net.ParseIP(strings.TrimSpace(host)).IsLoopback()
	})
	p.Env = append(p.Env, "NO_PROXY="+strings.Join(around, ","), "no_proxy="+strings.Join(around, ","))
	p.server = &http.Server{Handler: p, ReadHeaderTimeout: time.Minute}
	go func() { _ = p.server.Serve(listener) }() // it ends only by Close
	return p, nil
}

// Close takes no more requests.
func (p *Proxy) Close() error { return p.server.Close() }

func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case subtle.ConstantTimeCompare([]byte(r.Header.Get("Proxy-Authorization")), p.authorization) != 1:
		w.Header().Set("Proxy-Authenticate", "Basic")
		http.Error(w, "this proxy is for swarmweave's script", http.StatusProxyAuthRequired)
	case r.Method == http.MethodConnect:
		p.tunnel(w, r)
	default:
		p.plain.ServeHTTP(w, r)
	}
}

func (p *Proxy) tunnel(w http.ResponseWriter, r *http.Request) {
	far, err := p.outlet.Tunnel(r.Context(), r.Host)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer far.Close()
	near, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer near.Close()
	_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n") // any error ends the copies too
	go func() {
		defer far.Close()
		_, _ = io.Copy(far, buffered)
	}()
	_, _ = io.Copy(near, far)
}
