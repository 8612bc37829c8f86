package link

import (
	"net"
	"net/netip"
	"slices"
	"strings"
)

// An Address is all the ways to reach a peer. The rest of the program passes it on as one string, which is empty if there is none.
type Address struct {
	// Proved are the HOST:PORTs at which the peer has answered a coordinator.
	Proved []string
	// Home are those on its own network, which the world sees as Outside. No coordinator can try them.
	Home    []netip.AddrPort
	Outside netip.Addr
}

// String lists the ways, with spaces between. One at home is followed by @ and the home's outside.
func (a Address) String() string {
	if len(a.Proved) == 0 {
		return ""
	}
	ways := slices.Clone(a.Proved)
	for _, way := range a.Home {
		ways = append(ways, way.String()+"@"+a.Outside.String())
	}
	return strings.Join(ways, " ")
}

// waysOf lists what a peer that the world sees as outside may dial of an address, the best first. It trusts a way at home only
// if that is its own home, or any key could have all peers knock at the doors in theirs.
func waysOf(address string, outside netip.Addr, isNear func(netip.Addr) bool) []string {
	var home, proved []string
	for way := range strings.FieldsSeq(address) {
		inside, behind, isHome := strings.Cut(way, "@")
		if !isHome {
			proved = append(proved, way)
		} else if at, err := netip.ParseAddrPort(inside); err == nil && behind == outside.String() && isNear(at.Addr()) {
			home = append(home, inside)
		}
	}
	return append(home, proved...)
}

// Networks are this machine's addresses that another could dial, each with the size of its network.
func Networks() (networks []netip.Prefix) {
	addresses, _ := net.InterfaceAddrs() // without them, there is still the one that a coordinator sees
	for _, address := range addresses {
		if network, err := netip.ParsePrefix(address.String()); err == nil && network.Addr().IsGlobalUnicast() {
			networks = append(networks, network)
		}
	}
	return networks
}

func isOnOwnNetwork(ip netip.Addr) bool {
	return slices.ContainsFunc(Networks(), func(network netip.Prefix) bool { return network.Contains(ip) })
}

// IsInside reports whether an address means something only within one machine or one network.
func IsInside(ip netip.Addr) bool {
	return !ip.IsGlobalUnicast() || ip.IsPrivate() || carrierGrade.Contains(ip)
}

var carrierGrade = netip.MustParsePrefix("100.64.0.0/10")
