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

// journal/512-the-bad-volunteers-test.md says why steps may abort here.
func TestTheRealJobPutsOutItsBadVolunteersAndNobodyElse(t *testing.T) {
	t.Parallel()
	t.Run("as planned", func(t *testing.T) {
		report, printed := runBadVolunteers(t)
		for _, bad := range report.Misbehaved {
			if bad.EjectedIn == 0 && !wasSidelined(report, bad) {
				t.Errorf("%s:\n%s", bad, printed)
			}
		}
	})
	t.Run("with work and a slice for all", func(t *testing.T) {
		if report, printed := runBadVolunteers(t, "--placement", "random", "--slices", "equal"); len(report.Ejected) != 4 {
			t.Errorf("wrong ejections:\n%s", printed)
		}
	})
}

// wasSidelined is true of one that the plan has rested, or of a liar without a slice, as when its link reads low on a
// busy machine. It could not misbehave then.
func wasSidelined(report check.Report, bad check.Misconduct) bool {
	return slices.ContainsFunc(report.Rounds, func(r check.Round) bool {
		ownsNothing := bad.With == scenario.Lies && slices.Contains(r.Members, bad.Peer) && r.Shares[bad.Peer] == 0
		return slices.Contains(r.Idled, bad.Peer) || ownsNothing
	})
}

// runBadVolunteers checks all but that they are ejected.
func runBadVolunteers(t *testing.T, flags ...string) (check.Report, []byte) {
	t.Parallel()
	out := t.TempDir()
	printed, err := labRun(t, "bad-volunteers-16.yaml", out, flags...).CombinedOutput()
	report := mustOnlyHaveAborted(t, out, printed, err)
	// A step may abort if a trainer weighs its microbatches falsely, or spoils those of others. What is only lost is repaired.
	var spoilt []uint64
	for _, bad := range report.Misbehaved {
		if bad.With != scenario.Lies {
			spoilt = append(spoilt, bad.BadRounds...)
		}
	}
	const mostChances = 9 // which a run of 18 rounds would give the last of them
	for what, ok := range map[string]bool{
		"promises":    len(report.Violations) == 0,
		"aborts":      !slices.ContainsFunc(report.Rounds, func(r check.Round) bool { return !r.Committed && !slices.Contains(spoilt, r.Round) }),
		"chances":     !slices.ContainsFunc(report.Misbehaved, func(bad check.Misconduct) bool { return len(bad.BadRounds) > mostChances }),
		"joiners":     len(report.Joiners) == 1,
		"archive":     len(report.ArchiveBehind) == 30 && report.ArchiveBehind[17] < 16 && report.ArchiveBehind[29] < 16,
		"checkpoints": slices.ContainsFunc(report.Checkpoints, func(c check.Checkpoint) bool { return c.Round >= 16 }),
	} {
		if !ok {
			t.Errorf("wrong %s:\n%s", what, printed)
		}
	}
	return report, printed
}
