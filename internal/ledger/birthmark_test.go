package ledger

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// As `cp -a` does, it writes into the file that is there.
func TestAFolderThatIsPutBackInPlaceIsACopy(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{true, false} {
		n := newRun(t, 1)[0]
		path := filepath.Join(n.config.Dir, BirthmarkFile)
		old := testkit.Must(os.ReadFile(path))
		isRenewed := func() bool { return string(testkit.Must(os.ReadFile(path))) != string(old) }
		if restarts {
			n.kill()
			open(n)
		} else {
			eventually(t, "a new mark", isRenewed)
		}
		if n.IsCopy() {
			t.Fatal("the original counts as a copy")
		}
		n.kill()
		testkit.Check(t, os.WriteFile(path, old, 0o600))
		open(n)
		if n.renewBirthmark(); !n.IsCopy() {
			t.Fatal("it passes for the original")
		}
		n.kill()
	}
}

func TestACopyOfARestoredFolderThatHasNotYetRunIsACopy(t *testing.T) {
	t.Parallel()
	backup, n := backUp(newRun(t, 1)[0]), newNode(t, "")
	testkit.Check(t, Restore(backup, n.config.Dir, n.config.Address, 1))
	if (&folder{dir: n.config.Dir}).isCopy() {
		t.Error("the original counts as a copy")
	}
	if !(&folder{dir: n.copyFiles()}).isCopy() {
		t.Error("the copy passes for the original")
	}
}

func TestAFolderThatIsPutBackJustAfterAPoliteStopIsACopy(t *testing.T) {
	t.Parallel()
	n := newRun(t, 1)[0]
	path := filepath.Join(n.config.Dir, BirthmarkFile)
	old := testkit.Must(os.ReadFile(path))
	n.Close()
	n.Ledger = nil
	if (&folder{dir: n.config.Dir}).isCopy() {
		t.Fatal("the original counts as a copy")
	}
	testkit.Check(t, os.WriteFile(path, old, 0o600))
	if !(&folder{dir: n.config.Dir}).isCopy() {
		t.Error("it passes for the original")
	}
}

func TestACopyAmongThreeIsNoProofThatTheyAreFresh(t *testing.T) {
	t.Parallel()
	moved := newRun(t, 3)[2]
	moved.kill()
	moved.config.Dir = moved.copyFiles()
	if open(moved); moved.IsCopy() || !moved.IsStale() {
		t.Errorf("it is a copy: %v, and stale: %v", moved.IsCopy(), moved.IsStale())
	}
}

func TestAMarkIsUnlikeTheOneBeforeHoweverSoonItIsMade(t *testing.T) {
	t.Parallel()
	f, last := &folder{dir: t.TempDir()}, ""
	path := filepath.Join(f.dir, BirthmarkFile)
	testkit.Check(t, os.MkdirAll(filepath.Dir(path), 0o700))
	for range 50 {
		testkit.Check(t, f.writeBirthmark())
		mark := string(testkit.Must(os.ReadFile(path)))
		if mark == last {
			t.Fatalf("two marks are %s", mark)
		}
		last = mark
	}
}
