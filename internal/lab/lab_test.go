package lab_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/lab"
	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/wait"
	"github.com/commonweal/swarmweave/internal/lab/wan"
)

// These tests run the real binary. They check promises, never times.

var binary string

var build = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-o", binary, "../../cmd/swarmweave").CombinedOutput()
})

func TestMain(m *testing.M) {
	folder, err := os.MkdirTemp("", "swarmweave-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(folder)
	binary = filepath.Join(folder, "swarmweave")
	m.Run()
}

func labRun(t *testing.T, scenario, out string, flags ...string) *exec.Cmd {
	t.Helper()
	return labCommand(t, "run", scenario, out, flags...)
}

func labCommand(t *testing.T, verb, scenario, out string, flags ...string) *exec.Cmd {
	t.Helper()
	return labVerb(t, verb, out, append([]string{"../../scenarios/" + scenario}, flags...)...)
}

func labVerb(t *testing.T, verb, out string, arguments ...string) *exec.Cmd {
	t.Helper()
	if printed, err := build(); err != nil {
		t.Fatalf("build: %v\n%s", err, printed)
	}
	return exec.CommandContext(t.Context(), binary, append([]string{"lab", verb, "--out", out}, arguments...)...)
}

func mustHavePassed(t *testing.T, printed []byte, err error) {
	t.Helper()
	if bytes.Contains(printed, []byte(wan.ErrUnavailable.Error())) {
		t.Skipf("%s", printed)
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, printed)
	}
}

func mustOmitNobody(t *testing.T, out string) check.Report {
	t.Helper()
	var report check.Report
	text, err := os.ReadFile(filepath.Join(out, check.ReportName))
	if err != nil || json.Unmarshal(text, &report) != nil {
		t.Fatalf("no report: %v", err)
	}
	for _, round := range report.Rounds {
		if len(round.Omitted) > 0 {
			t.Errorf("round %d omits %v", round.Round, round.Omitted)
		}
	}
	return report
}

func TestASwarmKeepsItsPromisesThroughFaults(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), strings.Repeat("too-deep-for-a-socket/", 6))
	printed, err := labRun(t, "faults.yaml", out).CombinedOutput()
	mustHavePassed(t, printed, err)
	mustOmitNobody(t, out)
	if page, err := os.ReadFile(filepath.Join(out, lab.PageName)); err != nil || !bytes.Contains(page, []byte(`"floor_s":`)) {
		t.Errorf("no saved page shows a round that was watched: %v", err)
	}

	events, err := history.Read(filepath.Join(out, history.FileName))
	if err != nil {
		t.Fatal(err)
	}
	hits := slices.DeleteFunc(events, func(e history.Event) bool { return e.Kind != history.FaultFired || len(e.Hit) == 0 })
	if len(hits) != 7 {
		t.Errorf("%d of the 7 faults hit someone:\n%s", len(hits), printed)
	}
}

func onTwoMachines(t *testing.T, scenario string, flags ...string) (report check.Report, printed []byte) {
	t.Helper()
	flags = append(flags, "--hosts=127.0.0.1,127.0.0.1", fmt.Sprint("--hosts-port=", 8000+rand.IntN(2000)))
	follower := labRun(t, scenario, t.TempDir(), append(flags, "--host-index=1")...)
	var followerPrinted bytes.Buffer
	follower.Stdout, follower.Stderr = &followerPrinted, &followerPrinted
	if err := follower.Start(); err != nil {
		t.Fatal(err)
	}
	out := t.TempDir()
	printed, err := labRun(t, scenario, out, flags...).CombinedOutput()
	mustHavePassed(t, printed, err)
	err = follower.Wait()
	mustHavePassed(t, followerPrinted.Bytes(), err)
	return mustOmitNobody(t, out), printed
}

func TestTwoMachinesRunOneSwarm(t *testing.T) {
	t.Parallel()
	report, printed := onTwoMachines(t, "smoke.yaml", "--rounds=2", "--mtu=9000")
	if len(report.Summary.Machines) != 2 || len(report.Rounds[1].Members) != 6 {
		t.Errorf("the report does not merge both machines:\n%s", printed)
	}
}

func TestHouseholdsCompeteOnRoughLinesOnBothMachines(t *testing.T) {
	t.Parallel()
	report, printed := onTwoMachines(t, "rough-smoke.yaml")
	idle := func(h check.Household) bool { return h.ContestedS == 0 || h.Share == 0 }
	if len(report.Household) != 4 || slices.ContainsFunc(report.Household, idle) {
		t.Errorf("not all four flows ran:\n%s", printed)
	}
	t.Logf("%s", printed)
}

func TestAShortSoakOnRoughLinesOmitsNobody(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	printed, err := labVerb(t, "soak", out, "--rough", "--minutes=0.6", "--peers=10").CombinedOutput()
	mustHavePassed(t, printed, err)
	mustOmitNobody(t, out)
}

func TestAKilledLabLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	scratch := filepath.Join(filepath.Dir(binary), "scratch")
	cmd := labRun(t, "smoke.yaml", t.TempDir())
	cmd.Env = append(os.Environ(), "TMPDIR="+scratch)
	var problems bytes.Buffer
	cmd.Stderr = &problems
	progress, err := cmd.StdoutPipe()
	if err != nil || os.MkdirAll(scratch, 0o700) != nil || cmd.Start() != nil {
		t.Fatal("cannot start the lab", err)
	}
	lines := bufio.NewScanner(progress)
	for lines.Scan() && !strings.Contains(lines.Text(), "all peers are ready") {
		continue
	}
	before := remains(scratch)
	_ = cmd.Process.Kill()
	_ = cmd.Wait() // it was killed, or has said why it ended
	mustHavePassed(t, problems.Bytes(), nil)
	if len(before) != 1+8 { // the coordinator is two
		t.Fatalf("want one folder and 8 processes, got %v\n%s", before, &problems)
	}
	if !wait.Until(t.Context(), time.Minute, func() bool { return len(remains(scratch)) == 0 }) {
		t.Errorf("left behind: %v", remains(scratch))
	}
}

// remains lists what is in a folder, and the processes that were told of it.
func remains(folder string) []string {
	found, _ := filepath.Glob(filepath.Join(folder, "*"))
	processes, _ := filepath.Glob("/proc/*/cmdline")
	for _, process := range processes {
		if arguments, _ := os.ReadFile(process); bytes.Contains(arguments, []byte(folder)) {
			found = append(found, process)
		}
	}
	return found
}
