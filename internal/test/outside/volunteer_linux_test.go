package outside_test

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/commonweal/swarmweave/internal/storage/quota"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAPeerLeavesPolitely(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben := s.join("ada", 1), s.join("ben", 2)
	s.admit(ada, ben)
	ben.signal(syscall.SIGTERM)
	if <-ben.exited; !ben.ProcessState.Success() {
		t.Error("it ended with", ben.ProcessState)
	}
	s.wantDropped(s.wantCommit(ada), ben.id, "left", "")
}

func TestARestartedPeerFindsCoordinatorsThatItsInviteDoesNotName(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--coordinators=3")
	token := s.say("invite", "--dir=run", "--coordinator")
	for _, dir := range []string{"second", "third"} {
		s.start((*exec.Cmd).Start, "coordinator", "--dir="+dir, "--address="+testkit.CoordinatorAddress(t), "--join="+token)
	}
	for _, dir := range []string{"second", "third"} {
		testkit.Eventually(t, "it vote", func() bool {
			_, err := os.Stat(filepath.Join(s.dir, dir, "coordinator.sock"))
			return err == nil
		})
	}
	ada := s.join("ada", 1)
	s.admit(ada)
	ada.signal(syscall.SIGTERM)
	<-ada.exited
	s.coordinator.signal(syscall.SIGKILL)
	s.admit(s.join("ada", 1))
}

func TestTheDiskLimit(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.wantRefusal("give --disk-mb 2 or more", "peer", "--dir=tiny", "--port=0", "--disk-mb=1", s.invite)
	limited, free := s.join("limited", 1, "--disk-mb=2"), s.join("free", 2)
	s.admit(limited, free)
	used := func(v *volunteer) int64 { return quota.Used(filepath.Join(s.dir, v.name)) }
	for used(free) <= 2.5e6 { // of two peers, both are keepers
		if s.wantCommit(limited, free); used(limited) > 2e6 {
			t.Fatalf("it holds %d bytes after step %d", used(limited), s.step)
		}
	}
}

func TestTheLocalSocketsAreForTheirOwnUser(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	sockets := []string{s.join("ada", 1).Socket, filepath.Join(s.dir, "run", "coordinator.sock")}
	for _, socket := range sockets {
		if mode := testkit.Must(os.Stat(socket)).Mode().Perm(); mode != 0o600 {
			t.Errorf("%s has mode %v", socket, mode)
		}
	}
	// Even with the permissions gone, another user is sent away.
	for _, socket := range sockets {
		testkit.Check(t, errors.Join(os.Chmod(s.dir, 0o777), os.Chmod(filepath.Dir(socket), 0o777), os.Chmod(socket, 0o777)))
		dialled := make(chan net.Conn)
		go func() {
			runtime.LockOSThread() // for good, so the thread ends with this goroutine
			another, same := uintptr(os.Geteuid()+1), ^uintptr(0)
			var conn net.Conn
			if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, same, another, same); errno == 0 {
				conn = testkit.Must(net.Dial("unix", socket))
			}
			dialled <- conn
		}()
		conn := <-dialled
		if conn == nil {
			t.Skip("only root can act as another user")
		}
		conn.SetDeadline(time.Now().Add(testkit.Patience))
		_, _ = io.WriteString(conn, "{\"op\":\"status\"}\n") // it may have hung up already
		if answer, err := io.ReadAll(conn); len(answer) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s gave another user %q (%v)", socket, answer, err)
		}
		conn.Close()
	}
}
