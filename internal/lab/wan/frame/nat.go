package frame

import (
	"net/netip"

	"github.com/commonweal/swarmweave/internal/lab/wan/shape"
)

// Home is the address that a host has behind a router. Every home uses the same.
var Home = netip.AddrFrom4([4]byte{192, 168, 1, 2})

// A Router rewrites the addresses and ports of one host's frames. Which frames it lets in is for package shape to say.
// Its ports are a function of the connection, so it needs no table.
type Router struct {
	Inside, Outside netip.Addr
	// Symmetric gives each far end another outside port. A cone gives all the same.
	Symmetric bool
	Salt      uint32
	// KeepsPorts changes only the address.
	KeepsPorts bool
}

// Renumbered stands before all else of a host whose public address has changed so many times. Its open ports stay open.
func Renumbered(host int, times uint32) Router {
	return Router{Inside: Addr(host), Outside: leased(host, times), KeepsPorts: true}
}

// IsFor reports whether a frame that Parse takes is sent to the router's outside address.
func (r Router) IsFor(frame []byte) bool {
	return r.Outside.As4() == [4]byte(frame[virtioBytes+destinationIP:])
}

// RoutersOf lists those before a host, the nearest first, and gives the host's own address.
func RoutersOf(index int, host shape.Host) (own netip.Addr, routers []Router) {
	outside, salt := Addr(index), uint32(index)
	carrier := netip.AddrFrom4([4]byte{100, 64, 0, 2})
	switch {
	case host.Reachable:
		return outside, nil
	case host.NAT == shape.Cone:
		return Home, []Router{{Inside: Home, Outside: outside, Salt: salt}}
	case host.NAT == shape.Symmetric:
		return Home, []Router{{Inside: Home, Outside: outside, Symmetric: true, Salt: salt}}
	case host.NAT == shape.Double:
		return Home, []Router{{Inside: Home, Outside: carrier, Salt: ^salt}, {Inside: carrier, Outside: outside, Salt: salt}}
	}
	return outside, []Router{{Inside: outside, Outside: outside, Symmetric: true, Salt: salt}}
}

// Offsets in an IPv4 header, and in one of TCP or UDP.
const (
	sourceIP, destinationIP     = 12, 16
	sourcePort, destinationPort = 0, 2
)

// Out rewrites a frame that the host sends.
func (r Router) Out(frame []byte) {
	r.rewrite(frame, r.Outside, 1, [2]int{sourceIP, sourcePort}, [2]int{destinationIP, destinationPort})
}

// In rewrites one that comes for it.
func (r Router) In(frame []byte) {
	r.rewrite(frame, r.Inside, -1, [2]int{destinationIP, destinationPort}, [2]int{sourceIP, sourcePort})
}

func (r Router) rewrite(frame []byte, to netip.Addr, direction int, near, far [2]int) {
	const firstPort, ports = 1024, 1<<16 - 1024
	const needsChecksum, tcpChecksum, udpChecksum = 1, 16, 6
	if len(frame) < virtioBytes+leastIPBytes || frame[virtioBytes]>>4 != 4 {
		return
	}
	ip := frame[virtioBytes:]
	headerBytes := min(ipHeaderBytes(ip), len(ip))
	header, transport := ip[:headerBytes], ip[headerBytes:]
	before := checksum(ip[near[0]:][:4])
	copy(ip[near[0]:], to.AsSlice())
	wire.PutUint16(ip[10:], 0)
	wire.PutUint16(ip[10:], checksum(header))
	isTCP, isUDP := ip[9] == tcp && len(transport) >= leastTCPBytes, ip[9] == udp && len(transport) >= 8
	if isFirstFragment := wire.Uint16(ip[6:])&0x1fff == 0; !isFirstFragment || (!isTCP && !isUDP) {
		return
	}
	key := r.Salt
	if r.Symmetric {
		key += 31*wire.Uint32(ip[far[0]:]) + uint32(wire.Uint16(transport[far[1]:]))
	}
	shift, port := 1+int(key*2654435761%(ports-1)), wire.Uint16(transport[near[1]:])
	if port >= firstPort && !r.KeepsPorts {
		wire.PutUint16(transport[near[1]:], uint16(firstPort+(int(port)-firstPort+ports+direction*shift)%ports))
	}
	switch {
	case frame[0]&needsChecksum != 0: // then no receiver checks it
	case isUDP:
		wire.PutUint16(transport[udpChecksum:], 0)
	default: // RFC 1624
		var words [10]byte
		for i, word := range []uint16{^wire.Uint16(transport[tcpChecksum:]), before, ^checksum(to.AsSlice()), ^port, wire.Uint16(transport[near[1]:])} {
			wire.PutUint16(words[2*i:], word)
		}
		wire.PutUint16(transport[tcpChecksum:], checksum(words[:]))
	}
}
