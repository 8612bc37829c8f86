package ledger

import (
	"log/slog"
	"os"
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

func TestAWordThatWasUsedDoesNotActOnAnEarlierImage(t *testing.T) {
	testkit.KnownBug(t, "a-force-variable-acts-again-on-an-earlier-image", "is forced again")
	config, image := Config{Dir: t.TempDir(), Force: true, Log: slog.New(slog.DiscardHandler)}, t.TempDir()
	testkit.Check(t, os.CopyFS(image, os.DirFS(config.Dir)))
	testkit.Check(t, SpendWord(config.Dir, testkit.Must(config.WithoutUsedWord()).Word()))
	testkit.Check(t, os.RemoveAll(config.Dir))
	testkit.Check(t, os.Rename(image, config.Dir))
	if testkit.Must(config.WithoutUsedWord()).Force {
		t.Error("the image is forced again")
	}
}
