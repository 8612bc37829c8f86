// Package local is how a daemon is reached from its own machine: on a Unix socket that only its user may open, or
// by HTTP on a port that is guarded against the web sites in that user's browser.
package local

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
)

// Listen opens a Unix socket for this user alone, in place of any that a dead process left behind. If a live one has it,
// the error is os.ErrExist. Where the folder cannot hold a socket, the path is a file that says where it is instead.
func Listen(path string) (net.Listener, error) { return listen(path, bind) }

func listen(path string, inFolder func(path string) (net.Listener, error)) (net.Listener, error) {
	if conn, err := Dial(context.Background(), path); err == nil {
		conn.Close()
		return nil, os.ErrExist
	}
	os.Remove(path)
	listener, err := inFolder(path)
	for _, parent := range []string{os.TempDir(), "/tmp"} {
		if listener == nil {
			listener = bindElsewhere(path, parent)
		}
	}
	if listener == nil {
		return nil, fmt.Errorf("cannot open a socket at %s, or in %s (check that both can be written): %w", path, os.TempDir(), err)
	}
	return listener, nil
}

func bind(path string) (net.Listener, error) {
	address, done := shorten(path)
	defer done()
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: address, Net: "unix"})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false) // by then, a shortened address names something else
	own := private{listener, sync.OnceFunc(func() { os.Remove(path) })}
	if err := os.Chmod(path, 0o600); err != nil {
		own.Close()
		return nil, err
	}
	return own, nil
}

// bindElsewhere returns nil if that does not work either.
func bindElsewhere(path, parent string) net.Listener {
	dir, err := os.MkdirTemp(parent, "swarmweave-")
	if err != nil {
		return nil
	}
	tidy := sync.OnceFunc(func() {
		os.Remove(path)
		os.RemoveAll(dir)
	})
	socket, _ := filepath.Abs(filepath.Join(dir, filepath.Base(path))) // without one, the next line fails
	listener, err := bind(socket)
	if err != nil {
		tidy()
		return nil
	}
	own := private{listener.(private).Listener, tidy}
	if os.WriteFile(path, []byte(socket), 0o600) != nil {
		own.Close()
		return nil
	}
	return own
}

// A private listener asks the system who calls, since anyone may have connected before the socket's mode was set.
type private struct {
	net.Listener
	tidy func()
}

func (l private) Close() error {
	l.tidy()
	return l.Listener.Close()
}

func (l private) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || isOwn(conn.(*net.UnixConn)) {
			return conn, err
		}
		conn.Close()
	}
}

// isOwnUser lets root in too, who could read the folder's keys anyway.
func isOwnUser(user int) bool { return user == os.Geteuid() || user == 0 }

func isOwn(conn *net.UnixConn) (own bool) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // if it fails, own stays false
			user, err := userAt(fd)
			own = err == nil && isOwnUser(user)
		})
	}
	return own
}
