package partstore_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/storage/partstore"
	"github.com/commonweal/swarmweave/internal/storage/quota"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/smalldisk"
	"github.com/commonweal/swarmweave/internal/vector"
)

const chunkBytes = vector.ChunkValues * vector.ValueBytes

// content is what chunk i holds. Odd ones are short.
func content(i int) []byte { return bytes.Repeat([]byte{byte(i + 1)}, chunkBytes-i%2*1000) }

func put(s *partstore.Store, i int) error {
	return s.Put(member.Key{Chunk: i}, content(i), vector.Checksum(content(i)))
}

func newStore(t *testing.T, dir string, budgetBytes int64, chunks int) *partstore.Store {
	s := partstore.New(dir, budgetBytes)
	t.Cleanup(func() {
		s.Close()
		testkit.Eventually(t, "the spill file removed", func() bool { return len(spills(dir)) == 0 })
	})
	for i := range chunks {
		testkit.Check(t, put(s, i))
	}
	return s
}

func spills(dir string) []string { return testkit.Must(filepath.Glob(filepath.Join(dir, "spill-*"))) }

// wantHeld checks, for each chunk in turn, whether the store gives it back.
func wantHeld(t *testing.T, s *partstore.Store, held ...bool) {
	t.Helper()
	for i, want := range held {
		if data, ok := s.Get(member.Key{Chunk: i}); ok != want || (ok && !bytes.Equal(data, content(i))) {
			t.Errorf("chunk %d: got %d bytes and %v, want %v", i, len(data), ok, want)
		}
	}
}

func TestOnlyWhatExceedsTheBudgetSpills(t *testing.T) {
	dir := t.TempDir()
	s := newStore(t, dir, 2*chunkBytes+100, 2)
	if len(spills(dir)) > 0 {
		t.Error("spilled within the budget")
	}
	for _, i := range []int{2, 3, 4, 0, 2} { // the last two again, which must take no more room
		testkit.Check(t, put(s, i))
	}
	wantHeld(t, s, true, true, true, true, true, false)
	if size := testkit.Must(os.Stat(spills(dir)[0])).Size(); size != 3*chunkBytes {
		t.Errorf("spilled %d bytes, want three chunks", size)
	}
}

func TestPutKeepsACopy(t *testing.T) {
	s, data := newStore(t, t.TempDir(), chunkBytes, 0), content(0)
	testkit.Check(t, s.Put(member.Key{}, data, vector.Checksum(data)))
	clear(data)
	wantHeld(t, s, true)
}

func TestDamageIsNoticedAndCanBeMended(t *testing.T) {
	dir := t.TempDir()
	s := newStore(t, dir, 0, 3)
	spill := testkit.Must(os.OpenFile(spills(dir)[0], os.O_WRONLY, 0))
	defer spill.Close()
	testkit.Must(spill.WriteAt([]byte{0xff}, 77))
	testkit.Check(t, spill.Truncate(3*chunkBytes-1))
	wantHeld(t, s, false, true, false)

	testkit.Check(t, put(s, 0))
	testkit.Check(t, put(s, 2))
	wantHeld(t, s, true, true, true)
}

func TestAFullDiskCostsOnlyTheChunksThatDoNotFit(t *testing.T) {
	dir := smalldisk.New(t, 1<<20)
	s := newStore(t, dir, chunkBytes, 3)
	free := smalldisk.Fill(t, dir)
	if put(s, 3) == nil {
		t.Error("a full disk took a chunk")
	}
	wantHeld(t, s, true, true, true, false)

	free()
	testkit.Check(t, put(s, 3))
	wantHeld(t, s, true, true, true, true)
}

func TestSpillsTakeAQuarterOfAQuota(t *testing.T) {
	dir := t.TempDir()
	s := newStore(t, dir, 0, 0)
	s.Quota = &quota.Quota{Dir: dir, LimitBytes: 8 * chunkBytes}
	for i := range 3 {
		if err := put(s, i); errors.Is(err, quota.ErrExceeded) != (i == 2) {
			t.Errorf("chunk %d: %v", i, err)
		}
	}
	wantHeld(t, s, true, true, false)
}

func TestADeletedChunkMakesRoomInMemoryAndOnDisk(t *testing.T) {
	dir := t.TempDir()
	s := newStore(t, dir, 2*chunkBytes, 4)
	size := func() int64 { return testkit.Must(os.Stat(spills(dir)[0])).Size() }
	before := size()
	for _, i := range []int{0, 2, 9} {
		s.Delete(member.Key{Chunk: i})
	}
	testkit.Check(t, put(s, 4))
	testkit.Check(t, put(s, 5))
	wantHeld(t, s, false, true, false, true, true, true)
	if after := size(); after > before {
		t.Errorf("the spill file grew from %d to %d bytes", before, after)
	}
}

func TestAClosedStoreGivesItsMemoryBack(t *testing.T) {
	budget := partstore.NewBudget(chunkBytes)
	for range 3 {
		dir := t.TempDir()
		s := budget.NewStore(dir)
		if testkit.Check(t, put(s, 0)); len(spills(dir)) > 0 {
			t.Fatal("spilled within the budget")
		}
		s.Close()
	}
}
