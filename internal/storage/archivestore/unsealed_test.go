package archivestore_test

import (
	"os"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAStateThatIsStillBeingComparedIsNotExported(t *testing.T) {
	a := newArchive(t)
	testkit.Check(t, a.SetStages(1))
	a.save(0, 16, "w")
	path := a.save(0, 32, "w")
	data := testkit.Must(os.ReadFile(path))
	model := testkit.Must(a.Model())
	named := proto.CloneOf(model.Stages[0].Snapshot)
	model.Close()
	testkit.Check(t, os.Remove(path))
	named.GivenBy = 7
	fetched := testkit.Must(a.Snapshots().Create(named))
	defer fetched.Close()
	testkit.Must(fetched.WriteAt(append(data, make([]byte, fetched.Layout.Bytes()-int64(len(data)))...), 0))
	wantStep := func(want uint64, choice archivestore.Choice) {
		t.Helper()
		model := testkit.Must(a.Choose(choice))
		defer model.Close()
		if model.Step != want {
			t.Errorf("with %+v, it exports step %d", choice, model.Step)
		}
	}
	wantStep(16, archivestore.Choice{})
	wantStep(32, archivestore.Choice{Trust: []uint64{7}})
	testkit.Check(t, fetched.Seal())
	wantStep(32, archivestore.Choice{})
}
