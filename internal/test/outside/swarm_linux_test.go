// Package outside_test runs the real binary, as an organiser, a volunteer or an attacker would.
package outside_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

const (
	chunks = 8
	values = chunks * vector.ChunkValues
	// binaryVariable passes the binary on to a test that runs again in a namespace.
	binaryVariable = "OUTSIDE_TEST_BINARY"
	// trapVariable makes this binary a coordinator that a test can get stuck.
	trapVariable = "OUTSIDE_TEST_TRAP"
)

func TestMain(m *testing.M) {
	if os.Getenv(trapVariable) != "" {
		runTrappedCoordinator()
	}
	if os.Getenv(scriptVariable) != "" {
		log.Fatal(runScript(context.Background()))
	}
	if os.Getenv(binaryVariable) == "" {
		dir := testkit.Must(os.MkdirTemp("", "outside-"))
		defer os.RemoveAll(dir)
		os.Setenv(binaryVariable, filepath.Join(dir, "swarmweave"))
		if printed, err := exec.Command("go", "build", "-o", dir, "../../../cmd/swarmweave").CombinedOutput(); err != nil {
			log.Panicf("%v: %s", err, printed)
		}
	}
	m.Run()
}

// A swarm is a run with one coordinator. Its processes have dir as their working folder.
type swarm struct {
	*testing.T
	ctx                  context.Context
	dir, address, invite string
	restored             string // the folder that has taken the place of the run's, if any
	coordinator          *process
	step                 uint64             // the last
	truth                map[uint64]float32 // by step: the weight that a learner should have
}

type process struct {
	*exec.Cmd
	log    string
	exited chan struct{}
}

// A volunteer's trainer always hands in a vector that is all one value, with weight 1.
type volunteer struct {
	*process
	trainer.Client
	name, id, address string
	value             float32
}

func newSwarm(t *testing.T, address string, flags ...string) *swarm {
	s := newRun(t, address, flags...)
	s.coordinator = s.start((*exec.Cmd).Start, "coordinator", "--dir=run")
	return s
}

// newRun starts no coordinator. Runs share nothing and mostly wait, so all their tests are parallel.
func newRun(t *testing.T, address string, flags ...string) *swarm {
	testkit.Parallel(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*testkit.Patience)
	t.Cleanup(cancel)
	s := &swarm{T: t, ctx: ctx, address: address, truth: map[uint64]float32{}, dir: testkit.Must(os.MkdirTemp("", "swarm-"))} // t.TempDir may be too long for a socket
	t.Cleanup(func() { os.RemoveAll(s.dir) })
	s.invite = s.say(append([]string{"init", "--dir=run", "--address=" + address, fmt.Sprint("--values=", values)}, flags...)...)
	return s
}

func (s *swarm) command(arguments ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.ctx, os.Getenv(binaryVariable), arguments...)
	cmd.Dir = s.dir
	return cmd
}

// say runs a command that must succeed, and returns its output.
func (s *swarm) say(arguments ...string) string {
	s.Helper()
	cmd := s.command(arguments...)
	cmd.Stderr = s.Output()
	printed, err := cmd.Output()
	testkit.Check(s, err)
	return strings.TrimSpace(string(printed))
}

// wantRefusal runs a command that must fail, and say why.
func (s *swarm) wantRefusal(why string, arguments ...string) {
	s.Helper()
	if printed, err := s.command(arguments...).CombinedOutput(); err == nil || !bytes.Contains(printed, []byte(why)) {
		s.Errorf("%s printed %q (%v), want a failure with %q", arguments[0], printed, err, why)
	}
}

func (s *swarm) start(start func(*exec.Cmd) error, arguments ...string) *process {
	file := testkit.Must(os.CreateTemp(s.dir, "log-"))
	defer file.Close()
	p := &process{Cmd: s.command(arguments...), log: file.Name(), exited: make(chan struct{})}
	p.Stderr = file
	testkit.Check(s, start(p.Cmd))
	go func() {
		_ = p.Wait() // its state says how it ended
		close(p.exited)
	}()
	s.Cleanup(func() {
		p.signal(syscall.SIGKILL)
		if <-p.exited; s.Failed() {
			fmt.Fprintf(s.Output(), "%s:\n%s", arguments[:2], p.logged()) // no complaint of the test's own
		}
	})
	return p
}

func (p *process) logged() string { return string(testkit.Must(os.ReadFile(p.log))) }

func (p *process) awaitLine(t *testing.T, words string) {
	t.Helper()
	testkit.Eventually(t, "a line with "+words, func() bool { return strings.Contains(p.logged(), words) })
}

func (p *process) signal(signal os.Signal) { _ = p.Process.Signal(signal) } // it may have exited

// join starts a peer, and waits until it is placed and can be dialled.
func (s *swarm) join(name string, value float32, flags ...string) *volunteer {
	address := testkit.CoordinatorAddress(s)
	_, port, _ := strings.Cut(address, ":")
	v := s.startPeer((*exec.Cmd).Start, name, value, append(flags, "--port="+port)...)
	v.address = address
	s.await(v, "placed", func(status trainer.Status) bool { return status.Joined && status.Reachable })
	return v
}

func (s *swarm) startPeer(start func(*exec.Cmd) error, name string, value float32, flags ...string) *volunteer {
	// Without a limit, rehearsals on loopback would take every core.
	arguments := []string{"peer", "--name=" + name, "--dir=" + name, "--up-limit-mbit=16", "--down-limit-mbit=16", s.invite}
	return &volunteer{
		process: s.start(start, append(arguments, flags...)...), name: name, value: value,
		Client: trainer.Client{Socket: filepath.Join(s.dir, name, trainer.SocketName)},
	}
}

func (s *swarm) await(v *volunteer, what string, holds func(trainer.Status) bool) {
	s.Helper()
	testkit.Eventually(s, v.name+" "+what, func() bool {
		status, err := v.Status(s.ctx)
		v.id = status.ID
		return err == nil && holds(status)
	})
}

func filled(value float32, count int) []byte {
	return testkit.Must(binary.Append(nil, binary.LittleEndian, slices.Repeat([]float32{value}, count)))
}

// handIn begins a trainer's call for the next step. The function waits for its reply.
func (s *swarm) handIn(v *volunteer) func() (trainer.Reply, error) {
	input := filepath.Join(s.dir, fmt.Sprint(v.name, "-input-", v.value))
	testkit.Check(s, os.WriteFile(input, filled(v.value, values), 0o600))
	client, step, accepted := v.Client, s.step+1, make(chan struct{})
	accept := sync.OnceFunc(func() { close(accepted) })
	if client.OnEvent = func(trainer.Reply) { accept() }; client.State == nil {
		client.History = trainer.NoHistory
	}
	reply := sync.OnceValues(func() (trainer.Reply, error) {
		defer accept()
		return client.Average(s.ctx, step, input, 1)
	})
	go func() { _, _ = reply() }() // its caller gets the same
	<-accepted
	return reply
}

// wantCommit has these volunteers hand in, and checks that the step commits the average of just them.
func (s *swarm) wantCommit(members ...*volunteer) *trainer.Receipt {
	s.Helper()
	var replies []func() (trainer.Reply, error)
	sum := 0.0
	for _, v := range members {
		replies, sum = append(replies, s.handIn(v)), sum+float64(v.value)
	}
	s.step++
	var receipt *trainer.Receipt
	for i, await := range replies {
		reply, err := await()
		if err != nil {
			s.Fatalf("step %d of %s: %v", s.step, members[i].name, err)
		}
		receipt = reply.Receipt
		got, want := testkit.Must(os.ReadFile(reply.Result)), filled(float32(sum/float64(len(members))), values)
		if !bytes.Equal(got, want) || len(receipt.Members) != len(members) {
			s.Fatalf("%s got a wrong average, or one of others: %+v", members[i].name, receipt)
		}
	}
	return receipt
}

// admit runs steps until one has all these volunteers in it. A newcomer may be left out of its first.
func (s *swarm) admit(members ...*volunteer) {
	s.Helper()
	testkit.Eventually(s, "a step with everybody", func() bool {
		var replies []func() (trainer.Reply, error)
		for _, v := range slices.Backward(members) {
			replies = append(replies, s.handIn(v))
		}
		s.step++
		return !slices.ContainsFunc(replies, func(await func() (trainer.Reply, error)) bool {
			reply, err := await()
			return err != nil || len(reply.Receipt.Members) != len(members)
		})
	})
}

func (s *swarm) wantDropped(receipt *trainer.Receipt, id, reason, detail string) {
	s.Helper()
	if !slices.ContainsFunc(receipt.Dropped, func(d trainer.Drop) bool {
		return d.ID == id && d.Reason == reason && strings.Contains(d.Detail, detail)
	}) {
		s.Errorf("dropped %+v, want %s as %s with %q", receipt.Dropped, id, reason, detail)
	}
}
