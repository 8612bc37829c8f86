package archivestore_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestARecordThatAnotherReleaseEncodedIsFoundAgain(t *testing.T) {
	// Step 4, a recipe's hash, settled, and a seal. This schema lacks the second and the last, so it encodes them behind the rest.
	older := []byte{1 << 3, 4, 3<<3 | 2, 1, 0xaa, 4 << 3, 1, 5<<3 | 2, 1, 0xbb}
	store, sum := archivestore.Store{Dir: t.TempDir()}, sha256.Sum256(older)
	dir, drawer := filepath.Join(store.Dir, "checkpoint-records"), store.Checkpoints()
	testkit.Check(t, os.Mkdir(dir, 0o700))
	testkit.Check(t, os.WriteFile(filepath.Join(dir, fmt.Sprintf("step-4-%x.pb", sum[:16])), older, 0o600))
	read := testkit.Must(drawer.All())
	if len(read) != 1 || read[0].Step != 4 || !read[0].Settled {
		t.Fatalf("it reads as %v", read)
	}

	testkit.Check(t, drawer.Put(read[0]))
	testkit.Check(t, drawer.Put(&pb.Checkpoint{Step: 4}))
	if all := testkit.Must(drawer.All()); len(all) != 2 {
		t.Errorf("after it and another were put, the drawer has %v", all)
	}
	drawer.Remove(read[0])
	if all := testkit.Must(drawer.All()); len(all) != 1 || all[0].Settled {
		t.Errorf("after it was removed, the drawer has %v", all)
	}
}
