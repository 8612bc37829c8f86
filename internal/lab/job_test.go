package lab_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestTheRealJobPutsOutItsBadVolunteersAndNobodyElse(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	// The planner would rest peers whose links read low on a busy machine, and one that rests cannot misbehave.
	printed, err := labRun(t, "bad-volunteers-16.yaml", out, "--placement", "random").CombinedOutput()
	mustHavePassed(t, printed, err)
	var report check.Report
	testkit.Check(t, json.Unmarshal(testkit.Must(os.ReadFile(filepath.Join(out, check.ReportName))), &report))
	for what, ok := range map[string]bool{
		"ejections":   len(report.Ejected) == 4,
		"joiners":     len(report.Joiners) == 1,
		"archive":     len(report.ArchiveBehind) == 18 && report.ArchiveBehind[17] < 16,
		"checkpoints": slices.ContainsFunc(report.Checkpoints, func(c check.Checkpoint) bool { return c.Round >= 16 }),
	} {
		if !ok {
			t.Errorf("wrong %s:\n%s", what, printed)
		}
	}
}
