package lab_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func labExec(t *testing.T, out, script string, flags ...string) *exec.Cmd {
	return labCommand(t, "exec", "smoke.yaml", out, append(flags, "--", "sh", "-c", script)...)
}

func TestACommandRunsBesideEachPeer(t *testing.T) {
	out := t.TempDir()
	printed, err := labExec(t, out, `test -S $LAB_PEER_DIR/peer.sock && readlink /proc/self/ns/net > $LAB_OUT/rank-$RANK`, "--swarm").CombinedOutput()
	mustHavePassed(t, printed, err)
	ranks, _ := filepath.Glob(filepath.Join(out, "rank-*"))
	namespaces := map[string]bool{}
	for _, rank := range ranks {
		namespace, _ := os.ReadFile(rank)
		namespaces[string(namespace)] = true
	}
	if len(ranks) < 2 || len(namespaces) != len(ranks) {
		t.Errorf("%d commands ran in %d namespaces", len(ranks), len(namespaces))
	}

	printed, err = labExec(t, out, `test $RANK = 1 && exit 3; exec sleep 600`).CombinedOutput()
	if err == nil || !strings.Contains(string(printed), "exit status 3") {
		t.Errorf("one command failed, and the lab said: %v\n%s", err, printed)
	}
}
