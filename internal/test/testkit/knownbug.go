package testkit

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// showingBug is set in the process in which a test of an open bug really runs.
const showingBug = "SWARMWEAVE_SHOW_BUGS"

// KnownBug marks a test as expected to fail, because the bug of journal/bugs/NAME.md is open. Call it first, after
// t.Parallel. The test runs in a process of its own, and must fail there with symptom in every complaint. If it passes, or
// fails in another way, the suite fails. To see the failure itself, set SWARMWEAVE_SHOW_BUGS=1.
func KnownBug(t *testing.T, name, symptom string) {
	t.Helper()
	if os.Getenv(showingBug) != "" {
		return
	}
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	test := exec.CommandContext(t.Context(), Must(os.Executable()), "-test.timeout=10m", "-test.run="+strings.Join(levels, "/"))
	test.Env = append(os.Environ(), showingBug+"=1")
	output, err := test.CombinedOutput()
	if surprise := surprise(err != nil, string(output), symptom); surprise != nil {
		t.Fatalf("the known bug %s: %v", name, surprise)
	}
	t.Skipf("failed as expected: see journal/bugs/%s.md", name)
}

// complaint matches what a test or the runtime says by itself. The programs' logs begin with their time.
var complaint = regexp.MustCompile(`(?m)^(?: +\w+\.go:\d+: |panic: |fatal error: |WARNING: DATA RACE)(time=)?.*`)

// surprise says how the outcome of a test differs from the failure that was expected.
func surprise(failed bool, output, symptom string) error {
	switch {
	case !failed:
		return fmt.Errorf("it did not show. If it is fixed, remove the mark and its line in the README\n%s", output)
	case !strings.Contains(output, symptom):
		return fmt.Errorf("its test failed, but not with %q\n%s", symptom, output)
	}
	for _, line := range complaint.FindAllStringSubmatch(output, -1) {
		if isLog := line[1] != ""; !isLog && !strings.Contains(line[0], symptom) {
			return fmt.Errorf("its test also failed with %q\n%s", line[0], output)
		}
	}
	return nil
}
