package outside_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"io"
	"math"
	"math/big"
	"net"
	"net/netip"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/coordinator/supervisor"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// newQuietSiege has a coordinator that conducts, and no peers yet.
func newQuietSiege(t *testing.T, flags ...string) *siege {
	s := &siege{swarm: newSwarm(t, testkit.CoordinatorAddress(t), flags...)}
	s.pin = testkit.Must(identity.ParseInvite(s.invite)).Pin
	s.coordinator.awaitLine(t, "msg=serving")
	return s
}

func (s *siege) worker() int { return testkit.Must(supervisor.WorkerOf(s.coordinator.Process.Pid)) }

func peakMB(pid int) int {
	status := testkit.Must(os.ReadFile(fmt.Sprint("/proc/", pid, "/status")))
	return testkit.Must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status)[1]))) / 1000
}

// wantLittleMemory fails if an attack raises a process's peak by much.
func (s *siege) wantLittleMemory(what string, pid int, attack func()) {
	s.Helper()
	const mostMB = 150
	before := peakMB(pid)
	if attack(); peakMB(pid) > before+mostMB {
		s.Errorf("%s took it from %d MB to %d MB", what, before, peakMB(pid))
	}
}

func atOnce(count int, do func()) {
	var all sync.WaitGroup
	for range count {
		all.Go(do)
	}
	all.Wait()
}

// A halting connection keeps back the end of a handshake, in which it would have to prove that it has the key.
type halting struct{ net.Conn }

func (c halting) Write(b []byte) (int, error) {
	const proofBytes = 100
	if len(b) > 10_000 {
		_, err := c.Conn.Write(b[:len(b)-proofBytes])
		return len(b), err
	}
	return c.Conn.Write(b)
}

// certificateWith returns one that has so many empty names.
func certificateWith(names int) ([]byte, ed25519.PrivateKey) {
	_, key, _ := ed25519.GenerateKey(nil)
	uris := testkit.Must(asn1.Marshal(asn1.RawValue{Tag: asn1.TagSequence, IsCompound: true, Bytes: bytes.Repeat([]byte{0x86, 0}, names)}))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), ExtraExtensions: []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: uris}}}
	return testkit.Must(x509.CreateCertificate(nil, template, template, key.Public(), key)), key
}

// Behind a certificate that its victim accepts, a stranger shows one of 260 kB that parses into 24 MB.
func TestCertificatesTakeLittleMemoryAtAnyPort(t *testing.T) {
	s := newQuietSiege(t)
	ada, mallory := s.join("ada", 1), s.enrol("mallory")
	bomb, key := certificateWith(130_000)
	behind := func(first []byte) *tls.Config {
		return &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{{Certificate: [][]byte{first, bomb}, PrivateKey: key}}}
	}
	const connections = 16
	hold := func(conn net.Conn) {
		conn.SetDeadline(time.Now().Add(2 * time.Second))
		_, _ = io.Copy(io.Discard, conn) // until either end gives up
		conn.Close()
	}
	first := netip.MustParseAddrPort(s.address)
	for address, pid := range map[string]int{s.address: s.worker(), netip.AddrPortFrom(first.Addr(), first.Port()+1).String(): s.worker(), ada.address: ada.Process.Pid} {
		look := tls.Client(s.dial(address), &tls.Config{InsecureSkipVerify: true})
		testkit.Check(t, look.Handshake())
		config := behind(look.ConnectionState().PeerCertificates[0].Raw)
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &config.Certificates[0], nil }
		s.wantLittleMemory("a stranger at "+address, pid, func() {
			atOnce(connections, func() { hold(tls.Client(halting{s.dial(address)}, config)) })
		})
	}

	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go hold(tls.Server(halting{conn}, behind(mallory.AcceptRun().Certificates[0].Certificate[0])))
		}
	}()
	client, request := s.call(mallory.DialCoordinator()), &pb.DialBackRequest{Port: uint32(listener.Addr().(*net.TCPAddr).Port)}
	s.wantLittleMemory("the answer to its own dial", s.worker(), func() {
		atOnce(connections, func() { _, _ = client.DialBack(s.ctx, request) })
	})
}

// withRaw returns a message that sends these bytes as they are.
func withRaw[M proto.Message](message M, raw []byte) M {
	message.ProtoReflect().SetUnknown(raw)
	return message
}

func rawField(number protowire.Number, sizeBytes int) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), make([]byte, sizeBytes))
}

// Each message is a megabyte of empty messages, for each of which decoding would make a whole struct.
func TestEmptyPartsTakeLittleOfACoordinatorsMemory(t *testing.T) {
	s := newQuietSiege(t)
	s.coordinator.awaitLine(t, "msg=conducting")
	const parts, duties, stages = 340_000, 17, 1
	client := s.call(s.enrol("mallory").DialCoordinator())
	s.wantLittleMemory("reports", s.worker(), func() {
		stream := testkit.Must(client.Attend(s.ctx))
		for life := range uint64(4) {
			testkit.Check(t, stream.Send(withRaw(&pb.Report{Life: life + 1, Number: 1}, bytes.Repeat(rawField(duties, 0), parts))))
		}
		testkit.Check(t, stream.CloseSend())
		for err := error(nil); err == nil; {
			_, err = stream.Recv()
		}
	})
	recipe := withRaw(&pb.Recipe{}, bytes.Repeat(rawField(stages, 0), parts))
	s.wantLittleMemory("recipes", s.worker(), func() { atOnce(6, func() { _, _ = client.CheckRecipe(s.ctx, recipe) }) })
	s.say("revoke", "--dir=run", "mallory")
	s.wantLittleMemory("a revoked key's recipes", s.worker(), func() {
		ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
		defer cancel()
		atOnce(12, func() { _, _ = client.CheckRecipe(ctx, recipe) })
	})
}

func TestFramesForOthersTakeLittleOfAPeersMemory(t *testing.T) {
	s := newQuietSiege(t)
	s.ada, s.ben, s.mallory = s.join("ada", 1, "--down-limit-mbit=0", "--memory-mb=200"), s.join("ben", 2), s.join("mallory", 6)
	s.key = testkit.Must(identity.Load(s.dir + "/mallory"))
	s.admit(s.ada, s.ben, s.mallory)
	payload := make([]byte, 2_000_000)
	for _, c := range []struct {
		kind wire.Kind
		to   func(i uint64) uint64
	}{
		{wire.Kept, func(i uint64) uint64 { return 1 + i%4 }},
		{wire.Want, func(i uint64) uint64 { return 1 + i }},
		{wire.Kept, func(uint64) uint64 { return number(s.ben.id) }},
	} {
		s.wantLittleMemory(fmt.Sprint("frames of kind ", c.kind, " for ", c.to(0)), s.ada.Process.Pid, func() {
			lane := s.lane(s.ada, s.key)
			defer lane.Close()
			for i := range uint64(150) {
				f := wire.Frame{Kind: c.kind, Step: 1, Name: 1, Payload: payload, Routing: wire.Routing{From: s.key.ID, To: c.to(i)}}
				_, _ = lane.Write(onLane(f)) // to hang up is fine
			}
			deliver(lane, nil)
		})
	}
}

// A puppet is a key that reports what the test has it say, and has no peer behind it.
type puppet struct {
	pb.CoordinatorClient
	orders chan *pb.Order
}

// play keeps reporting until the test ends. Amend is given the schedule that the puppet follows, if any.
func (s *siege) play(key *identity.Credentials, amend func(*pb.Report, *pb.Schedule)) *puppet {
	p := &puppet{CoordinatorClient: s.call(key.DialCoordinator()), orders: make(chan *pb.Order, 1)}
	ctx, stop := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	var schedule atomic.Pointer[pb.Schedule]
	s.Cleanup(func() { stop(); running.Wait() })
	lines := control.NewLines(ctx, &running, nil, key, []string{s.address}, func(order *pb.Order) {
		schedule.Store(cmp.Or(order.Schedule, schedule.Load()))
		select {
		case p.orders <- order:
		default:
		}
	})
	running.Go(func() {
		var served *control.Asker
		for number := uint64(1); ctx.Err() == nil; number++ {
			if asker := lines.News().CopyWanted; asker != served {
				served = asker
				p.confirmCopy(ctx)
			}
			m := schedule.Load()
			report := &pb.Report{Life: 1, Number: number, Hello: &pb.Hello{}, Epoch: m.GetEpoch(), Serial: m.GetSerial(), Plan: m.GetPlan(), Stage: m.GetStage(), Step: m.GetStep()}
			amend(report, m)
			lines.Send(report)
			time.Sleep(100 * time.Millisecond)
		}
	})
	return p
}

// confirmCopy says that it has the ledger's records, as a command waits for that. It is asked again if this fails.
func (p *puppet) confirmCopy(ctx context.Context) {
	if reply, err := p.Copy(ctx, &pb.CopyRequest{}); err == nil {
		_, _ = p.Copy(ctx, &pb.CopyRequest{Seal: reply.GetInventory().GetSeal()})
	}
}

func (p *puppet) await(t *testing.T, what string, holds func(*pb.Order) bool) (order *pb.Order) {
	t.Helper()
	testkit.Eventually(t, what, func() bool {
		select {
		case order = <-p.orders:
			return holds(order)
		default:
			return false
		}
	})
	return order
}

// Others would repeat a snapshot in their own reports, and a sketch or an offer would be stored.
func TestPaddingReachesNobodyElse(t *testing.T) {
	s := newQuietSiege(t, "--deadline=1s")
	const paddingBytes, mostBytes = 50_000, 2000
	padding := rawField(1000, paddingBytes)
	snapshot := withRaw(&pb.Snapshot{Digest: make([]byte, 32), SizeBytes: 1}, padding)
	sketch := withRaw(&pb.Sketch{Parts: []*pb.Sketch_Part{{Name: "weights", Tolerance: 0.01, Values: []float32{1}}}}, padding)
	var handsIn atomic.Bool
	mallory := s.play(s.enrol("mallory"), func(report *pb.Report, schedule *pb.Schedule) {
		if report.Standing = (&pb.Standing{Saved: []*pb.Snapshot{snapshot}, Trainer: &pb.Position{}}); handsIn.Load() && schedule.GetStep() == 1 {
			report.HasTrainer, report.HandIn = true, &pb.HandIn{Id: 7, Weight: 1, Norm: 1, Sketch: sketch}
		}
	})
	mallory.await(t, "advice", func(order *pb.Order) bool { return order.Advice != nil })
	testkit.Must(mallory.CheckRecipe(s.ctx, &pb.Recipe{Stages: []*pb.Recipe_Stage{withRaw(&pb.Recipe_Stage{
		Tensors: []*pb.Tensor{{Name: "w", Shape: []uint64{4}}}, Settings: map[string]string{"lr": "1"},
	}, padding)}}))
	first := testkit.Must(mallory.AgreeOnFirstWeights(s.ctx, &pb.FirstWeightsRequest{Offer: snapshot})).First
	advice := mallory.await(t, "a source", func(order *pb.Order) bool { return len(order.Advice.GetCheckpoints()) > 0 }).Advice
	handsIn.Store(true)
	var receipt *pb.Receipt
	testkit.Eventually(t, "a receipt", func() bool {
		receipt, _ = mallory.Outcome(s.ctx, &pb.OutcomeRequest{Step: 1})
		return receipt != nil
	})
	for _, passedOn := range []proto.Message{advice, first, receipt} {
		if size := proto.Size(passedOn); size == 0 || size > mostBytes {
			t.Errorf("a %T has %d bytes", passedOn, size)
		}
	}
}

func TestANormOrWeightThatIsNoNumberReachesNoSchedule(t *testing.T) {
	t.Parallel()
	for name, handIn := range map[string]*pb.HandIn{
		"a NaN norm": {Id: 7, Weight: 1, Norm: float32(math.NaN())}, "a negative norm": {Id: 7, Weight: 1, Norm: -1}, "a NaN weight": {Id: 7, Weight: math.NaN()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newQuietSiege(t)
			var dropped atomic.Pointer[pb.Seat]
			s.seat("ada") // it keeps the step open
			s.play(s.enrol("mallory"), func(report *pb.Report, schedule *pb.Schedule) {
				for _, seat := range schedule.GetSeats() {
					if report.HasTrainer, report.HandIn = true, handIn; seat.Name == "mallory" && seat.Drop.GetReason() == pb.Drop_REASON_BAD_INPUT {
						dropped.Store(seat)
					}
				}
			})
			testkit.Eventually(t, "it dropped", func() bool { return dropped.Load() != nil })
			if seat := dropped.Load(); !(seat.Weight >= 0 && seat.Norm >= 0) {
				t.Errorf("its seat is %v", seat)
			}
		})
	}
}

// No trainer has begun the step's microbatches, so her hand-in starts no clock.
func TestAHandInBeforeAnyMicrobatchEndsNoTerm(t *testing.T) {
	t.Parallel()
	s := newQuietSiege(t, "--stages=2", "--microbatches=8", "--activation-bytes=1000", "--deadline=1s")
	s.play(s.enrol("ada"), func(*pb.Report, *pb.Schedule) {})
	mallory := s.play(s.enrol("mallory"), func(report *pb.Report, _ *pb.Schedule) {
		report.HasTrainer, report.HandIn = true, &pb.HandIn{Id: 7, Weight: 1, Norm: 1}
	})
	mallory.await(t, "a seat", func(order *pb.Order) bool { return order.Pace != nil })
	if time.Sleep(16 * time.Second); strings.Contains(s.coordinator.logged(), "far beyond its hard end") { // twice that is 13 s
		t.Error("the conductor was replaced")
	}
}
