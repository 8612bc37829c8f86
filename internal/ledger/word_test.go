package ledger

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAForceThatIsLeftInAJoinersVariablesGivesNothingUp(t *testing.T) {
	config := Config{Dir: filepath.Join(t.TempDir(), "new"), JoinToken: "any", Force: true, Log: slog.New(slog.DiscardHandler)}
	first := testkit.Must(config.WithoutUsedWord())
	if first.Force || !first.Recover {
		t.Errorf("its first start is %+v", first)
	}
	testkit.Check(t, SpendWord(first.Dir, first.Word())) // as it does once it serves
	config.JoinToken = ""
	if next := testkit.Must(config.WithoutUsedWord()); next.Word() != "" {
		t.Errorf("its next start has %s", next.Word())
	}
}
