package outside_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/coordinator/supervisor"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/trainer"
)

func (s *siege) wantCode(err error, want codes.Code) {
	s.Helper()
	if status.Code(err) != want {
		s.Errorf("got %v, want %v", err, want)
	}
}

func TestAStranger(t *testing.T) {
	s := newSiege(t)
	stranger := testkit.Must(identity.NewStranger(s.pin))
	ofAnotherRun := testkit.Must(identity.NewAuthority().NewPeer("ada")).AcceptRun().Certificates
	for _, certificates := range [][]tls.Certificate{stranger.AcceptRun().Certificates, ofAnotherRun} {
		toPeer, toCoordinator := stranger.DialPeer(number(s.ada.id)), stranger.DialCoordinator()
		toPeer.Certificates, toCoordinator.Certificates = certificates, certificates
		if deliver(tls.Client(s.dial(s.ada.address), toPeer), s.forge(wire.Part, s.step+1, 7, 1, 9)) {
			t.Error("a peer heard a stranger out")
		}
		client := s.call(toCoordinator)
		s.wantCode(s.attend(client, &pb.Report{Life: 1, Number: 1, Hello: &pb.Hello{}}), codes.PermissionDenied)
		_, err := client.Outcome(s.ctx, &pb.OutcomeRequest{Step: 1})
		s.wantCode(err, codes.PermissionDenied)
		_, err = client.Enrol(s.ctx, &pb.EnrolRequest{Ticket: identity.NewAuthority().SignTicket(time.Time{}, 0), Name: "eve"})
		s.wantCode(err, codes.PermissionDenied)
	}
	s.wantAllToCommit()
}

func TestAnExpiredOrSpentInvite(t *testing.T) {
	s := newSiege(t)
	expired := s.say("invite", "--dir=run", "--expires=1ns")
	s.wantRefusal("the invite expired", "peer", "--dir=late", "--port=0", expired)
	s.invite = s.say("invite", "--dir=run", "--uses=1")
	s.enrol("first")
	s.wantRefusal("uses are spent", "peer", "--dir=second", "--port=0", s.invite)
	s.wantAllToCommit()
}

func TestARevokedPeer(t *testing.T) {
	s := newSiege(t)
	_, err := s.call(s.key.DialCoordinator()).Revoke(s.ctx, &pb.RevokeRequest{Peer: "ada"})
	s.wantCode(err, codes.PermissionDenied)
	s.wantRefusal("0 are called", "revoke", "--dir=run", "nobody")
	s.wantRefusal("no invite was withdrawn", "revoke", "--dir=run", "--and-its-invite", "00000000000000ff")
	cyd := s.join("cyd", 3) // with three others to keep the result, a member that merely died would still count
	s.admit(s.ada, s.ben, s.mallory, cyd)

	// She is revoked in mid-round, with her vector delivered and a lane open.
	s.handIn(s.mallory)
	time.Sleep(time.Second)
	open := s.lane(s.ben, s.key)
	if !deliver(open, nil) {
		t.Fatal("she was out too early")
	}
	began := time.Now()
	s.say("revoke", "--dir=run", "mallory", "--and-its-invite")
	testkit.Eventually(t, "her lane closed", func() bool { return !deliver(open, nil) })
	<-s.mallory.exited
	t.Log("she was out after", time.Since(began))
	if s.mallory.ProcessState.Success() || !strings.Contains(s.mallory.logged(), "it was revoked") {
		t.Error("her peer did not say why it stopped")
	}
	s.wantDropped(s.wantCommit(s.ada, s.ben, cyd), s.mallory.id, "revoked", "organiser")

	if deliver(s.lane(s.ben, s.key), nil) {
		t.Error("a peer let her back in")
	}
	s.wantRefusal("it was revoked", "peer", "--dir=mallory", "--port=0", s.invite)
	s.wantRefusal("the invite was withdrawn", "peer", "--dir=disguise", "--port=0", s.invite)
	s.wantCommit(s.ada, s.ben, cyd)
}

func TestAForgedSender(t *testing.T) {
	s := newSiege(t)
	// Anyone can copy ben's certificate, but not use it.
	toBen := s.lane(s.ben, s.key)
	testkit.Check(t, toBen.Handshake())
	toBen.Close()
	asBen := s.key.DialPeer(number(s.ada.id))
	asBen.Certificates[0].Certificate = [][]byte{toBen.ConnectionState().PeerCertificates[0].Raw}
	if deliver(tls.Client(s.dial(s.ada.address), asBen), nil) {
		t.Error("a copied certificate got through")
	}

	// A key of the same name, posing as a coordinator that relays for ben, says that he has left.
	ctx := metadata.AppendToOutgoingContext(s.ctx, "swarmweave-peer", s.ben.id, "swarmweave-name-bin", "ben")
	stream := testkit.Must(s.call(s.enrol("ben").DialCoordinator()).Attend(ctx))
	go func() {
		for life := uint64(1); stream.Send(&pb.Report{Life: life, Number: 1, Leaving: true}) == nil; life++ {
			time.Sleep(10 * time.Millisecond)
		}
	}()

	// She gives out means and results in the owners' place, with the very tags that theirs will have.
	group, stage := s.tag(s.step + 1)
	s.inject(slices.Concat(s.forge(wire.Mean, s.step+1, group, 3, 9), s.forge(wire.Result, s.step+1, stage, 0, 9)))
	s.wantAllToCommit()

	// She passes her own parts off as ben's.
	s.inject(s.forge(wire.Part, s.step+1, s.handInOf(s.ben), 1, 9))
	s.wantAllToCommit()
}

func TestReplayedFrames(t *testing.T) {
	s := newSiege(t)
	parts := s.forge(wire.Part, s.step+1, s.handInOf(s.mallory), 1, s.mallory.value)

	// An eavesdropper replays a session: on its own connection, and on a new one.
	lane := s.lane(s.ada, s.key)
	wiretap := lane.NetConn().(*tap)
	testkit.Check(t, lane.Handshake())
	handshake := wiretap.written.Len()
	if !deliver(lane, parts) {
		t.Fatal("the session itself failed")
	}
	session := slices.Clone(wiretap.written.Bytes())
	if _, _ = wiretap.Write(session[handshake:]); deliver(lane, nil) {
		t.Error("the lane outlived a replay")
	}
	s.wantHangUp(s.dial(s.ada.address), session)

	// A member repeats her parts, and what was sent in the last step.
	_, stage := s.tag(s.step)
	s.inject(slices.Concat(s.forge(wire.Part, s.step, s.handInOf(s.mallory), 1, 9), s.forge(wire.Result, s.step, stage, 0, 3), parts, parts, parts))
	s.ada.value = 4
	s.wantAllToCommit()
}

func TestOversizedFrames(t *testing.T) {
	s := newSiege(t)
	if deliver(s.lane(s.ada, s.key), onLane(wire.Frame{Kind: wire.Filler, Payload: make([]byte, 3<<20)})) {
		t.Error("a peer read a frame of 3 MB")
	}
	part := wire.Frame{Kind: wire.Part, Plan: s.last.Plan, Step: s.step + 1, Name: s.handInOf(s.mallory), Weight: 1, Payload: filled(9, values)}
	for part.Chunk = 0; part.Chunk < chunks; part.Chunk++ {
		s.inject(onLane(part))
	}
	s.wantCode(s.attend(s.call(s.key.DialCoordinator()), &pb.Report{Address: strings.Repeat("x", 2<<20)}), codes.ResourceExhausted)
	s.wantAllToCommit()
}

// flood keeps so many connections open from another address of this machine, and returns a count of those cut short.
func (s *siege) flood(address string, count int, begin func(net.Conn) net.Conn) *atomic.Int64 {
	ctx, stop := context.WithCancel(s.ctx)
	var flooders sync.WaitGroup
	s.Cleanup(func() {
		stop()
		flooders.Wait()
	})
	dialer, cut := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}, new(atomic.Int64)
	for range count {
		flooders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				if conn, err := dialer.DialContext(ctx, "tcp", address); err == nil {
					keep := context.AfterFunc(ctx, func() { conn.Close() })
					_, _ = io.Copy(io.Discard, begin(conn)) // until either end hangs up
					keep()
					conn.Close()
					cut.Add(1)
				}
			}
		})
	}
	return cut
}

func descriptors(p *process) int {
	return len(testkit.Must(os.ReadDir(fmt.Sprint("/proc/", testkit.Must(supervisor.WorkerOf(p.Process.Pid)), "/fd"))))
}

func TestAFloodOfConnections(t *testing.T) {
	s := newSiege(t)
	silent := func(conn net.Conn) net.Conn { return conn }
	enrolled := s.enrol("hog")
	hog := func(conn net.Conn) net.Conn { return tls.Client(conn, enrolled.DialPeer(number(s.ben.id))) }
	coordinator := netip.MustParseAddrPort(s.address)
	for _, cut := range []*atomic.Int64{
		s.flood(s.ada.address, 600, silent), s.flood(s.ben.address, 100, hog), s.flood(s.address, 2500, silent),
		s.flood(netip.AddrPortFrom(coordinator.Addr(), coordinator.Port()+1).String(), 600, silent),
	} {
		testkit.Eventually(t, "the flood turned away", func() bool { return cut.Load() > 50 })
	}
	for range 5 {
		lane := s.lane(s.ada, s.enrol("visitor"))
		if !deliver(lane, nil) {
			t.Error("the flood kept a member out")
		}
		lane.Close()
	}
	// A newcomer must get through to the coordinator, and to both owners.
	newcomer := s.join("cyd", 3, "--declared-mbit=0")
	s.admit(s.ada, s.ben, s.mallory, newcomer)
	s.wantCommit(s.ada, s.ben, s.mallory, newcomer)
	const own = 100
	for p, most := range map[*process]int{s.ada.process: 256 + own, s.ben.process: own, s.coordinator: 2048 + 256 + own} {
		testkit.Eventually(t, "few descriptors", func() bool { return descriptors(p) <= most })
		t.Log(p.Args[1:3], "holds", descriptors(p), "descriptors")
	}
}

func TestAGradientOverTheBound(t *testing.T) {
	s := newSiege(t)
	// Her own peer would refuse it, so she gets her chunks in first, under the name of the hand-in that it accepts.
	// The norm is 2,172, of which an owner of half sees only 1,536.
	for _, value := range []float32{12, float32(math.NaN())} {
		s.inject(s.forge(wire.Part, s.step+1, s.handInOf(s.mallory), 1, value))
		hers := s.handIn(s.mallory)
		s.wantDropped(s.wantCommit(s.ada, s.ben), s.mallory.id, "bad_input", "the run allows 2000")
		if _, err := hers(); err == nil {
			t.Error("she was not told")
		}
		s.admit(s.ada, s.ben, s.mallory)
	}

	s.mallory.value = 12
	_, err := s.handIn(s.mallory)()
	if refusal, ok := errors.AsType[*trainer.Error](err); !ok || !strings.Contains(refusal.Message, "clip the gradient") {
		t.Errorf("her own peer said %v", err)
	}
	s.wantCommit(s.ada, s.ben)
	clipped := 2000 / float32(math.Sqrt(values))
	s.ada.value, s.ben.value, s.mallory.value = clipped, clipped, clipped
	s.wantAllToCommit()
}

func TestAWeightOverTheBound(t *testing.T) {
	s := newSiege(t)
	liar := s.enrol("liar")
	var running sync.WaitGroup
	var schedule atomic.Pointer[pb.Schedule]
	ctx, stop := context.WithCancel(s.ctx)
	defer running.Wait()
	defer stop()
	lines := control.NewLines(ctx, &running, nil, liar, []string{s.address}, func(order *pb.Order) {
		if order.Schedule != nil {
			schedule.Store(order.Schedule)
		}
	})
	running.Go(func() {
		for number := uint64(1); ctx.Err() == nil; number++ {
			m := schedule.Load()
			lines.Send(&pb.Report{
				Life: 1, Number: number, Hello: &pb.Hello{}, HasTrainer: true, HandIn: &pb.HandIn{Id: 7, Weight: 4.5},
				Epoch: m.GetEpoch(), Serial: m.GetSerial(), Plan: m.GetPlan(), Step: m.GetStep(),
				Address: strings.Repeat("x", 10<<10),
			})
			time.Sleep(50 * time.Millisecond)
		}
	})
	testkit.Eventually(t, "the liar placed", func() bool {
		s.wantAllToCommit()
		return schedule.Load() != nil
	})
	s.wantAllToCommit()
	s.wantDropped(s.last, identity.FormatID(liar.ID), "bad_input", "from 0 to 4")
	if slices.ContainsFunc(schedule.Load().Seats, func(seat *pb.Seat) bool { return strings.HasPrefix(seat.Address, "x") }) {
		t.Error("its made-up address was passed on")
	}
}
