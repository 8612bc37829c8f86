package outside_test

import (
	"fmt"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// The archive is killed too, at once, so that it has only what the commit waited for.
func TestTheStepsBeforeAnyIsSavedOutliveTheDiskOfTheirOnlyMember(t *testing.T) {
	for _, c := range []struct {
		steps        int
		firstWeights string
	}{{1, "named by the ledger"}, {3, "named by the ledger"}, {1, "made by every trainer"}, {3, "made by every trainer"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t, testkit.CoordinatorAddress(t))
			ada, archive := s.join("ada", 1), s.startArchive("0")
			if c.firstWeights == "named by the ledger" {
				testkit.Must(ada.CheckRecipe(s.ctx, trainer.Recipe{Tensors: []trainer.Tensor{{Name: "w", Shape: []uint64{values}}}, Settings: map[string]string{"lr": "1"}}))
			}
			for reply := testkit.Must(ada.CatchUp(s.ctx)); !reply.Current; reply = testkit.Must(ada.CatchUp(s.ctx)) {
				if ada.State, ada.History = (&trainer.State{}), reply.History; reply.Save {
					testkit.Check(t, ada.Save(s.ctx, weightsFile(t, values)))
					ada.State = nil
				}
			}
			s.awaitStatus("has a copy of 0 of")
			for range c.steps {
				receipt := s.wantCommit(ada)
				ada.State, ada.History = &trainer.State{Step: s.step}, receipt.History
			}
			killAll(ada.process, archive)
			s.startArchive("0")
			s.reach(s.join("ben", 2))
			s.wantRefusal("no step of which", "export", "--dir=archive", "model")
		})
	}
}
