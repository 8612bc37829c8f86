package local

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"
)

// A Server answers HTTP on a TCP port until it is closed.
type Server struct {
	// URL has the port that it got.
	URL    string
	server *http.Server
}

// Serve listens on a HOST:PORT, and adds /healthz. On loopback it answers only to loopback's own names: otherwise
// any web site could point a name of its own here, and read through its visitor's browser.
func Serve(address string, routes *http.ServeMux) (*Server, error) {
	const patience = time.Minute
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	routes.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	private := listener.Addr().(*net.TCPAddr).IP.IsLoopback()
	guarded := http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		if private && !isLoopback(request.Host) {
			http.Error(w, "This port is private: ask for it as localhost or 127.0.0.1.", http.StatusForbidden)
			return
		}
		routes.ServeHTTP(w, request)
	})
	s := &Server{"http://" + listener.Addr().String(), &http.Server{Handler: guarded, ReadTimeout: patience, WriteTimeout: patience}}
	go func() { _ = s.server.Serve(listener) }() // it ends only by Close
	return s, nil
}

func isLoopback(hostAndPort string) bool {
	host, _, err := net.SplitHostPort(hostAndPort)
	if err != nil {
		host = strings.Trim(hostAndPort, "[]")
	}
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// Close drops the port and its connections.
func (s *Server) Close() error { return s.server.Close() }
