package resultstore_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/storage/movable"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/smalldisk"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const average = "some average"

func plain(sizeBytes int) vector.Layout {
	return vector.Layout{Values: sizeBytes / vector.ValueBytes, ChunkValues: vector.ChunkValues}
}

func open(t *testing.T, dir string) (*resultstore.Store, []*resultstore.File) {
	t.Helper()
	s, files, err := resultstore.Open(filepath.Join(dir, "results"))
	testkit.Check(t, err)
	t.Cleanup(s.Close)
	return s, files
}

func write(t *testing.T, s *resultstore.Store, step uint64) *resultstore.File {
	t.Helper()
	f, err := s.New(step, plain(len(average)))
	testkit.Check(t, err)
	t.Cleanup(func() { f.Close() })
	testkit.Must(f.WriteAt([]byte(average), 0))
	return f
}

func wantAverage(t *testing.T, r io.Reader) {
	t.Helper()
	if data, err := io.ReadAll(r); err != nil || string(data) != average {
		t.Errorf("read %q, %v", data, err)
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func TestResultsOutliveARestartAndLitterDoesNot(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, dir)
	result := write(t, s, 7)
	s.Flush()
	testkit.Check(t, result.Keep())
	litter := filepath.Join(s.Dir(), "spill-1.swarmweave")
	testkit.Check(t, os.WriteFile(litter, nil, 0o600))
	s.Close()

	_, files := open(t, dir)
	if len(files) != 1 || files[0].Step != 7 || exists(litter) {
		t.Fatalf("found %v; the litter is there: %v", files, exists(litter))
	}
	defer files[0].Close()
	wantAverage(t, files[0])
}

func TestAttemptsAtOneStepHaveFilesOfTheirOwn(t *testing.T) {
	s, _ := open(t, t.TempDir())
	if first, second := write(t, s, 7), write(t, s, 7); first.Name() == second.Name() || !filepath.IsAbs(first.Name()) {
		t.Errorf("the files are %s and %s", first.Name(), second.Name())
	}
}

func TestATrainerCanGoOnReadingARemovedResult(t *testing.T) {
	s, _ := open(t, t.TempDir())
	result := write(t, s, 1)
	trainers := testkit.Must(movable.Open(result.Name()))
	defer trainers.Close()
	result.Remove()
	testkit.Eventually(t, "the file removed", func() bool { return !exists(result.Name()) })
	wantAverage(t, trainers)
}

func TestOnAFullDiskAResultCanBeReadButNotKept(t *testing.T) {
	dir := smalldisk.New(t, 1<<20)
	s, _ := open(t, dir)
	free := smalldisk.Fill(t, dir)
	spare := write(t, s, 1)
	wantAverage(t, spare)
	if err := spare.Keep(); err == nil || !strings.Contains(err.Error(), "full") {
		t.Errorf("Keep gave %v", err)
	}

	free()
	testkit.Check(t, write(t, s, 2).Keep())
	if s.Close(); exists(spare.Name()) {
		t.Error("the result stays in memory after the store has closed")
	}
}

func TestAKeptResultOfAStepThatWasGivenUpIsSetAside(t *testing.T) {
	dir := t.TempDir()
	before, _ := open(t, dir)
	testkit.Check(t, testkit.Must(before.New(8, plain(4))).Keep())
	s, files := open(t, dir)
	aside := filepath.Join(dir, "aside")
	s.Spare(resultstore.Undone{Has: func(step uint64) bool { return step > 7 }, Dir: aside})
	for _, step := range []uint64{7, 9} {
		files = append(files, testkit.Must(s.New(step, plain(4))))
		testkit.Check(t, files[len(files)-1].Keep())
	}
	for _, f := range append(files, testkit.Must(s.New(10, plain(4)))) {
		f.Remove()
	}
	if found, _ := os.ReadDir(aside); len(found) != 2 || !strings.HasPrefix(found[0].Name(), "step-8-") || !strings.HasPrefix(found[1].Name(), "step-9-") {
		t.Errorf("it has set %v aside", found)
	}
}

func TestATrainerCannotWriteToAResult(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, dir)
	result, decoded := write(t, s, 1), testkit.Must(s.NewScratch(4))
	defer decoded.Close()
	wantReadOnly := func(f *resultstore.File) {
		t.Helper()
		if mode := testkit.Must(os.Stat(f.Name())).Mode(); mode&0o222 != 0 {
			t.Error("it can be written to:", mode)
		}
		testkit.Must(f.WriteAt([]byte("mend"), 0))
	}
	wantReadOnly(result)
	wantReadOnly(decoded)
	_, files := open(t, dir)
	defer files[0].Close()
	wantReadOnly(files[0])
}

func TestASmallDiskHasNoSlackLongBeforeItIsFull(t *testing.T) {
	if s, _ := open(t, smalldisk.New(t, 64<<20)); s.HasSlack() {
		t.Error("it has")
	}
}

func TestAnOlderReleasesResultsOpenOnceTheyAreMigrated(t *testing.T) {
	dir := t.TempDir()
	s, _ := open(t, dir)
	result := write(t, s, 7)
	result.Close()
	testkit.Check(t, os.Rename(result.Name(), strings.TrimSuffix(result.Name(), resultstore.Suffix)))
	testkit.Check(t, resultstore.Migrate(s.Dir()))
	_, files := open(t, dir)
	if len(files) != 1 || files[0].Step != 7 {
		t.Fatalf("found %v", files)
	}
	defer files[0].Close()
	wantAverage(t, files[0])
}

func TestACodedResultWithExactValuesIsCutAlikeAfterARestart(t *testing.T) {
	dir, layout := t.TempDir(), plain(4*70_000).Quantized(quantize.OneBit)
	layout.Exact = quantize.Span{From: 16_000, To: 40_000}
	s, _ := open(t, dir)
	result := testkit.Must(s.New(7, layout))
	defer result.Close()
	testkit.Check(t, result.Keep())
	want := testkit.Must(vector.Scan(result, layout, func(int, []byte) error { return nil })).Digest()

	_, files := open(t, dir)
	defer files[0].Close()
	if _, found, err := files[0].Inspect(t.Context()); err != nil || files[0].Step != 7 || found.Digest() != want {
		t.Errorf("%s is found with another digest: %v", files[0].Name(), err)
	}
}
