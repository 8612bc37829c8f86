package checkpointstore_test

import (
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func saveSketched(t *testing.T) (checkpointstore.Store, *checkpointstore.File) {
	store, input := checkpointstore.Store{Dir: filepath.Join(t.TempDir(), "state")}, filepath.Join(t.TempDir(), "input")
	testkit.Check(t, os.WriteFile(input, []byte("weights"), 0o600))
	opened := testkit.Must(os.Open(input))
	defer opened.Close()
	file, _, err := store.Save(opened, 7, &pb.Mark{Step: 3}, &pb.Sketch{Parts: []*pb.Sketch_Part{{Values: []float32{1}}}}, func() error { return nil })
	testkit.Check(t, err)
	return store, file
}

func TestAStateWhoseSketchIsLostOrUnreadableStaysInDoubt(t *testing.T) {
	for _, unreadable := range []bool{false, true} {
		store, file := saveSketched(t)
		sketch := filepath.Join(store.Dir+"-sketches", filepath.Base(file.Name()))
		if testkit.Check(t, os.Remove(sketch)); unreadable {
			testkit.Check(t, os.Mkdir(sketch, 0o700))
		}
		if found := store.Files()[0].Snapshot; found.Sketch == nil {
			t.Errorf("unreadable is %v, and the state passes for vouched", unreadable)
		}
	}
}

func TestWhatHasBorneAStateOutOutlastsARestart(t *testing.T) {
	for _, agreed := range []bool{false, true} {
		store, file := saveSketched(t)
		file.Vouch(&pb.Snapshot{Agreed: agreed})
		if found := store.Files()[0].Snapshot; found.Sketch != nil || found.Agreed != agreed {
			t.Errorf("agreed is %v, and it finds %v", agreed, found)
		}
	}
}

// A copy that passed for its holder's own would be a second key's word for the same bytes.
func TestWhereAStateCameFromOutlastsARestart(t *testing.T) {
	for _, want := range []*pb.Snapshot{{}, {Copied: true}, {GivenBy: 0xab12}, {GivenBy: 7, Disowned: true}, {Copied: true, WordStep: 9}} {
		store := checkpointstore.Store{Dir: filepath.Join(t.TempDir(), "state")}
		want.SizeBytes, want.Digest = 4, make([]byte, 32)
		testkit.Must(store.Create(want)).Close()
		if found := store.Files(); len(found) != 1 || !proto.Equal(found[0].Snapshot, want) {
			t.Errorf("of %v, it finds %v", want, store.List())
		}
	}
}

func TestTheTraceOfAStateInDoubtOutlastsARestartUntilItIsTakenBack(t *testing.T) {
	store, file := saveSketched(t)
	for _, as := range []*pb.Snapshot{{Traced: true, WordStep: 2}, {}} {
		as.Sketch = file.Snapshot.Sketch
		file.Vouch(as)
		if found := store.Files()[0].Snapshot; found.Sketch == nil || found.Traced != as.Traced || found.WordStep != as.WordStep {
			t.Errorf("of %v, it finds %v", as, found)
		}
	}
}
