package resultstore_test

import (
	"os"
	"testing"

	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

var coded = plain(4).Quantized(quantize.Lossless)

func TestACodedResultReachesTheDiskOnlyIfItIsKeptOrTheMemoryIsUsedUp(t *testing.T) {
	store, _, err := resultstore.Open(t.TempDir())
	testkit.Check(t, err)
	store.MemoryBytes = 8
	wantFiles := func(want int) {
		t.Helper()
		if got := len(testkit.Must(os.ReadDir(store.Dir()))); got != want {
			t.Fatalf("the folder has %d files, want %d", got, want)
		}
	}
	testkit.Must(store.New(1, coded)).Remove()
	kept := testkit.Must(store.New(2, coded))
	testkit.Must(kept.WriteAt([]byte("mean"), 0))
	testkit.Must(store.New(3, coded))
	wantFiles(0)
	testkit.Must(store.New(4, coded))
	wantFiles(1)

	testkit.Check(t, kept.Keep())
	read := make([]byte, 4)
	testkit.Must(kept.ReadAt(read, 0))
	if onDisk := testkit.Must(os.ReadFile(kept.Name())); string(onDisk) != "mean" || string(read) != "mean" {
		t.Errorf("the disk has %q, and the handle %q", onDisk, read)
	}
}

// The race detector judges this.
func TestAResultCanBeLookedAtWhileItMovesToTheDisk(t *testing.T) {
	store, _, err := resultstore.Open(t.TempDir())
	testkit.Check(t, err)
	store.MemoryBytes = 8
	file, named := testkit.Must(store.New(1, coded)), make(chan string)
	go func() {
		_, _ = file.Stat()
		named <- file.Name()
	}()
	if testkit.Check(t, file.Keep()); <-named == "" {
		t.Error("it had no name")
	}
}
