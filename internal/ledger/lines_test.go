package ledger

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// behindFilter passes on what others send to a node's ledger, and its answers, until a connection is stuck. From then
// on that connection carries nothing, and is never closed. stuck is told its number, and how much the caller has sent.
func behindFilter(accepted *atomic.Int64, stuck func(number int64, sentBytes int) bool) func(*node) {
	return func(n *node) {
		n.config.listenAt = shiftPort(testkit.CoordinatorAddress(n.t), 1)
		listener := testkit.Must(net.Listen("tcp", shiftPort(n.config.Address, 1)))
		n.t.Cleanup(func() { listener.Close() })
		pass := func(from, to net.Conn, stuck func(int) bool) {
			defer to.Close()
			for buffer, total := make([]byte, 64<<10), 0; ; {
				size, err := from.Read(buffer)
				if total += size; stuck(total) {
					<-n.t.Context().Done()
					return
				}
				if _, writeErr := to.Write(buffer[:size]); err != nil || writeErr != nil {
					return
				}
			}
		}
		go func() {
			for outer, err := listener.Accept(); err == nil; outer, err = listener.Accept() {
				inner, err := net.Dial("tcp", n.config.listenAt)
				if err != nil {
					outer.Close()
					continue
				}
				number := accepted.Add(1)
				go pass(outer, inner, func(total int) bool { return stuck(number, total) })
				go pass(inner, outer, func(int) bool { return stuck(number, 0) })
			}
		}()
	}
}

// After a long cut, TCP sends again on an old connection only every two minutes. Here it never does.
func TestCoordinatorsGiveUpConnectionsThatACutHasSilenced(t *testing.T) {
	t.Parallel()
	var accepted, cutAt atomic.Int64
	nodes := newRun(t, 3, behindFilter(&accepted, func(number int64, _ int) bool { return number <= cutAt.Load() }))
	_, _, term := lead(nodes)
	commit(t, term, 0, 3)
	cutAt.Store(accepted.Load())
	eventually(t, "a write", func() bool { return nodes[0].Revoke(within(t, callTimeout), 7) == nil })
	wantSteps(t, 3, nodes...)
}

// While the leader sends its database it reuses none of its pages, so the file grows with every write.
func TestALeaderGivesUpACopyThatStandsStill(t *testing.T) {
	t.Parallel()
	var accepted, frozen atomic.Int64
	var armed atomic.Bool
	leader, others, term := lead(newRun(t, 3, behindFilter(&accepted, func(number int64, sentBytes int) bool {
		return armed.Load() && sentBytes > 1<<20 && frozen.CompareAndSwap(0, number)
	})))
	commit(t, term, 0, 0)
	behind := others[0]
	leader.server.CutPeer(behind.server.MemberID())
	others[1].server.CutPeer(behind.server.MemberID()) // It may come to lead.
	var writers sync.WaitGroup
	for writer := range uint64(50) {
		writers.Go(func() {
			for i := range uint64(25) {
				if err := leader.Revoke(t.Context(), writer*25+i); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	for step := range uint64(24) { // more than the sockets hold
		testkit.Check(t, storeReceipt(t, term, &pb.Receipt{Step: step, Plan: 1, Digest: make([]byte, 512<<10)}))
	}
	armed.Store(true)
	leader.server.MendPeer(behind.server.MemberID())
	others[1].server.MendPeer(behind.server.MemberID())
	eventually(t, "the copy stand still", func() bool { return frozen.Load() != 0 })
	testkit.Must(behind.Receipt(within(t, longWait), 0, 23))
	// This waits for every reader of the file.
	testkit.Check(t, whileRunning(t.Context(), leader.server, func(context.Context) error { return leader.server.Defragment() }))
}

// Whoever is on the way to a coordinator can answer for it. A dialler that reads all the certificates says why it refuses them.
func TestACoordinatorReadsFewOfAnImpostorsCertificates(t *testing.T) {
	t.Parallel()
	leader, others, _ := lead(newRun(t, 3))
	config := testkit.Must(identity.NewAuthority().NewCoordinator()).AcceptAnyone()
	for own := &config.Certificates[0].Certificate; len(*own) < 100; {
		*own = append(*own, (*own)[0])
	}
	others[0].kill()
	listener := testkit.Must(net.Listen("tcp", shiftPort(others[0].config.Address, 1)))
	var answering sync.WaitGroup
	defer answering.Wait()
	defer listener.Close()
	answering.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			answering.Go(func() {
				defer conn.Close()
				conn.SetDeadline(time.Now().Add(time.Second))
				if err := tls.Server(conn, config).HandshakeContext(t.Context()); strings.Contains(fmt.Sprint(err), "remote error") {
					t.Errorf("it parsed 100 certificates: %v", err)
				}
			})
		}
	})
	time.Sleep(5 * time.Second) // etcd probes, and asks for versions, every 4 s
	leader.kill()
}

// They dial as the member is made, before their reads can be rationed.
func TestEtcdsOwnClientsBeginNoHandshake(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 2)
	for _, n := range nodes {
		n.kill()
	}
	stranger := testkit.Must(net.Listen("tcp", shiftPort(nodes[1].config.Address, 1)))
	defer stranger.Close()
	server := testkit.Must(etcdserver.NewServer(nodes[0].openReplica().serverConfig()))
	server.Start()
	defer server.HardStop()
	conn := testkit.Must(stranger.Accept())
	defer conn.Close()
	if count, _ := conn.Read(make([]byte, 1)); count > 0 {
		t.Error("it has begun one")
	}
}
