package outside_test

import (
	"bufio"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// shutIn leaves a machine one port of others to connect to, and none of its own.
func (m *machine) shutIn(port uint16) {
	open := netlink.NewRule()
	open.Priority, open.Table, open.IifName, open.IPProto, open.Sport = 0, syscall.RT_TABLE_LOCAL, "eth", syscall.IPPROTO_TCP, netlink.NewRulePortRange(port, port)
	testkit.Check(m.t, m.links.RuleAdd(open))
	m.ignore(nil, nil)
}

// serveProxy is an HTTP proxy at port 3128 that wants a password.
func (m *machine) serveProxy() {
	listener := testkit.Must(inside(m.namespace, func() (net.Listener, error) { return net.Listen("tcp", ":3128") }))
	serve := func(near net.Conn) {
		request, err := http.ReadRequest(bufio.NewReader(near))
		if err == nil && request.Header.Get("Proxy-Authorization") == "Basic YWRhOm9wZW4=" {
			if far, err := inside(m.namespace, func() (net.Conn, error) { return net.Dial("tcp", request.Host) }); err == nil {
				fmt.Fprint(near, "HTTP/1.1 200 OK\r\n\r\n")
				splice(near, far)
				return
			}
		}
		near.Close()
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go serve(near)
		}
	}()
}

func (s *swarm) awaitConcern(words string) {
	s.Helper()
	testkit.Eventually(s, "a status with "+words, func() bool { return strings.Contains(s.say("status", "--dir=run"), words) })
}

// examine runs the doctor for a peer's folder.
func (s *swarm) examine(m *machine, dir string) (said string, passed bool) {
	cmd, printed := s.command("doctor", "--dir="+dir, s.invite), &strings.Builder{}
	cmd.Stdout = printed
	testkit.Check(s, m.start(cmd))
	passed = cmd.Wait() == nil
	return printed.String(), passed
}

func TestPeersThatReachOnlyTheCoordinatorsPortTrainThroughItsRelay(t *testing.T) {
	if !isolated(t) {
		return
	}
	m := newMachines(t, 4)
	m[1].shutIn(7300)
	m[2].shutIn(7300)
	s := newSwarmOn(m[0], m[0].at(7300))
	ada, ben := s.startPeer(m[1].start, "ada", 1), s.startPeer(m[2].start, "ben", 3)
	s.await(ada, "placed", isPlaced)
	s.await(ben, "placed", isPlaced)
	s.admit(ada, ben)
	s.wantCommit(ada, ben)
	s.awaitConcern("relay is the bottleneck")

	// A server with no trainer takes the owners' work over, though they cannot dial it.
	server := s.startPeer(m[3].start, "server", 0, "--no-trainer")
	s.await(server, "placed", isPlaced)
	testkit.Eventually(t, "the server owns", func() bool {
		return s.wantCommit(ada, ben).Slices[0].Owner == server.id
	})
	s.awaitConcern("coordinators relay between")
}

func TestNoStepWaitsForAPeerWithNoTrainerAndItOwns(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--deadline=1h")
	server, ada := s.join("server", 0, "--no-trainer"), s.join("ada", 1, "--declared-mbit=0")
	if receipt := s.wantCommit(ada); receipt.Slices[0].Owner != server.id {
		t.Errorf("the slices are %v", receipt.Slices)
	}
	if status := testkit.Must(ada.Status(s.ctx)); status.StagePeers != 1 {
		t.Errorf("a trainer that waits for company is told of %d peers", status.StagePeers)
	}
	s.awaitConcern("is healthy")
}

func TestAProxyIsEnough(t *testing.T) {
	if !isolated(t) {
		return
	}
	m := newMachines(t, 4)
	m[2].shutIn(3128)
	m[3].serveProxy()
	s := newSwarmOn(m[0], m[0].at(7300), "--relay-mbit=0")
	s.wantToOwn(s.startPeer(m[1].start, "owner", 1), func(cmd *exec.Cmd) error {
		cmd.Env = append(os.Environ(), "HTTPS_PROXY=http://ada:open@"+m[3].at(3128), "NO_PROXY=", "no_proxy=")
		return m[2].start(cmd)
	})
}

func TestAPeerThatCannotCountIsToldWhyAndHoldsNobodyUp(t *testing.T) {
	if !isolated(t) {
		return
	}
	m := newMachines(t, 4)
	m[3].shutIn(7300)
	s := newSwarmOn(m[0], m[0].at(7300), "--relay-mbit=0")
	ada, ben, office := s.startPeer(m[1].start, "ada", 1), s.startPeer(m[2].start, "ben", 3), s.startPeer(m[3].start, "office", 9)
	for _, v := range []*volunteer{ada, ben, office} {
		s.await(v, "placed", isPlaced)
	}
	step := func() *trainer.Receipt {
		defer s.handIn(office)() //nolint:errcheck // it is left out
		return s.wantCommit(ada, ben)
	}
	testkit.Eventually(t, "it is found out", func() bool { return step().Dropped[0].Reason == "cut_off" })
	if said, passed := s.examine(m[3], "office"); passed || !strings.Contains(said, "can dial no other peer") {
		t.Errorf("the doctor says: %s", said)
	}
	quickestS := math.Inf(1)
	for range 5 {
		time.Sleep(commit.SilentAfter / 4) // as a trainer computes
		receipt := step()
		s.wantDropped(receipt, office.id, "cut_off", "firewall")
		quickestS = min(quickestS, receipt.ElapsedS)
	}
	if quickestS > commit.SilentAfter.Seconds()/2 {
		t.Errorf("every round waited for its appeal: the quickest took %.1f s", quickestS)
	}
}
