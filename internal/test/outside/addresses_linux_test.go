package outside_test

import (
	"fmt"
	"io"
	"net"
	"os/exec"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/trainer"
)

// forward passes the connections to a port of the machine on to an address, as a provider or a container's host does.
func (m *machine) forward(port int, to string) {
	listener := testkit.Must(inside(m.namespace, func() (net.Listener, error) { return net.Listen("tcp4", fmt.Sprint(":", port)) }))
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := inside(m.namespace, func() (net.Conn, error) { return net.Dial("tcp", to) })
			if err != nil {
				near.Close()
				continue
			}
			splice(near, far)
		}
	}()
}

func splice(near, far net.Conn) {
	pour := func(to, from net.Conn) {
		defer to.Close()
		_, _ = io.Copy(to, from) // however it ends, so does the connection
	}
	go pour(near, far)
	go pour(far, near)
}

func (m *machine) alsoAt(address string) {
	added := testkit.Must(netlink.ParseAddr(address))
	added.Flags = unix.IFA_F_NODAD
	if err := m.links.AddrAdd(testkit.Must(m.links.LinkByName("eth")), added); err != nil {
		m.t.Skip("this system has no such addresses:", err)
	}
}

func (m *machine) hide() { m.ignore(nil, netlink.NewRulePortRange(7400, 7400)) }

func (m *machine) at(port int) string { return fmt.Sprint(m.ip, ":", port) }

func newSwarmOn(m *machine, address string, flags ...string) *swarm {
	s := newRun(m.t, address, "--trial")
	s.coordinator = s.start(m.start, append([]string{"coordinator", "--dir=run"}, flags...)...)
	return s
}

// sealAddress is what a key has once it has answered there.
func (s *swarm) sealAddress(id uint64, address string) []byte {
	return testkit.Must(identity.ParseToken(s.say("invite", "--dir=run", "--coordinator"))).Authority.SealAddress(id, address)
}

func isPlaced(status trainer.Status) bool { return status.Joined }

// wantToOwn has a peer aggregate for one that will not, and that nothing can dial.
func (s *swarm) wantToOwn(owner *volunteer, start func(*exec.Cmd) error) {
	s.Helper()
	s.await(owner, "reachable", isReachable)
	sender := s.startPeer(start, "sender", 3, "--declared-mbit=0", "--no-ask-router")
	s.await(sender, "placed", isPlaced)
	s.admit(owner, sender)
	s.wantCommit(owner, sender)
}

func TestAPeerOwnsAtThePortThatItsProviderPublishes(t *testing.T) {
	if !isolated(t) {
		return
	}
	m := newMachines(t, 3)
	m[1].hide()
	m[2].hide()
	m[1].forward(22777, "127.0.0.1:7400")
	s := newSwarmOn(m[0], m[0].at(7300))
	s.wantToOwn(s.startPeer(m[1].start, "rented", 1, "--announce="+m[1].at(22777)), m[2].start)
}

func TestAPeerThatIsSeenByIPv6OwnsForAHomeWithIPv4(t *testing.T) {
	if !isolated(t) {
		return
	}
	m := newMachines(t, 3)
	m[0].alsoAt("2001:db8::1/64")
	m[1].alsoAt("2001:db8::2/64")
	m[2].hide()
	s := newSwarmOn(m[0], m[0].at(7300))
	byIPv4, invite := s.invite, testkit.Must(identity.ParseInvite(s.invite))
	invite.Coordinators = []string{"[2001:db8::1]:7300"}
	m[0].ignore(m[1], netlink.NewRulePortRange(7300, 7300))
	s.invite = invite.Encode()
	owner := s.startPeer(m[1].start, "campus", 1)
	s.invite = byIPv4
	s.wantToOwn(owner, m[2].start)
}

func TestPeersAreFoundThoughAForwarderHidesWhereTheyCallFrom(t *testing.T) {
	for name, host := range map[string]int{"on the coordinator's machine": 0, "elsewhere": 1} {
		t.Run(name, func(t *testing.T) {
			if !isolated(t) {
				return
			}
			m := newMachines(t, 3)
			m[2].hide()
			m[0].ignore(nil, netlink.NewRulePortRange(7300, 7300))
			m[0].forward(443, "127.0.0.1:7300")
			s := newSwarmOn(m[0], m[0].at(7300))
			invite := testkit.Must(identity.ParseInvite(s.invite))
			invite.Coordinators = []string{m[0].at(443)}
			s.invite = invite.Encode()
			s.wantToOwn(s.startPeer(m[host].start, "owner", 1, "--no-ask-router"), m[2].start)
		})
	}
}

func TestAKeyHasFewAddressesOfItsChoosingTried(t *testing.T) {
	if !isolated(t) {
		return
	}
	m := newMachines(t, 2)
	s := newSwarmOn(m[0], m[0].at(7300))
	s.coordinator.awaitLine(t, "msg=serving")
	key := testkit.Must(testkit.Must(identity.ParseToken(s.say("invite", "--coordinator", "--dir=run"))).Authority.NewPeer("ada"))
	conn := testkit.Must(control.Dial(s.address, key.DialCoordinator()))
	defer conn.Close()
	request := &pb.DialBackRequest{Port: 1}
	for port := range 8 {
		request.Offered = append(request.Offered, m[1].at(1+port))
	}
	for tried := 0; ; tried += len(request.Offered) {
		reply, err := pb.NewCoordinatorClient(conn).DialBack(s.ctx, request)
		if status.Code(err) == codes.ResourceExhausted && tried > 0 {
			return
		}
		if err != nil || reply.Address != "" || tried > 64 {
			t.Fatalf("after %d addresses: %v (%v)", tried, reply, err)
		}
	}
}
