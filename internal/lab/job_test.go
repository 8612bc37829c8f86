package lab_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

var onlyAborts = regexp.MustCompile(`error: \d+ of \d+ rounds did not commit; see the logs\n$`)

func mustOnlyHaveAborted(t *testing.T, out string, printed []byte, err error) (report check.Report) {
	t.Helper()
	if !onlyAborts.Match(printed) {
		mustHavePassed(t, printed, err)
	}
	testkit.Check(t, json.Unmarshal(testkit.Must(os.ReadFile(filepath.Join(out, check.ReportName))), &report))
	return report
}

func TestTheRealJobPutsOutItsBadVolunteersAndNobodyElse(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	// A peer whose link reads low on a busy machine would be rested, or own no slice, and so could not misbehave.
	printed, err := labRun(t, "bad-volunteers-16.yaml", out, "--placement", "random", "--slices", "equal").CombinedOutput()
	report := mustOnlyHaveAborted(t, out, printed, err)
	// A step aborts if one stage loses a share of its microbatches, or weighs them falsely. A lying owner does neither.
	spoilt := []uint64{11} // by the kill
	for _, bad := range report.Misbehaved {
		if bad.With != scenario.Lies {
			spoilt = append(spoilt, bad.BadRounds...)
		}
	}
	for what, ok := range map[string]bool{
		"promises":    len(report.Violations) == 0,
		"aborts":      !slices.ContainsFunc(report.Rounds, func(r check.Round) bool { return !r.Committed && !slices.Contains(spoilt, r.Round) }),
		"ejections":   len(report.Ejected) == 4,
		"joiners":     len(report.Joiners) == 1,
		"archive":     len(report.ArchiveBehind) == 30 && report.ArchiveBehind[29] < 16,
		"checkpoints": slices.ContainsFunc(report.Checkpoints, func(c check.Checkpoint) bool { return c.Round >= 16 }),
	} {
		if !ok {
			t.Errorf("wrong %s:\n%s", what, printed)
		}
	}
}
