package main

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// With this in its environment, the test binary is the command.
const beCommand = "BE_SWARMWEAVE"

func TestMain(m *testing.M) {
	if os.Getenv(beCommand) != "" {
		main()
		return
	}
	m.Run()
}

func swarmweave(t *testing.T, dir string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), testkit.Patience)
	defer cancel()
	printed, err := command(ctx, dir, arguments...).CombinedOutput()
	return string(printed), err
}

func command(ctx context.Context, dir string, arguments ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, testkit.Must(os.Executable()), arguments...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), beCommand+"=1")
	return cmd
}

func wantAdvice(t *testing.T, dir, wrong, remedy string, arguments ...string) {
	t.Helper()
	if printed, err := swarmweave(t, dir, arguments...); err == nil || !strings.Contains(printed, wrong) || !strings.Contains(printed, remedy) {
		t.Errorf("%v printed %q (%v), want a failure with %q and %q", arguments, printed, err, wrong, remedy)
	}
}

// newRun returns a folder in which "run" is a coordinator's.
func newRun(t *testing.T) (dir, address string) {
	t.Parallel()
	dir, address = t.TempDir(), testkit.CoordinatorAddress(t)
	if printed, err := swarmweave(t, dir, "init", "--dir=run", "--values=10", "--address="+address); err != nil {
		t.Fatal(printed, err)
	}
	return dir, address
}

func TestBadInvites(t *testing.T) {
	dir, _ := newRun(t)
	invite := testkit.Must(swarmweave(t, dir, "invite", "--dir=run"))
	token := testkit.Must(swarmweave(t, dir, "invite", "--dir=run", "--coordinator"))
	wantAdvice(t, dir, "does not begin with", "copy all of it", "peer", "hello")
	wantAdvice(t, dir, "cut short", "copy all of it", "peer", invite[:len(invite)-5])
	wantAdvice(t, dir, "secret token, not an invite", "swarmweave invite", "peer", token)
}

func TestInitSaysWhatDeadlineWouldDo(t *testing.T) {
	printed, err := swarmweave(t, t.TempDir(), "init", "--dir=run", "--values=12500000", "--deadline=5s", "--address="+testkit.CoordinatorAddress(t))
	if err != nil || !strings.Contains(printed, "needs 100 Mbit/s") || !strings.Contains(printed, "--deadline 50s would do") {
		t.Error(printed, err)
	}
}

func TestACoordinatorsPortInUse(t *testing.T) {
	dir, address := newRun(t)
	host, port, _ := net.SplitHostPort(address)
	for offset := range 2 {
		taken := strconv.Itoa(testkit.Must(strconv.Atoi(port)) + offset)
		squatter := testkit.Must(net.Listen("tcp", net.JoinHostPort(host, taken)))
		wantAdvice(t, dir, taken, "stop what uses it", "coordinator", "--dir=run")
		squatter.Close()
	}
}

func TestMalformedScenarios(t *testing.T) {
	t.Parallel()
	dir, sound := t.TempDir(), string(testkit.Must(os.ReadFile("../../scenarios/smoke.yaml")))
	for _, c := range []struct{ text, wrong, remedy string }{
		{"", "is empty", "it needs network"},
		{"peers: [", "line 1", "YAML"},
		{strings.Replace(sound, "rounds:", "ronds:", 1), "work.ronds: unknown key", "rounds"},
	} {
		testkit.Check(t, os.WriteFile(filepath.Join(dir, "bad.yaml"), []byte(c.text), 0o600))
		wantAdvice(t, dir, c.wrong, c.remedy, "lab", "run", "bad.yaml", "--out=out")
	}
}

func TestSizesThatCannotWork(t *testing.T) {
	dir, address := newRun(t)
	invite := testkit.Must(swarmweave(t, dir, "invite", "--dir=run"))
	wantAdvice(t, dir, "--values", "more --stages", "init", "--dir=vast", "--values=17179869185", "--address="+address)
	wantAdvice(t, dir, "--cores", "at most", "peer", "--cores=3000000000", invite)
}
