package outside_test

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/coordinator/supervisor"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// flood writes far more to a pipe than it holds, unless that takes too long.
func flood(t *testing.T, pipe *os.File, within time.Duration) error {
	testkit.Check(t, pipe.SetWriteDeadline(time.Now().Add(within)))
	_, err := pipe.WriteString(strings.Repeat(strings.Repeat(".", 1023)+"\n", 4096))
	return err
}

// unread starts a process whose log is a full pipe.
func unread(t *testing.T) (log *os.File, start func(*exec.Cmd) error) {
	log, full, err := os.Pipe()
	testkit.Check(t, err)
	t.Cleanup(func() { log.Close() })
	_ = flood(t, full, time.Second) // nobody reads, so it times out
	return log, func(cmd *exec.Cmd) error {
		defer full.Close()
		cmd.Stderr = full
		return cmd.Start()
	}
}

func TestALogThatNobodyReadsHoldsNothingUp(t *testing.T) {
	t.Parallel()
	s := newRun(t, testkit.CoordinatorAddress(t))
	log, start := unread(t)
	s.coordinator = s.start(start, "--log-level=debug", "coordinator", "--dir=run") // at which etcd speaks too
	ada := s.join("ada", 1)
	// Months of lines, between the worker and its supervisor.
	worker := testkit.Must(supervisor.WorkerOf(s.coordinator.Process.Pid))
	between := testkit.Must(os.OpenFile(fmt.Sprintf("/proc/%d/fd/2", worker), os.O_WRONLY, 0))
	testkit.Check(t, flood(t, between, testkit.Patience))
	between.Close()

	_, start = unread(t)
	ben := s.startPeer(start, "ben", 2, "--port=0")
	closed, start := unread(t)
	closed.Close()
	cy := s.startPeer(start, "cy", 3, "--port=0")
	for _, v := range []*volunteer{ben, cy} {
		s.await(v, "placed", func(status trainer.Status) bool { return status.StagePeers == 3 })
	}
	s.admit(ada, ben, cy)
	s.wantCommit(ada, ben, cy)

	ben.signal(syscall.SIGTERM)
	if <-ben.exited; !ben.ProcessState.Success() {
		t.Errorf("asked to stop, a peer ended with %v", ben.ProcessState)
	}
	for lines := bufio.NewScanner(log); !strings.Contains(lines.Text(), "lines of this log were dropped"); {
		if !lines.Scan() {
			t.Fatal("the log does not say that it has dropped lines")
		}
	}
}

// A trap is a log that holds a goroutine for good, with all its locks: the first to log the message in the trap's file.
type trap struct {
	slog.Handler
	file string
}

func (p trap) Handle(ctx context.Context, line slog.Record) error {
	if message, _ := os.ReadFile(p.file); line.Message == string(message) && os.Remove(p.file) == nil {
		select {}
	}
	return p.Handler.Handle(ctx, line)
}

// runTrappedCoordinator is this binary's main function when trapVariable is set. It supervises a worker as the real one does.
func runTrappedCoordinator() {
	logger := slog.New(trap{slog.NewTextHandler(os.Stderr, nil), os.Getenv(trapVariable)})
	if len(os.Args) == 1 {
		log.Panic(coordinator.Run(context.Background(), ledger.Config{Dir: "run", Log: logger}))
	}
	log.Panic(supervisor.Job{
		Command:     func(bool) *exec.Cmd { return exec.Command(os.Args[0]) },
		Recoverable: func(report string) bool { return coordinator.ExplainCrash("run", report, logger) },
		Stderr:      os.Stderr,
	}.Run(context.Background()))
}

// startTrapped starts the first coordinator. The function has it get stuck when it next logs a message.
func (s *swarm) startTrapped() (stickAt func(message string)) {
	file := filepath.Join(s.dir, "trap")
	s.coordinator = s.start(func(cmd *exec.Cmd) error {
		cmd.Path, cmd.Args[0], cmd.Env = os.Args[0], os.Args[0], append(os.Environ(), trapVariable+"="+file)
		return cmd.Start()
	}, "trapped", "coordinator")
	return func(message string) { testkit.Check(s, os.WriteFile(file, []byte(message), 0o600)) }
}

// The conductor logs a plan while it holds the coordinator's lock. With one of three down, the stuck one must still vote.
func TestAStuckLeaderLosesTheLead(t *testing.T) {
	t.Parallel()
	s := newRun(t, testkit.CoordinatorAddress(t), "--coordinators=3")
	stickAt := s.startTrapped()
	var others []*process
	for _, dir := range []string{"--dir=second", "--dir=third"} {
		token := s.say("invite", "--coordinator", "--dir=run")
		others = append(others, s.start((*exec.Cmd).Start, "coordinator", dir, "--join="+token, "--address="+testkit.CoordinatorAddress(t)))
	}
	for _, other := range others {
		other.awaitLine(t, "msg=serving")
	}
	ada := s.join("ada", 1)
	s.admit(ada)
	others[1].signal(syscall.SIGKILL)

	stickAt("planned")
	ben := s.join("ben", 2)
	s.admit(ada, ben)
	s.wantCommit(ada, ben)
	others[0].awaitLine(t, "msg=conducting")
	s.coordinator.awaitLine(t, "outside_test.trap.Handle") // it shows where it is stuck
}

func TestAStuckCoordinatorStartsAfresh(t *testing.T) {
	t.Parallel()
	s := newRun(t, testkit.CoordinatorAddress(t))
	stickAt := s.startTrapped()
	ada := s.join("ada", 1)
	s.admit(ada)

	stickAt("planned")
	ben := s.join("ben", 2)
	s.admit(ada, ben)
	s.wantCommit(ada, ben)
	s.coordinator.awaitLine(t, "starting afresh")
}
