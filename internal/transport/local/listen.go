// Package local is how a daemon is reached from its own machine: on a Unix socket that only its user may open, or
// by HTTP on a port that is guarded against the web sites in that user's browser.
package local

import (
	"fmt"
	"net"
	"os"
)

// Listen opens a Unix socket for this user alone, in place of any that a dead process left behind.
// If a live one has it, the error is os.ErrExist.
func Listen(path string) (net.Listener, error) {
	if conn, err := net.Dial("unix", path); err == nil {
		conn.Close()
		return nil, os.ErrExist
	}
	os.Remove(path)
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, fmt.Errorf("open the local socket (its path must be under 100 bytes: choose a shorter --dir): %w", err)
	}
	if err := os.Chmod(path, 0o600); err != nil {
		listener.Close()
		return nil, err
	}
	return private{listener}, nil
}

// A private listener asks the system who calls, since anyone may have connected before the socket's mode was set.
type private struct{ net.Listener }

func (l private) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || isOwn(conn.(*net.UnixConn)) {
			return conn, err
		}
		conn.Close()
	}
}

// isOwn lets root in too, who could read the folder's keys anyway.
func isOwn(conn *net.UnixConn) (own bool) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // if it fails, own stays false
			user, err := userAt(fd)
			own = err == nil && (user == os.Geteuid() || user == 0)
		})
	}
	return own
}
