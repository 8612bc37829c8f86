package recipe_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAnUpgradedRunsEditionAddsNothingToItsModel(t *testing.T) {
	testkit.KnownBug(t, "an-upgraded-run-takes-an-added-key", "another model is accepted")
	before := &pb.Recipe_Stage{Settings: map[string]string{"config.rope_theta": "10000"}}
	theirs := &pb.Recipe_Stage{Settings: map[string]string{"config.rope_theta": "10000", "config.is_causal": "false"}}
	if recipe.KeepsModel(theirs, before) == nil {
		t.Error("another model is accepted")
	}
}
