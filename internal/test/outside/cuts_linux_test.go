package outside_test

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// A machine is a network namespace on a bridge in the test's own.
type machine struct {
	t         *testing.T
	ip        net.IP
	namespace netns.NsHandle
	links     *netlink.Handle
}

// newMachines is for a test that is isolated.
func newMachines(t *testing.T, count int) (machines []*machine) {
	addressOf := func(host int) *netlink.Addr {
		return testkit.Must(netlink.ParseAddr(fmt.Sprintf("198.51.100.%d/24", host)))
	}
	bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "switch"}}
	if err := netlink.LinkAdd(bridge); err != nil {
		t.Skip("this system has no bridges:", err)
	}
	testkit.Check(t, errors.Join(netlink.AddrAdd(bridge, addressOf(254)), netlink.LinkSetUp(bridge)))
	for host := 1; host <= count; host++ {
		m := &machine{t: t, ip: addressOf(host).IP, namespace: testkit.Must(inside(testkit.Must(netns.Get()), netns.New))}
		m.links = testkit.Must(netlink.NewHandleAt(m.namespace, unix.NETLINK_ROUTE))
		cable := &netlink.Veth{
			LinkAttrs: netlink.LinkAttrs{Name: fmt.Sprint("port", host), MasterIndex: bridge.Index, TxQLen: -1},
			PeerName:  "eth", PeerNamespace: netlink.NsFd(m.namespace), PeerTxQLen: -1,
		}
		testkit.Check(t, errors.Join(netlink.LinkAdd(cable), netlink.LinkSetUp(cable)))
		eth, lo := testkit.Must(m.links.LinkByName("eth")), testkit.Must(m.links.LinkByName("lo"))
		testkit.Check(t, errors.Join(m.links.AddrAdd(eth, addressOf(host)), m.links.LinkSetUp(eth), m.links.LinkSetUp(lo)))
		local, lateLocal := netlink.NewRule(), netlink.NewRule()
		local.Priority, local.Table = 0, unix.RT_TABLE_LOCAL
		lateLocal.Priority, lateLocal.Table = 100, unix.RT_TABLE_LOCAL
		if err := errors.Join(m.links.RuleAdd(lateLocal), m.links.RuleDel(local)); err != nil {
			t.Skip("this system cannot route by port:", err)
		}
		machines = append(machines, m)
	}
	return machines
}

func (m *machine) start(cmd *exec.Cmd) error {
	_, err := inside(m.namespace, func() (any, error) { return nil, cmd.Start() })
	return err
}

// ignore silently drops what comes from a machine, or with nil from any, to these ports, or with nil to any.
func (m *machine) ignore(from *machine, ports *netlink.RulePortRange) (mend func()) {
	rule := netlink.NewRule()
	rule.Priority, rule.Type, rule.IifName, rule.IPProto, rule.Dport = 1, unix.FR_ACT_BLACKHOLE, "eth", syscall.IPPROTO_TCP, ports
	if from != nil {
		rule.Src = netlink.NewIPNet(from.ip)
	}
	testkit.Check(m.t, m.links.RuleAdd(rule))
	return func() { testkit.Check(m.t, m.links.RuleDel(rule)) }
}
