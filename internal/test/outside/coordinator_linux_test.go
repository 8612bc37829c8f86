package outside_test

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/commonweal/swarmweave/internal/coordinator/supervisor"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// Each coordinator can serve only if the last one's worker has gone. SIGKILL must end even one that is paused.
func TestASignalEndsTheWholeCoordinator(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	awaitServing := func() {
		testkit.Eventually(t, "it serve", func() bool { return strings.Contains(s.coordinator.logged(), "msg=serving") })
	}
	for signal, wantCode := range map[syscall.Signal]int{syscall.SIGKILL: -1, syscall.SIGTERM: 0, syscall.SIGQUIT: 2} {
		awaitServing()
		if signal == syscall.SIGKILL {
			testkit.Check(t, syscall.Kill(testkit.Must(supervisor.WorkerOf(s.coordinator.Process.Pid)), syscall.SIGSTOP))
		}
		s.coordinator.signal(signal)
		if <-s.coordinator.exited; s.coordinator.ProcessState.ExitCode() != wantCode {
			t.Errorf("after %v, it ended with %v", signal, s.coordinator.ProcessState)
		}
		s.coordinator = s.start((*exec.Cmd).Start, "coordinator", "--dir=run")
	}
	awaitServing()
}
