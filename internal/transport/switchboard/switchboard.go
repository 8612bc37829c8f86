// Package switchboard connects two peers that cannot dial each other, on a coordinator's own port.
//
// The caller dials the Board, which rings the callee on its standing line, and the callee dials in too. The board then either
// passes their bytes on, or tells each where it sees the other, so that they can dial each other through their routers.
// Either way the two shake hands with each other, so the board can neither read nor change what they say.
package switchboard

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/libp2p/go-reuseport"
)

// Protocol is the name by which a TLS connection asks for the board. Once a request has its answer, both ends drop that TLS.
const Protocol = "swarmweave-switchboard"

const (
	askRelay  = iota + 1 // for the peer with an ID
	askMeet              // the same
	askAnswer            // the ring with a number
	askTrial             // of whether the caller's router allows a meeting
)

type request struct {
	Kind   uint8
	Number uint64
}

// A place is the board's answer: where it sees the other end, or all zeros if the bytes go through it.
type place struct {
	IP   [16]byte
	Port uint16
}

func placeOf(at netip.AddrPort) place { return place{at.Addr().As16(), at.Port()} }

func (p place) addrPort() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(p.IP).Unmap(), p.Port)
}

func addrPortOf(address net.Addr) netip.AddrPort {
	return placeOf(address.(*net.TCPAddr).AddrPort()).addrPort()
}

func write(w io.Writer, message any) error { return binary.Write(w, binary.BigEndian, message) }
func read(r io.Reader, message any) error  { return binary.Read(r, binary.BigEndian, message) }

const (
	// A callee has this long to dial in.
	ringsFor = 3 * time.Second
	// Two ends that dial each other meet within a round trip or two, or one repeat of a lost packet later.
	meetWithin = 2 * time.Second
)

// dialUntilMet is one half of TCP's simultaneous open. Its first packet opens this end's router for the other end's. It is
// refused if it comes before that one is ready.
func dialUntilMet(ctx context.Context, from, to netip.AddrPort) (net.Conn, error) {
	const pause = 100 * time.Millisecond
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(from), Control: reuseport.Control}
	for {
		conn, err := dialer.DialContext(ctx, "tcp", to.String())
		if err == nil {
			return conn, nil
		}
		select {
		case <-ctx.Done():
			return nil, errors.Join(errNotMet, err)
		case <-time.After(pause):
		}
	}
}

var errNotMet = errors.New("the routers allow no direct connection")
