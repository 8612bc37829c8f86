package outside_test

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// closePort has no packet reach a port of this namespace.
func closePort(t *testing.T, port uint16) {
	local, lateLocal, closed := netlink.NewRule(), netlink.NewRule(), netlink.NewRule()
	local.Priority, local.Table = 0, unix.RT_TABLE_LOCAL
	lateLocal.Priority, lateLocal.Table = 100, unix.RT_TABLE_LOCAL
	closed.Priority, closed.Type, closed.IPProto, closed.Dport = 1, unix.FR_ACT_BLACKHOLE, syscall.IPPROTO_TCP, netlink.NewRulePortRange(port, port)
	if err := errors.Join(netlink.RuleAdd(lateLocal), netlink.RuleAdd(closed), netlink.RuleDel(local)); err != nil {
		t.Skip("this system cannot route by port:", err)
	}
	if conn, err := net.DialTimeout("tcp", fmt.Sprint("127.0.0.1:", port), time.Second); err == nil {
		conn.Close()
		t.Fatal("the port is still open")
	}
}

func TestALeaderThatOnlyTheLedgerReachesPassesTheLeadOn(t *testing.T) {
	if !isolated(t) {
		return
	}
	testkit.Check(t, netlink.LinkSetUp(testkit.Must(netlink.LinkByName("lo"))))
	const firstPort = 7300
	s := newSwarm(t, fmt.Sprint("127.0.0.1:", firstPort), "--coordinators=3")
	all := []*process{s.coordinator}
	for i := 1; i <= 2; i++ {
		token := s.say("invite", "--coordinator", "--dir=run")
		all = append(all, s.start((*exec.Cmd).Start, "coordinator", fmt.Sprint("--dir=run", i), "--join="+token, fmt.Sprint("--address=127.0.0.1:", firstPort+10*i)))
	}
	for _, coordinator := range all {
		coordinator.awaitLine(t, "msg=serving")
	}
	testkit.Eventually(t, "an invite that names all", func() bool {
		s.invite = s.say("invite", "--dir=run")
		return len(testkit.Must(identity.ParseInvite(s.invite)).Coordinators) == len(all)
	})
	ada := s.join("ada", 1)
	s.admit(ada)

	leader := slices.IndexFunc(all, func(p *process) bool {
		log := p.logged()
		return strings.LastIndex(log, "msg=conducting") > strings.LastIndex(log, "stopped conducting")
	})
	closePort(t, uint16(firstPort+10*leader))
	s.admit(ada)
	s.wantCommit(ada)
}
