package coordinator

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAFounderIsToldOfOneRecipeThoughAnotherArrivesMeanwhile(t *testing.T) {
	config := ledger.Config{Dir: t.TempDir()}
	testkit.Check(t, ledger.Init(config.Dir, testkit.CoordinatorAddress(t), &pb.Settings{Stages: 1, GroupMin: 1, GroupMax: 1, DeadlineMs: 1e4}))
	c := &Coordinator{ledger: testkit.Must(ledger.Open(t.Context(), config))}
	defer c.ledger.Close()

	before := testkit.Must(c.ledger.Recipe(t.Context()))
	after := testkit.Must(c.ledger.ChangeRecipe(t.Context(), func(*pb.Recipe) *pb.Recipe {
		return &pb.Recipe{Stages: []*pb.Recipe_Stage{{Tensors: []*pb.Tensor{{Name: "w", Shape: []uint64{4096}}}}}}
	}))
	if told := c.describeRun(before); told.Values != 0 || len(told.Missing) != 1 {
		t.Errorf("one that read no recipe is told %v", told)
	}
	if told := c.describeRun(after); told.Values < 4096 || len(told.Missing) != 0 {
		t.Errorf("one that read the recipe is told %v", told)
	}
}
