package local

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// longestAddressBytes fits a Unix socket's address on every system.
const longestAddressBytes = 100

// Dial reaches the socket that Listen has opened for a path.
func Dial(ctx context.Context, path string) (net.Conn, error) {
	address, done := shorten(follow(path))
	defer done()
	return new(net.Dialer).DialContext(ctx, "unix", address)
}

// follow finds the socket for which a file stands in.
func follow(path string) string {
	if elsewhere, _ := os.ReadFile(path); len(elsewhere) > 0 { // a socket cannot be read
		return string(elsewhere)
	}
	return path
}

// shorten names a socket in the few bytes that its address may have. The name is good until done is called.
func shorten(socket string) (address string, done func()) {
	if len(socket) > longestAddressBytes && runtime.GOOS == "linux" {
		if folder, err := os.Open(filepath.Dir(socket)); err == nil {
			return fmt.Sprintf("/proc/self/fd/%d/%s", folder.Fd(), filepath.Base(socket)), func() { folder.Close() }
		}
	} else if here, err := os.Getwd(); err == nil && len(socket) > longestAddressBytes {
		if relative, err := filepath.Rel(here, socket); err == nil && len(relative) < len(socket) {
			socket = relative
		}
	}
	return socket, func() {}
}

// Transport sends HTTP requests, whatever their host, to a Unix socket.
func Transport(socket string) *http.Transport {
	return &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return Dial(ctx, socket)
		},
	}
}

// Get returns what a coordinator's socket has at a path.
func Get(ctx context.Context, socket, path string) ([]byte, error) {
	return ask(ctx, socket, http.MethodGet, path, nil)
}

func ask(ctx context.Context, socket, method, path string, question []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://coordinator"+path, bytes.NewReader(question))
	if err != nil {
		return nil, err
	}
	response, err := Transport(socket).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("no coordinator answers (start it; if it runs, its log says what it waits for): %w", err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the coordinator cannot answer %s: %s", path, strings.TrimSpace(string(body)))
	}
	return body, err
}

// GetJSON is Get for an answer in JSON.
func GetJSON(ctx context.Context, socket, path string, answer any) error {
	body, err := Get(ctx, socket, path)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, answer)
}

// PostJSON sends a question in JSON, and reads the answer.
func PostJSON(ctx context.Context, socket, path string, question, answer any) error {
	encoded, err := json.Marshal(question)
	if err != nil {
		return err
	}
	body, err := ask(ctx, socket, http.MethodPost, path, encoded)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, answer)
}
