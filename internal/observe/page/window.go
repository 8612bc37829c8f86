package page

import (
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/local"
)

// A Window shows a coordinator's page on a TCP port. It passes on only requests to read the page, so whatever else
// the coordinator's socket offers stays private. It answers while the coordinator is still catching up, too.
type Window struct {
	*local.Server
	sockets atomic.Pointer[[]string]
}

// Open listens on a HOST:PORT. Unless it is shared, other users get only the metrics and the health checks.
func Open(address string, isShared bool) (w *Window, err error) {
	w = &Window{}
	w.Show()
	routes := http.NewServeMux()
	proxy := &httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: "coordinator", Path: prefix}) },
		Transport: w,
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) {
			w.Header().Set("Refresh", "2")
			http.Error(w, "The coordinator is starting, or waits for the others: its log says which.", http.StatusServiceUnavailable)
		},
	}
	routes.Handle("GET /metrics", proxy)
	routes.Handle("GET /readyz", proxy)
	routes.HandleFunc("GET /", func(w http.ResponseWriter, request *http.Request) {
		if !isShared && !local.IsFromOwnUser(request) {
			http.Error(w, "This page is for the coordinator's own user, and root. To show it to all users of this machine, "+
				"start the coordinator with --page 127.0.0.1:PORT.", http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(w, request)
	})
	w.Server, err = local.Serve(address, routes)
	return w, err
}

// Show turns the window to the first of these coordinators' sockets that answers.
func (w *Window) Show(sockets ...string) { w.sockets.Store(&sockets) }

// RoundTrip passes a request on.
func (w *Window) RoundTrip(request *http.Request) (response *http.Response, err error) {
	const patience = 10 * time.Second
	err = net.ErrClosed
	sockets := w.sockets.Load()
	for i, socket := range *sockets {
		transport := local.Transport(socket)
		transport.ResponseHeaderTimeout = patience
		if response, err = transport.RoundTrip(request); err == nil {
			// It stays with that one: a coordinator that comes back has seen less.
			w.sockets.CompareAndSwap(sockets, new(slices.Concat((*sockets)[i:], (*sockets)[:i])))
			break
		}
	}
	return response, err
}
