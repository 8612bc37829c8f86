//go:build !linux || !(amd64 || arm64)

package quick

import (
	"net"
	"os"
)

// Conn returns the connection as it is.
func Conn(c net.Conn) net.Conn { return c }

func pread(*os.File, []byte, int64) bool  { return false }
func pwrite(*os.File, []byte, int64) bool { return false }

func newFileAlarm(func()) *Alarm { return nil }
