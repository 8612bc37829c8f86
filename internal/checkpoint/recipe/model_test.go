package recipe_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAnUpgradedRunsEditionAddsNothingToItsModel(t *testing.T) {
	before := &pb.Recipe_Stage{Settings: map[string]string{"config.rope_theta": "10000"}}
	theirs := &pb.Recipe_Stage{Settings: map[string]string{"config.rope_theta": "10000", "config.is_causal": "false"}}
	if recipe.KeepsModel(theirs, before) == nil || recipe.KeepsModel(before, theirs) == nil {
		t.Error("another model is accepted")
	}
}
