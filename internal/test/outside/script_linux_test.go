package outside_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// This script fails at its first start. At the second it waits, with a child that ignores Ctrl-C.
const script = `test -S "$SWARMWEAVE_PEER_DIR/peer.sock" && echo "the invite is '$SWARMWEAVE_INVITE', and the flag $1"
test -e tried || { touch tried; exit 3; }
sleep 1000 >/dev/null 2>&1 &
echo $! >child; echo waiting; wait`

func TestOneLineJoinsAndKeepsAScriptRunning(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ben := s.join("ben", 2)
	_, port, _ := strings.Cut(testkit.CoordinatorAddress(t), ":")
	ada := &volunteer{name: "ada", value: 1, Client: trainer.Client{Socket: filepath.Join(s.dir, "ada", trainer.SocketName)}}
	ada.process = s.start(func(cmd *exec.Cmd) error {
		cmd.Env = append(os.Environ(), "SWARMWEAVE_INVITE="+s.invite)
		return cmd.Start()
	}, "volunteer", "--dir=ada", "--name=ada", "--bind=127.0.0.9", "--port="+port, "--up-limit-mbit=16", "sh", "-c", script, "sh", "--port")
	ada.awaitLine(t, `error="exit status 3"`)
	ada.awaitLine(t, "the invite is '', and the flag --port\nwaiting")

	// The coordinator dials back to where the peer called from, so that is the bound address too.
	s.await(ada, "reachable", func(status trainer.Status) bool { return status.Reachable && status.StagePeers == 2 })
	if conn, err := net.Dial("tcp", "127.0.0.1:"+port); err == nil {
		conn.Close()
		t.Error("the peer listens at an address that it was not given")
	}
	s.admit(ada, ben)
	ada.awaitLine(t, "steps_given=")

	ada.signal(syscall.SIGTERM)
	if <-ada.exited; !ada.ProcessState.Success() {
		t.Errorf("it ended with %v", ada.ProcessState)
	}
	child := testkit.Must(strconv.Atoi(strings.TrimSpace(string(testkit.Must(os.ReadFile(filepath.Join(s.dir, "child")))))))
	testkit.Eventually(t, "the script's child end", func() bool {
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", child)) // a zombie has none
		return len(commandLine) == 0
	})

	s.wantRefusal("give --bind one that it has", "volunteer", "--invite="+s.invite, "--bind=192.0.2.1", "true")
	s.wantRefusal("cannot start the trainer", "volunteer", "--invite="+s.invite, "--", "train.py")
	s.wantRefusal("write it as 22:00-07:00", "volunteer", "--invite="+s.invite, "--hours=night", "true")
}
