// Package traffic counts what this process moves over the network, both ways, as a provider would.
package traffic

import (
	"errors"
	"net"
	"sync/atomic"
)

// No system but Linux tells of packets, so they are reckoned, and rather too high than too low.
const (
	packetBytes = 1400
	// A packet's headers in Ethernet, IPv6 and TCP, and as much for its acknowledgement.
	overheadBytes = 2 * 86
	// A connection's opening and closing, and the handshake with a proxy or a switchboard that may come first.
	connectionBytes = 6000
)

var moved, ceiling, sparingFrom atomic.Int64

// ErrCeiling fails every read and write once Moved has reached the ceiling.
var ErrCeiling = errors.New("the month's traffic is used up")

// Moved returns the bytes since the process began.
func Moved() int64 { return moved.Load() }

// Allow lets only so many more bytes move. Until it is first called there is no ceiling.
func Allow(bytes int64) { ceiling.Store(1 + Moved() + max(0, bytes)) }

// IsSpent reports whether the ceiling has been reached.
func IsSpent() bool { return hasReached(ceiling.Load()) }

// AllowMeasuring lets only so many more bytes, of any kind, go by while the link is measured.
func AllowMeasuring(bytes int64) { sparingFrom.Store(1 + Moved() + bytes) }

// IsSparing reports whether those have.
func IsSparing() bool { return hasReached(sparingFrom.Load()) }

func hasReached(limit int64) bool { return limit != 0 && Moved()+1 >= limit }

// Counted returns a connection whose bytes count.
func Counted(conn net.Conn) net.Conn {
	moved.Add(connectionBytes)
	return counted{conn}
}

type counted struct{ net.Conn }

func (c counted) Read(b []byte) (int, error) {
	if IsSpent() {
		return 0, ErrCeiling
	}
	return count(c.Conn.Read(b))
}

func (c counted) Write(b []byte) (int, error) {
	if IsSpent() {
		return 0, ErrCeiling
	}
	return count(c.Conn.Write(b))
}

func count(bytes int, err error) (int, error) {
	moved.Add(OnTheWire(int64(bytes)))
	return bytes, err
}

// OnTheWire is what some bytes count for, with their packets.
func OnTheWire(bytes int64) int64 { return bytes + (bytes+packetBytes-1)/packetBytes*overheadBytes }
