package peer

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAFileThatIsLetGoWhileItIsSealedIsNoFaultOfTheArchivesDisk(t *testing.T) {
	a := isolatedPeer(t).newArchivist()
	a.store.Dir = t.TempDir()
	file := testkit.Must(a.NewState(&pb.Snapshot{Step: 1, SizeBytes: 4, Digest: make([]byte, 32)})).(archivedFile)
	testkit.Check(t, file.Close())
	if err := file.Seal(); err == nil || a.disk.isFailing() {
		t.Errorf("sealing gives %v, and the disk has %v", err, a.disk.trouble())
	}
}

func TestAnArchiveSpendsNoRoundTripOnEachOfItsFiles(t *testing.T) {
	a := isolatedPeer(t).newArchivist()
	files := make([]*checkpointstore.File, 4*tracedAtOnce)
	for i := range files {
		files[i] = &checkpointstore.File{Snapshot: &pb.Snapshot{Step: uint64(i)}}
	}
	synctest.Test(t, func(t *testing.T) {
		var judged atomic.Int32
		began := time.Now()
		verdicts := a.judgeAll(t.Context(), files, func(_ context.Context, at *pb.Snapshot) error {
			time.Sleep(time.Second)
			if judged.Add(1); at.Step == 7 {
				return os.ErrInvalid
			}
			return nil
		})
		if took := time.Since(began); took > 4*time.Second || int(judged.Load()) != len(files) || verdicts[7] == nil || verdicts[8] != nil {
			t.Errorf("it takes %v for %d files", took, judged.Load())
		}
	})
}
