package checkpointstore_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/storage/quota"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// save stores five chunks, of which the last ends within a value.
func save(t *testing.T, v checkpointstore.Store) (*checkpointstore.File, []byte) {
	data := make([]byte, 4*vector.ChunkValues*vector.ValueBytes+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	path := filepath.Join(t.TempDir(), "input")
	check(t, os.WriteFile(path, data, 0o600))
	input, err := os.Open(path)
	check(t, err)
	defer input.Close()
	saved, _, err := v.Save(input, int64(len(data)), &pb.Mark{Stage: 2, Step: 7, History: 0xfeed}, nil, func() error { return nil })
	check(t, err)
	t.Cleanup(func() { saved.Close() })
	return saved, data
}

func reopen(t *testing.T, v checkpointstore.Store) (*checkpointstore.File, checkpointstore.Contents) {
	files := v.Files()
	if len(files) != 1 {
		t.Fatalf("%d files", len(files))
	}
	t.Cleanup(func() { files[0].Close() })
	return files[0], files[0].Inspect()
}

func TestOnlyItsDigestVouchesForASnapshotAfterARestart(t *testing.T) {
	v := checkpointstore.Store{Dir: filepath.Join(t.TempDir(), "state")}
	saved, _ := save(t, v)
	file, contents := reopen(t, v)
	if !checkpoint.Same(file.Snapshot, saved.Snapshot) || contents.Fingerprint.Digest() != vector.Digest(saved.Snapshot.Digest) {
		t.Fatalf("saved %v, found %v", saved.Snapshot, file.Snapshot)
	}
	_, err := saved.File.WriteAt([]byte("rot"), 100)
	check(t, err)
	if _, contents = reopen(t, v); contents.Fingerprint.Digest() == vector.Digest(saved.Snapshot.Digest) {
		t.Error("a damaged file passes")
	}
}

func TestAFetchResumesWithTheChunksThatReachedTheDisk(t *testing.T) {
	holder, data := save(t, checkpointstore.Store{Dir: t.TempDir()})
	v := checkpointstore.Store{Dir: t.TempDir()}
	file, err := v.Create(holder.Snapshot)
	check(t, err)
	fetch := func(chunks ...int) {
		for _, chunk := range chunks {
			b := make([]byte, file.Layout.Size(chunk))
			_, err := holder.ReadAt(b, file.Layout.Offset(chunk))
			check(t, err)
			_, err = file.WriteAt(b, file.Layout.Offset(chunk))
			check(t, err)
		}
	}
	fetch(4, 1, 2)
	_, err = file.File.WriteAt(make([]byte, 4096), file.Layout.Offset(2)) // a page that power took
	check(t, err)
	check(t, file.Close())

	file, contents := reopen(t, v)
	if have := contents.Chunks; have.CountWithout() != 2 || !have.Has(1) || !have.Has(4) {
		t.Fatalf("it has chunks %b, want 1 and 4", have)
	}
	fetch(0, 2, 3)
	check(t, file.Seal())
	if got, _ := os.ReadFile(file.Name()); !bytes.Equal(got, data) {
		t.Error("the sealed file is not the trainer's bytes")
	}
}

func TestASnapshotMustFitTheQuota(t *testing.T) {
	dir := t.TempDir()
	v := checkpointstore.Store{Dir: dir, Quota: &quota.Quota{Dir: dir, LimitBytes: 100_000}}
	saved, data := save(t, v)
	if used := quota.Used(dir); used != int64(len(data)) {
		t.Errorf("it takes %d bytes, not %d", used, len(data))
	}
	if _, err := v.Create(saved.Snapshot); !errors.Is(err, quota.ErrExceeded) {
		t.Errorf("a second one gave %v", err)
	}
}

func TestAHalfFetchedFileIsReadOnlyWhereItWasWritten(t *testing.T) {
	v := checkpointstore.Store{Dir: t.TempDir()}
	file, err := v.Create(&pb.Snapshot{SizeBytes: 16 << 30, Digest: make([]byte, len(vector.Digest{}))})
	check(t, err)
	_, err = file.WriteAt(make([]byte, file.Layout.Size(0)), 0)
	check(t, errors.Join(err, file.Close()))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, contents := reopen(t, v)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 10e6 || contents.Chunks.CountWithout() != 1 {
		t.Errorf("finding %d chunks takes %d bytes", contents.Chunks.CountWithout(), took)
	}
}

func TestAResultWithExactValuesIsFetchedInItsOwnChunksAcrossARestart(t *testing.T) {
	receipt := &pb.Receipt{Step: 7, Values: 70_000, ResultBits: uint32(quantize.OneBit), Exact: &pb.ValueSpan{From: 16_000, To: 40_000}}
	layout := allreduce.LayoutOf(receipt, vector.ChunkValues)
	data := make([]byte, layout.Bytes())
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	fingerprint, err := vector.Scan(bytes.NewReader(data), layout, func(int, []byte) error { return nil })
	check(t, err)
	digest := fingerprint.Digest()
	receipt.Digest = digest[:]

	v := checkpointstore.Store{Dir: t.TempDir()}
	file, err := v.Create(allreduce.SnapshotOf(receipt, vector.ChunkValues))
	check(t, err)
	defer file.Close()
	for chunk := range layout.Chunks() {
		_, err := file.WriteAt(data[layout.Offset(chunk):layout.Offset(chunk+1)], layout.Offset(chunk))
		check(t, err)
		if _, contents := reopen(t, v); contents.Chunks.CountWithout() != chunk+1 {
			t.Fatalf("of %d chunks, %d are found", chunk+1, contents.Chunks.CountWithout())
		}
	}
	check(t, file.Seal())
	found, contents := reopen(t, v)
	read := make([]byte, len(data))
	if _, err := found.Checked(contents).ReadAt(read, 0); err != nil || !contents.Sound || !bytes.Equal(read, data) {
		t.Errorf("%s does not read back: %v", found.Name(), err)
	}
}

func TestAChunkThatIsWrittenAgainLengthensNoSealedFile(t *testing.T) {
	holder, data := save(t, checkpointstore.Store{Dir: t.TempDir()})
	v := checkpointstore.Store{Dir: t.TempDir()}
	fetched, err := v.Create(holder.Snapshot)
	check(t, err)
	defer fetched.Close()
	_, err = fetched.File.WriteAt(data, 0)
	check(t, errors.Join(err, fetched.Seal()))
	reopened, _ := reopen(t, v)
	for _, file := range []*checkpointstore.File{fetched, reopened} {
		_, err := file.WriteAt(data[:file.Layout.Size(0)], 0)
		if check(t, err); !file.ReadsBack() {
			t.Fatal("it no longer reads back")
		}
	}
}
