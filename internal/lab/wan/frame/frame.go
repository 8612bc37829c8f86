// Package frame reads and cuts what a TUN device with offloads passes: a virtio-net header, then an IPv4 packet
// that may stand for many TCP segments.
package frame

import (
	"encoding/binary"
	"net/netip"

	"github.com/commonweal/swarmweave/internal/lab/wan/shape"
)

const (
	// MaxBytes is the size of the largest frame.
	MaxBytes = virtioBytes + 1<<16
	// MaxHosts is how many addresses the network has.
	MaxHosts = 1<<16 - 2
	// PrefixBits is the length of the prefix that all hosts' addresses share.
	PrefixBits = 10

	// An address is the prefix, then which of its host's leases it is, and then the host in 16 bits.
	prefix = 10<<8 | 64
	leases = 1 << (16 - PrefixBits)

	virtioBytes       = 10
	virtioGSOType     = 1 // offsets in the virtio-net header
	virtioSegmentSize = 4

	leastIPBytes, leastTCPBytes = 20, 20
	tcp, udp                    = 6, 17
	tcpFIN, tcpPSH, tcpCWR      = 0x01, 0x08, 0x80
)

var wire = binary.BigEndian

// Addr is a host's first address.
func Addr(host int) netip.Addr { return leased(host, 0) }

func leased(host int, lease uint32) netip.Addr {
	var a [4]byte
	wire.PutUint32(a[:], (prefix+lease%leases)<<16|uint32(host+1))
	return netip.AddrFrom4(a)
}

func hostAt(addr []byte, hosts int) (host int, ok bool) {
	host = int(wire.Uint16(addr[2:])) - 1
	return host, wire.Uint16(addr)/leases == prefix/leases && host >= 0 && host < hosts
}

// Parse describes a frame, unless it is something other than IPv4 between two of the first hosts hosts.
func Parse(frame []byte, hosts int) (p shape.Packet, ok bool) {
	if len(frame) < virtioBytes+leastIPBytes || frame[virtioBytes]>>4 != 4 {
		return p, false
	}
	ip := frame[virtioBytes:]
	from, fromOK := hostAt(ip[12:], hosts)
	to, toOK := hostAt(ip[16:], hosts)
	p.From, p.To, p.Protocol, p.HeaderBytes = from, to, ip[9], ipHeaderBytes(ip)
	if !fromOK || !toOK || p.HeaderBytes < leastIPBytes || p.HeaderBytes > len(ip) {
		return p, false
	}
	transport := ip[p.HeaderBytes:]
	firstFragment := wire.Uint16(ip[6:])&0x1fff == 0
	if (p.Protocol == tcp || p.Protocol == udp) && firstFragment && len(transport) >= 4 {
		p.FromPort, p.ToPort = wire.Uint16(transport), wire.Uint16(transport[2:])
	}
	if frame[virtioGSOType] == 0 {
		p.PayloadBytes, p.SegmentBytes = len(transport), len(transport)
		return p, true
	}
	if p.Protocol != tcp || len(transport) < leastTCPBytes {
		return p, false
	}
	p.HeaderBytes += max(leastTCPBytes, int(transport[12]>>4)*4)
	p.PayloadBytes = len(ip) - p.HeaderBytes
	p.SegmentBytes = int(binary.NativeEndian.Uint16(frame[virtioSegmentSize:]))
	return p, p.PayloadBytes > 0 && p.SegmentBytes > 0
}

// Bytes is the size of the frame that holds t.
func Bytes(t shape.Train) int { return virtioBytes + t.HeaderBytes + t.PayloadBytes }

// Cut appends to dst the frame for piece, the part of whole that starts offsetBytes into its payload. dst may be
// whole[:0].
//
// The TCP checksum is left alone: the virtio header says that it is still to be computed, so no receiver checks it.
func Cut(dst, whole []byte, offsetBytes int, piece shape.Train) []byte {
	if Bytes(piece) == len(whole) {
		return append(dst, whole...)
	}
	headers := virtioBytes + piece.HeaderBytes
	end := headers + offsetBytes + piece.PayloadBytes
	start := len(dst)
	dst = append(append(dst, whole[:headers]...), whole[headers+offsetBytes:end]...)

	if piece.Segments() == 1 {
		dst[start+virtioGSOType] = 0
	}
	ip := dst[start+virtioBytes:]
	ipHeader, tcpHeader := ip[:ipHeaderBytes(ip)], ip[ipHeaderBytes(ip):]
	wire.PutUint16(ipHeader[2:], uint16(len(ip)))
	wire.PutUint16(ipHeader[10:], 0)
	wire.PutUint16(ipHeader[10:], checksum(ipHeader))
	wire.PutUint32(tcpHeader[4:], wire.Uint32(tcpHeader[4:])+uint32(offsetBytes))
	if offsetBytes > 0 {
		tcpHeader[13] &^= tcpCWR
	}
	if end < len(whole) {
		tcpHeader[13] &^= tcpFIN | tcpPSH
	}
	return dst
}

func ipHeaderBytes(ip []byte) int { return int(ip[0]&0xf) * 4 }

func checksum(header []byte) uint16 {
	var sum uint32
	for i := 0; i < len(header); i += 2 {
		sum += uint32(wire.Uint16(header[i:]))
	}
	sum = sum>>16 + sum&0xffff
	return ^uint16(sum + sum>>16)
}
