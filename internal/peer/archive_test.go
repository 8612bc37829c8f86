package peer

import (
	"bytes"
	"context"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

func TestAFileThatIsLetGoWhileItIsSealedIsNoFaultOfTheArchivesDisk(t *testing.T) {
	a := isolatedPeer(t).newArchivist()
	a.store.Dir = t.TempDir()
	file := testkit.Must(a.NewState(&pb.Snapshot{Step: 1, SizeBytes: 4, Digest: make([]byte, 32)})).(archivedFile)
	testkit.Check(t, file.Close())
	if err := file.Keep(); err == nil || a.disk.isFailing() {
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

// A leaver goes on its heirs' word, and so does a small stage's commit.
func TestAFetchedFileCountsOnlyIfItsDiskGivesItBack(t *testing.T) {
	data := []byte("four")
	fingerprint := testkit.Must(vector.Scan(bytes.NewReader(data), vector.LayoutOfBytes(4, vector.ChunkValues, 0, quantize.Span{}), func(int, []byte) error { return nil }))
	digest, all := fingerprint.Digest(), vector.Set{}
	all.Add(0)
	for _, k := range []kind{ofResults, ofDeposits} {
		for _, stored := range []string{"four", "foul"} {
			p := isolatedPeer(t)
			p.working = t.Context()
			a, at := p.newArchivist(), &pb.Snapshot{Step: 1, SizeBytes: 4, Digest: digest[:]}
			s, file := a.copies.Stage(0).Shelf, testkit.Must(a.newFile(k, at))
			testkit.Must(file.WriteAt([]byte(stored), 0))
			var counts bool
			if k == ofResults {
				item := s.AddResult(at, file, fingerprint, all)
				a.stages[0].seal(item)
				counts = item.Result().OnDisk
			} else {
				a.sealDeposit(a.copies.HoldDeposit(at, file, fingerprint, all))
				counts = len(p.member.Copies()) > 0
			}
			if counts != (stored == "four") {
				t.Errorf("a file of kind %d that holds %q counts: %v", k, stored, counts)
			}
		}
	}
}

func TestTheStepToExportIsNotLostBeforeItsDamageIsKnown(t *testing.T) {
	a, now := isolatedPeer(t).newArchivist(), time.Now()
	a.archive.IsRestored, a.disk.exportStep, a.disk.doubtedAt = true, new(uint64(16)), now
	a.unread.Add(1) // a read of that step's file has failed, so it counts for nothing, and is read again
	if report := a.archive.Report(now); report.GetExportStep() != 16 {
		t.Errorf("between the two reads it reports %v", report)
	}
	a.unread.Add(-1)
	if report := a.archive.Report(now); report.ExportStep != nil {
		t.Errorf("after both it reports %v", report)
	}
}
