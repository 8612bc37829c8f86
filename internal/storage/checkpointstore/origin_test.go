package checkpointstore_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

var sketch = &pb.Sketch{Parts: []*pb.Sketch_Part{{Values: []float32{1}}}}

func saveSketched(t *testing.T) (checkpointstore.Store, *checkpointstore.File) {
	store, input := checkpointstore.Store{Dir: filepath.Join(t.TempDir(), "state")}, filepath.Join(t.TempDir(), "input")
	testkit.Check(t, os.WriteFile(input, []byte("weights"), 0o600))
	opened := testkit.Must(os.Open(input))
	defer opened.Close()
	file, _, err := store.Save(opened, 7, &pb.Mark{Step: 3}, sketch, func() error { return nil })
	testkit.Check(t, err)
	return store, file
}

func TestASaveIsOwnAndHasItsSketchAfterARestartAndAfterADeletion(t *testing.T) {
	store, file := saveSketched(t)
	for range 2 {
		if found, contents := reopen(t, store); found.Origin != checkpointstore.Own || !proto.Equal(found.Sketch, sketch) || !contents.Sound {
			t.Errorf("it finds origin %d and the sketch %v", found.Origin, found.Sketch)
		}
		testkit.Check(t, os.RemoveAll(filepath.Dir(store.Dir)))
		file = testkit.Must(file.Reopen())
	}
}

// A copy that passed for its holder's own would be a second computation.
func TestAFetchedFileNeverPassesForOwn(t *testing.T) {
	_, saved := saveSketched(t)
	store := checkpointstore.Store{Dir: t.TempDir()}
	file := testkit.Must(store.Create(saved.Snapshot))
	testkit.Must(file.WriteAt([]byte("weights\x00"), 0))
	testkit.Check(t, file.Seal())
	if found, contents := reopen(t, store); found.Origin != checkpointstore.Fetched || !contents.Sound {
		t.Errorf("it finds origin %d", found.Origin)
	}
}

func TestWhatAnOlderReleaseHadNotSealedIsNeverInherited(t *testing.T) {
	_, saved := saveSketched(t)
	store := checkpointstore.Store{Dir: t.TempDir()}
	file := testkit.Must(store.Create(saved.Snapshot))
	testkit.Must(file.WriteAt([]byte("weights\x00"), 0))
	testkit.Check(t, os.Rename(file.Name(), strings.Replace(file.Name(), "fetched-", "from-ab-", 1)))
	file, _ = reopen(t, store)
	testkit.Check(t, file.Seal())
	if found, contents := reopen(t, store); found.Origin != checkpointstore.Fetched || !contents.Sound {
		t.Errorf("it finds origin %d", found.Origin)
	}
}

func TestAnOlderReleasesFileIsInheritedOnlyIfThatHadBorneItOut(t *testing.T) {
	for _, c := range []struct {
		inName  string
		records []string
		want    checkpointstore.Origin
	}{
		{"", nil, checkpointstore.Inherited},
		{"from-ab12-copied-", []string{".word"}, checkpointstore.Inherited},
		{"", []string{""}, checkpointstore.Unconfirmed},
		{"doubted-", nil, checkpointstore.Unconfirmed},
		{"doubted-", []string{".vouched"}, checkpointstore.Inherited},
		{"", []string{".opposed"}, checkpointstore.Unconfirmed},
		{"", []string{".voided"}, checkpointstore.Unconfirmed},
		{"", []string{".voided", ".agreed"}, checkpointstore.Inherited},
		{"", []string{".revoked", ".agreed"}, checkpointstore.Unconfirmed},
		{"", []string{".revoked", ".twice"}, checkpointstore.Inherited},
	} {
		store, file := saveSketched(t)
		name := strings.Replace(filepath.Base(file.Name()), "own-", c.inName, 1)
		testkit.Check(t, os.Rename(file.Name(), filepath.Join(store.Dir, name)))
		testkit.Check(t, os.Remove(filepath.Join(store.Dir+"-sketches", filepath.Base(file.Name()))))
		for _, ending := range c.records {
			testkit.Check(t, os.WriteFile(filepath.Join(store.Dir+"-sketches", name+ending), nil, 0o600))
		}
		if found, contents := reopen(t, store); found.Origin != c.want || !contents.Sound {
			t.Errorf("%q with %q has origin %d", c.inName, c.records, found.Origin)
		}
	}
}
