package doctor

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"

	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A path that drops large packets, and tells nobody, lets TCP connect. TLS then hangs, as each side's first message fills a packet.

// Those of PPPoE, of common tunnels, and the least of IPv6 and of IPv4.
// The first is no smaller than usual: if it passes, the coordinator was only slow.
var usualMTUs = []int{9000, 1492, 1480, 1460, 1420, 1400, 1380, 1280, 576}

// largestPacket is the greatest of those with which a handshake ends. It is 0 if none does, or the size is not the cause.
func largestPacket(ctx context.Context, source net.IP, address string, pin identity.Pin) int {
	ctx, cancel := context.WithTimeout(ctx, patience/2)
	defer cancel()
	passed := make([]int, len(usualMTUs))
	var all sync.WaitGroup
	for i, mtu := range usualMTUs {
		all.Go(func() {
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source}, Control: func(network, _ string, socket syscall.RawConn) error {
				headerBytes := map[string]int{"tcp4": 40, "tcp6": 60}
				return limitSegments(socket, mtu-headerBytes[network])
			}}
			if conn, err := dialer.DialContext(ctx, "tcp", address); err == nil && shakeHands(ctx, conn, pin) == nil {
				passed[i] = mtu
			}
		})
	}
	all.Wait()
	if passed[0] > 0 {
		return 0
	}
	return slices.Max(passed)
}

func judgePackets(g greeting) Finding {
	return Finding{"packets", Failure, fmt.Sprintf("the path to %s drops large packets, and passes those of %d bytes: its MTU is too small", g.address, g.mtu),
		fmt.Sprintf("A VPN, PPPoE or WSL often does that. As root, with the device that `ip route` names: ip link set dev DEVICE mtu %d. Or have the router clamp TCP's MSS.", g.mtu)}
}
