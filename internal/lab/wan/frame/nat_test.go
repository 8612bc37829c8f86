package frame

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/wan/shape"
)

// segment is a frame with a whole TCP checksum, as a reset has.
func segment(from, to netip.AddrPort) []byte {
	ip := slices.Concat([]byte{0x45, 0, 0, 40, 0, 0, 0, 0, 64, tcp, 0, 0}, from.Addr().AsSlice(), to.Addr().AsSlice())
	wire.PutUint16(ip[10:], checksum(ip))
	header := append(wire.AppendUint16(wire.AppendUint16(nil, from.Port()), to.Port()), make([]byte, 16)...)
	wire.PutUint16(header[16:], checksum(slices.Concat(ip[12:], []byte{0, tcp, 0, 20}, header)))
	return slices.Concat(make([]byte, virtioBytes), ip, header)
}

func TestRoutersTranslateBothWays(t *testing.T) {
	for nat, wantPorts := range map[shape.NAT]int{shape.Cone: 1, shape.Double: 1, shape.Symmetric: 3, "": 3} {
		own, routers := RoutersOf(0, shape.Host{NAT: nat})
		inside, ports := netip.AddrPortFrom(own, 40000), map[uint16]bool{}
		for _, far := range []netip.AddrPort{netip.AddrPortFrom(Addr(1), 7300), netip.AddrPortFrom(Addr(1), 7301), netip.AddrPortFrom(Addr(2), 7300)} {
			sent := segment(inside, far)
			for _, r := range routers {
				r.Out(sent)
			}
			p, _ := Parse(sent, 3)
			outside := netip.AddrPortFrom(Addr(0), p.FromPort)
			answer := segment(far, outside)
			for _, r := range slices.Backward(routers) {
				r.In(answer)
			}
			if ports[p.FromPort] = true; !bytes.Equal(sent, segment(outside, far)) || !bytes.Equal(answer, segment(far, inside)) {
				t.Errorf("%q: sent %x, and got %x", nat, sent, answer)
			}
		}
		if len(ports) != wantPorts || ports[inside.Port()] {
			t.Errorf("%q: its outside ports are %v", nat, ports)
		}
	}
}
