//go:build !linux

package link

import (
	"net"
	"time"
)

// The defaults have to do on this system, and it says nothing of a connection.

func setOptions(net.Conn) {}

func setCongestionControl(net.Conn, string) bool { return false }

func inspect(net.Conn) (kernelInfo, bool) { return kernelInfo{}, false }

func delayAcks(net.Conn) {}

func setLongestTimeout(net.Conn, time.Duration) {}
