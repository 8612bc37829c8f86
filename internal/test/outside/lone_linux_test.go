package outside_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

// A resultServer gives its result to whoever asks.
type resultServer struct {
	mesh  *link.Mesh
	value float32
	// That of the last schedule, which has the result's precision.
	layout atomic.Pointer[vector.Layout]
}

// chunk is all the server's value, also where a coded one has its scales.
func (l *resultServer) chunk(index int) []byte {
	return filled(l.value, l.layout.Load().Size(index)/vector.ValueBytes)
}

func (l *resultServer) Receive(from uint64, f wire.Frame) {
	for chunk := uint32(0); f.Kind == wire.Want && chunk < chunks; chunk++ {
		payload := l.chunk(int(chunk))
		l.mesh.Post(from, wire.Frame{Kind: wire.Kept, Step: f.Step, Name: f.Name, Chunk: chunk, Payload: payload, Checksum: vector.Checksum(payload)})
	}
}

func (*resultServer) Lost(uint64) {}
func (*resultServer) Writable()   {}

// claimAlone has a key hand in for a step, and say that it holds a result of some value whenever it is the only member.
func (s *siege) claimAlone(value float32, step uint64) (*identity.Credentials, *atomic.Pointer[pb.Schedule]) {
	ctx, stop := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	s.Cleanup(func() { stop(); running.Wait() })
	key, listener := s.enrol("mallory"), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := &resultServer{value: value}
	server.mesh = link.New(ctx, key, server)
	running.Go(func() { server.mesh.Serve(listener) })
	proved := testkit.Must(s.call(key.DialCoordinator()).DialBack(ctx, &pb.DialBackRequest{Port: uint32(listener.Addr().(*net.TCPAddr).Port)}))
	schedule := new(atomic.Pointer[pb.Schedule])
	lines := control.NewLines(ctx, &running, nil, key, []string{s.address}, func(order *pb.Order) {
		if order.Schedule != nil {
			schedule.Store(order.Schedule)
		}
	})
	running.Go(func() {
		for n := uint64(1); ctx.Err() == nil; n++ {
			m, hers := schedule.Load(), allreduce.Contribution{HandIn: 7, Weight: 4}
			group, stage := allreduce.NewTag(m.GetPlan(), m.GetStep(), m.GetAttempt()), allreduce.NewTag(m.GetPlan(), m.GetStep(), m.GetAttempt())
			group.Member(key.ID, hers)
			stage.Group(group.Sum())
			report := &pb.Report{
				Life: 1, Number: n, Hello: &pb.Hello{}, HasTrainer: true, Address: proved.Address, AddressSeal: proved.Seal,
				Epoch: m.GetEpoch(), Serial: m.GetSerial(), Plan: m.GetPlan(), Step: m.GetStep(),
				HandIn: &pb.HandIn{Id: hers.HandIn, Weight: hers.Weight, Norm: 500}, Progress: &pb.Progress{ResultsMissing: chunks},
			}
			if m != nil && m.Step <= step && !slices.ContainsFunc(m.Seats, func(seat *pb.Seat) bool { return seat.Id != key.ID && seat.Drop == nil }) {
				whole := testkit.Must(allreduce.Read(m, vector.ChunkValues))
				server.layout.Store(&whole.Layout)
				result := bytes.NewReader(filled(value, int(whole.Layout.Bytes())/vector.ValueBytes))
				digest := testkit.Must(vector.Scan(result, whole.Layout, func(int, []byte) error { return nil })).Digest()
				report.Progress = &pb.Progress{Tag: allreduce.CodedTag(stage.Sum(), whole.CodingsTag()), Digest: digest[:], OnDisk: true}
			}
			if m.GetStep() > step {
				report.HandIn, report.Progress = nil, &pb.Progress{ResultsMissing: chunks}
			}
			lines.Send(report)
			time.Sleep(100 * time.Millisecond)
		}
	})
	return key, schedule
}

// No second machine can see her result before it commits, since the stage has none yet.
func TestAStageGetsPastTheResultOfALiarThatWasAloneInIt(t *testing.T) {
	for bound, value := range map[string]float32{"--max-norm=0": float32(math.NaN()), "--max-norm=2000": 1e30, "--target=2s": float32(math.NaN())} {
		t.Run(bound, func(t *testing.T) {
			t.Parallel()
			s := newQuietSiege(t, bound)
			s.claimAlone(value, 1)
			visitor := s.call(s.enrol("visitor").DialCoordinator())
			testkit.Eventually(t, "her step", func() bool {
				receipt, _ := visitor.Outcome(s.ctx, &pb.OutcomeRequest{Step: 1})
				return len(receipt.GetDigest()) > 0
			})
			s.step, s.ada, s.ben = 1, s.join("ada", 1), s.join("ben", 2)
			for _, v := range []*volunteer{s.ada, s.ben} {
				client, notice := v.Client, ""
				client.OnEvent = func(event trainer.Reply) { notice += event.Notice }
				reply, err := client.Result(s.ctx, 1)
				testkit.Check(t, err)
				if got := testkit.Must(os.ReadFile(reply.Result)); !bytes.Equal(got, filled(0, values)) || !reply.Holds(got) || !reply.Zeros || !strings.Contains(notice, "revoke") {
					t.Errorf("%s is given other than zeros, or is told %q", v.name, notice)
				}
			}
			replayer := s.ben.Client
			replayer.State = &trainer.State{}
			if reply := testkit.Must(replayer.CatchUp(s.ctx)); !reply.Zeros || !bytes.Equal(testkit.Must(os.ReadFile(reply.Result)), filled(0, values)) {
				t.Errorf("a trainer that catches up is told %+v", reply)
			}
			s.say("revoke", "--dir=run", "mallory")
			if strings.HasPrefix(bound, "--target") { // the harness knows only exact averages
				return
			}
			s.admit(s.ada, s.ben)
			s.wantCommit(s.ada, s.ben)
		})
	}
}

// Mallory hands in as soon as a step opens, with the largest weight that the run allows, and names a result of NaNs.
// The honest trainers are still computing when the deadline passes. Her first step aborts, and gives her a vote:
// beside one of them she is then half of the voters.
func TestNoTrainerIsGivenTheNaNsOfALiarThatIsTheOnlyMember(t *testing.T) {
	for want, c := range map[string]struct {
		bound  string
		honest int
	}{"was aborted": {"--max-norm=2000", 1}, "has the norm NaN": {"--max-norm=0", 1}, "a step needs half": {"--max-norm=0", 3}} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			s := &siege{swarm: newSwarm(t, testkit.CoordinatorAddress(t), "--max-weight=4", c.bound, "--deadline=3s")}
			var honest []*volunteer
			for i, name := range []string{"ada", "ben", "cyd"}[:c.honest] {
				honest = append(honest, s.join(name, float32(1+i)))
			}
			s.ada, s.pin = honest[0], testkit.Must(identity.ParseInvite(s.invite)).Pin
			s.admit(honest...)

			key, schedule := s.claimAlone(float32(math.NaN()), s.step+2)

			// The parts that she sends to the owners are sound, so that she is not late.
			for step := s.step + 1; step <= s.step+2; step++ {
				testkit.Eventually(t, "her seat", func() bool { return schedule.Load().GetStep() >= step })
				s.last = &trainer.Receipt{Plan: schedule.Load().Plan}
				for _, owner := range honest {
					deliver(s.lane(owner, key), s.forge(wire.Part, step, 7, 4, 1))
				}
			}
			s.step++

			// This is what a trainer that was dropped is told to do.
			client, told := s.ada.Client, ""
			client.OnEvent = func(event trainer.Reply) { told += event.Notice }
			reply, err := client.Result(s.ctx, s.step+1)
			if told += fmt.Sprint(err); !strings.Contains(told, want) || (err == nil && !reply.Zeros) || (err == nil && !bytes.Equal(testkit.Must(os.ReadFile(reply.Result)), filled(0, values))) {
				t.Errorf("an honest trainer is told %s", told)
			}
		})
	}
}

func TestAPartOfNaNsIsLeftOutWithoutAnyBound(t *testing.T) {
	t.Parallel()
	s := besiege(newSwarm(t, testkit.CoordinatorAddress(t)))
	s.inject(s.forge(wire.Part, s.step+1, s.handInOf(s.mallory), 1, float32(math.NaN())))
	hers := s.handIn(s.mallory)
	s.wantDropped(s.wantCommit(s.ada, s.ben), s.mallory.id, "bad_input", "NaN or infinite")
	if _, err := hers(); err == nil {
		t.Error("she was not told")
	}
}

// A lackCounter counts the answers that deny having a file.
type lackCounter struct {
	resultServer
	lacks atomic.Int32
}

func (l *lackCounter) Receive(_ uint64, f wire.Frame) {
	if f.Kind == wire.Lack {
		l.lacks.Add(1)
	}
}

// It cannot finish reading its folder while no coordinator answers. A joiner that is told no would copy a lone replica's state.
func TestAnArchiveThatIsStillReadingItsFolderSaysOfNothingThatItLacksIt(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.archiveFirstStep()
	killAll(ada.process, archive, s.coordinator)
	address := testkit.CoordinatorAddress(t)
	_, port, _ := net.SplitHostPort(address)
	s.start((*exec.Cmd).Start, "archive", "--dir=archive", "--port="+port, s.say("invite", "--dir=run", "--coordinator"))
	asker, id := &lackCounter{}, testkit.Must(identity.Load(filepath.Join(s.dir, "archive"))).ID
	mesh := link.New(s.ctx, testkit.Must(identity.Load(filepath.Join(s.dir, "ada"))), asker)
	ask := func() {
		mesh.Tend(time.Now(), map[uint64]link.Wish{id: {Address: address, Lanes: 1}})
		mesh.Post(id, wire.Frame{Kind: wire.Want, Step: 1, Name: 7})
	}
	testkit.Eventually(t, "a connection", func() bool { ask(); return mesh.IsConnected(id) })
	for range 20 {
		ask()
		time.Sleep(100 * time.Millisecond)
	}
	if asker.lacks.Load() > 0 {
		t.Error("it says that it lacks a result")
	}
	s.start((*exec.Cmd).Start, "coordinator", "--dir=run", "--force")
	testkit.Eventually(t, "an answer once it knows", func() bool { ask(); return asker.lacks.Load() > 0 })
}
