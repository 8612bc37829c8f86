package outside_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/commonweal/swarmweave/internal/coordinator/supervisor"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

var siegeLasts = flag.Duration("siege", 5*time.Second, "how long TestALongSiege keeps its attacks up")

// An assault is attacks that go on side by side until its context ends.
type assault struct {
	*siege
	ctx          context.Context
	running      sync.WaitGroup
	coordinators []string
}

// keepUp has so many attackers each repeat an attempt, however it ends.
func (a *assault) keepUp(attackers int, pause time.Duration, attempt func()) {
	for range attackers {
		a.running.Go(func() {
			for ; a.ctx.Err() == nil; time.Sleep(pause) {
				attempt()
			}
		})
	}
}

// atEach gives a key a connection to each coordinator.
func (a *assault) atEach(key *identity.Credentials) (conns []*grpc.ClientConn) {
	for _, address := range a.coordinators {
		conn := testkit.Must(control.Dial(address, key.DialCoordinator()))
		a.Cleanup(func() { conn.Close() })
		conns = append(conns, conn)
	}
	return conns
}

// report sends reports on one line, until that ends.
func (a *assault) report(conn *grpc.ClientConn, pause time.Duration, next func(number uint64) *pb.Report) {
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	stream, err := pb.NewCoordinatorClient(conn).Attend(ctx)
	if err != nil {
		return
	}
	a.running.Go(func() {
		for err := error(nil); err == nil; {
			_, err = stream.Recv()
		}
	})
	for number := uint64(1); stream.Send(next(number)) == nil; number++ {
		time.Sleep(pause)
	}
}

// showCertificates is a stranger at every port, with one that is too large and one that only just fits.
func (a *assault) showCertificates() {
	addresses := []string{a.ada.address}
	for _, address := range a.coordinators {
		first := netip.MustParseAddrPort(address)
		addresses = append(addresses, address, netip.AddrPortFrom(first.Addr(), first.Port()+1).String())
	}
	for _, names := range []int{130_000, 2800} {
		bomb, key := certificateWith(names)
		config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}}
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &tls.Certificate{Certificate: [][]byte{bomb}, PrivateKey: key}, nil
		}
		for _, address := range addresses {
			a.keepUp(8, time.Second, func() {
				if conn, err := net.Dial("tcp", address); err == nil {
					conn.SetDeadline(time.Now().Add(2 * time.Second))
					_, _ = io.Copy(io.Discard, tls.Client(halting{conn}, config)) // until either end gives up
					conn.Close()
				}
			})
		}
	}
}

// sendEmptyParts sends messages that would decode into far more than their bytes.
func (a *assault) sendEmptyParts(key *identity.Credentials) {
	flows := withRaw(&pb.Progress{}, bytes.Repeat(rawField(1, 0), 32_000))
	recipe := &pb.Recipe{Stages: []*pb.Recipe_Stage{withRaw(&pb.Recipe_Stage{}, bytes.Repeat(rawField(2, 0), 130_000))}}
	for _, conn := range a.atEach(key) {
		a.keepUp(12, 200*time.Millisecond, func() {
			a.report(conn, 0, func(uint64) *pb.Report {
				return &pb.Report{Life: rand.Uint64(), Number: 1, Leaving: true, Progress: flows, Duties: []*pb.Report{{Progress: flows}, {Progress: flows}}}
			})
		})
		a.keepUp(12, 200*time.Millisecond, func() { _, _ = pb.NewCoordinatorClient(conn).CheckRecipe(a.ctx, recipe) })
	}
}

// greetWithPaths has a new life, and new paths, in every report.
func (a *assault) greetWithPaths(key *identity.Credentials) {
	for _, conn := range a.atEach(key) {
		a.keepUp(1, time.Second, func() {
			a.report(conn, 2*time.Millisecond, func(uint64) *pb.Report {
				estimate := &pb.Estimate{}
				for range 256 {
					estimate.Paths = append(estimate.Paths, &pb.Estimate_Path{To: rand.Uint64(), Limit: 1e6})
				}
				return &pb.Report{Life: rand.Uint64(), Number: 1, Leaving: true, Hello: &pb.Hello{Estimate: estimate}}
			})
		})
	}
}

// comeAndGo would have a plan made each time.
func (a *assault) comeAndGo(key *identity.Credentials) {
	conn, began := a.atEach(key)[0], time.Now()
	seal := a.sealAddress(key.ID, "127.0.0.1:9")
	a.keepUp(1, time.Second, func() {
		a.report(conn, 20*time.Millisecond, func(number uint64) *pb.Report {
			turn := uint64(time.Since(began) / (300 * time.Millisecond))
			return &pb.Report{Life: turn + 1, Number: number, Leaving: turn%2 == 1, Address: "127.0.0.1:9", AddressSeal: seal, Hello: &pb.Hello{Declared: new(float32(1e9))}}
		})
	})
}

// padAndOffer is a seat that claims a padded state of a petabyte, and keeps offering other first weights.
func (a *assault) padAndOffer(key *identity.Credentials) {
	padded := func() *pb.Snapshot {
		return withRaw(&pb.Snapshot{Digest: madeUp(byte(rand.Uint32())).Digest, SizeBytes: 1e15}, rawField(1000, 100_000))
	}
	a.play(key, func(report *pb.Report, _ *pb.Schedule) {
		report.Standing = &pb.Standing{Saved: []*pb.Snapshot{padded()}}
	})
	for _, conn := range a.atEach(key) {
		client, first := pb.NewCoordinatorClient(conn), &pb.Snapshot{}
		a.keepUp(1, 20*time.Millisecond, func() {
			reply, _ := client.AgreeOnFirstWeights(a.ctx, &pb.FirstWeightsRequest{Lost: first, Offer: padded()})
			first = reply.GetFirst().GetSnapshot()
		})
	}
}

// callOnNewConnections spends its allowance, asks for another name, and reads none of its last answers.
func (a *assault) callOnNewConnections(key *identity.Credentials) {
	ticket := testkit.Must(identity.ParseInvite(a.invite)).Ticket
	for _, address := range a.coordinators {
		a.keepUp(2, 100*time.Millisecond, func() {
			ctx, cancel := context.WithTimeout(a.ctx, 3*time.Second)
			defer cancel()
			conn := testkit.Must(control.Dial(address, key.DialCoordinator()))
			defer conn.Close()
			client := pb.NewCoordinatorClient(conn)
			_, _ = client.Enrol(ctx, &pb.EnrolRequest{Ticket: ticket, Name: "ada"})
			for range 30 {
				_, _ = client.Deal(ctx, &pb.DealRequest{Count: 1})
				_, _ = client.ReadWeights(ctx, &pb.WeightsRequest{})
				if stream, err := conn.NewStream(ctx, &grpc.StreamDesc{}, pb.Coordinator_Outcome_FullMethodName); err == nil {
					_ = stream.SendMsg(&pb.OutcomeRequest{Last: true}) // it may have been hung up on
				}
			}
		})
	}
}

// floodAPeer sends frames to be relayed, frames of steps to come, and activations of any size.
func (a *assault) floodAPeer(key *identity.Credentials) {
	var frames []byte
	for i, kind := range []wire.Kind{wire.Kept, wire.Want, wire.Part, wire.Activation} {
		frames = append(frames, onLane(wire.Frame{
			Kind: kind, Plan: 1 << 20, Step: 1 << 20, Group: 1 << 30, Name: 1, Payload: make([]byte, 500_000),
			Routing: wire.Routing{From: key.ID, To: number(a.ben.id) + uint64(i)},
		})...)
	}
	a.keepUp(2, time.Second, func() {
		conn, err := net.Dial("tcp", a.ada.address)
		if err != nil {
			return
		}
		defer conn.Close()
		defer context.AfterFunc(a.ctx, func() { conn.Close() })()
		for lane := tls.Client(conn, key.DialPeer(number(a.ada.id))); deliver(lane, bytes.Clone(frames)); {
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// Every attack on a run's ports goes on at once, against three coordinators. In full: go test -run LongSiege -siege 1m.
func TestALongSiege(t *testing.T) {
	const coordinatorMB, peerMB = 1000, 200 // as docs/operating.md asks, and as the peer is told
	s := &siege{swarm: newSwarm(t, testkit.CoordinatorAddress(t), "--coordinators=3")}
	s.pin = testkit.Must(identity.ParseInvite(s.invite)).Pin
	a, coordinators := &assault{siege: s, coordinators: []string{s.address}}, []*process{s.coordinator}
	for _, dir := range []string{"second", "third"} {
		address, token := testkit.CoordinatorAddress(t), s.say("invite", "--dir=run", "--coordinator")
		a.coordinators = append(a.coordinators, address)
		coordinators = append(coordinators, s.start((*exec.Cmd).Start, "coordinator", "--dir="+dir, "--address="+address, "--join="+token))
	}
	var workers []int
	for _, c := range coordinators {
		c.awaitLine(t, "msg=serving")
		workers = append(workers, testkit.Must(supervisor.WorkerOf(c.Process.Pid)))
	}
	s.ada, s.ben = s.join("ada", 1, "--down-limit-mbit=0", fmt.Sprint("--memory-mb=", peerMB)), s.join("ben", 2)
	honest := []*volunteer{s.ada, s.ben, s.join("cyd", 3)}
	testkit.Must(s.call(s.enrol("founder").DialCoordinator()).CheckRecipe(s.ctx, statefulRecipe))
	s.admit(honest...)

	var stop func()
	a.ctx, stop = context.WithCancel(s.ctx)
	defer a.running.Wait()
	defer stop()
	revoked, padder := s.enrol("revoked"), s.enrol("padder")
	s.say("revoke", "--dir=run", "revoked")
	bomber, greeter, flapper, caller := s.enrol("bomber"), s.enrol("greeter"), s.enrol("flapper"), s.enrol("caller")
	a.showCertificates()
	a.sendEmptyParts(bomber)
	a.sendEmptyParts(revoked)
	a.greetWithPaths(greeter)
	a.comeAndGo(flapper)
	a.padAndOffer(padder)
	a.callOnNewConnections(caller)
	a.floodAPeer(padder)

	first := s.step
	for began := time.Now(); time.Since(began) < *siegeLasts; {
		s.ada.value = float32(s.step % 8)
		s.wantCommit(honest...)
	}
	t.Log(s.step-first, "steps have committed, with", peakMB(s.ada.Process.Pid), "MB at the peer")
	if peakMB(s.ada.Process.Pid) > peerMB {
		t.Error("the peer has taken more memory than it was given")
	}
	for i, c := range coordinators {
		if testkit.Must(supervisor.WorkerOf(c.Process.Pid)) != workers[i] {
			t.Fatalf("coordinator %d has been restarted", i)
		}
		t.Log("coordinator", i, "took", peakMB(workers[i]), "MB, in", strings.Count(c.logged(), "msg=conducting"), "terms")
		if peakMB(workers[i]) > coordinatorMB {
			t.Error("that is more than the documents ask for")
		}
	}
}
