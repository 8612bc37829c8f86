package local

import (
	"net"
	"net/http"
	"net/netip"

	"github.com/vishvananda/netlink"
)

// IsFromOwnUser reports whether the kernel says that this user or root has sent a request.
func IsFromOwnUser(request *http.Request) bool {
	from, err := netip.ParseAddrPort(request.RemoteAddr)
	to, isTCP := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if err != nil || !isTCP {
		return false
	}
	socket, err := netlink.SocketGet(net.TCPAddrFromAddrPort(from), to)
	// That matches only the ports. A socket that has been closed has no inode, and passes for root's.
	return err == nil && socket.ID.Source.Equal(from.Addr().AsSlice()) && socket.ID.Destination.Equal(to.IP) && socket.INode != 0 && isOwnUser(int(socket.UID))
}
