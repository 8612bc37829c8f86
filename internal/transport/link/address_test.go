package link

import (
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAWayAtHomeIsOnlyForThatHome(t *testing.T) {
	home, other := netip.MustParseAddr("203.0.113.7"), netip.MustParseAddr("203.0.113.8")
	address := Address{Proved: []string{"203.0.113.7:1"}, Home: []netip.AddrPort{netip.MustParseAddrPort("192.168.1.5:2")}, Outside: home}.String()
	near, far := func(netip.Addr) bool { return true }, func(netip.Addr) bool { return false }
	if got := waysOf(address, home, near); !slices.Equal(got, []string{"192.168.1.5:2", "203.0.113.7:1"}) {
		t.Errorf("a peer in the same home dials %v", got)
	}
	for _, got := range [][]string{waysOf(address, other, near), waysOf(address, home, far), waysOf(address, netip.Addr{}, near)} {
		if !slices.Equal(got, []string{"203.0.113.7:1"}) {
			t.Errorf("a peer elsewhere dials %v", got)
		}
	}
}

func TestAPairUsesTheWayThatWorks(t *testing.T) {
	a, b, impostor := newNode(t), newNode(t), newNode(t)
	mute := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer mute.Close()
	right := b.address
	b.address = Address{Proved: []string{mute.Addr().String(), impostor.address, right}}.String()
	a.connectTo(b, 2)
	a.sendTo(b.id, part(1))
	b.await(a.id, 1)
	a.mu.Lock()
	defer a.mu.Unlock()
	if way := a.neighbour(b.id).way; way != right {
		t.Errorf("it would next try %s first, want %s", way, right)
	}
}
