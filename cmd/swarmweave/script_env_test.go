package main

import (
	"os"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAScriptsThreadsSpinOnlyIfItsOwnerSaysSo(t *testing.T) {
	const passive = "OMP_WAIT_POLICY=PASSIVE"
	t.Setenv("OMP_WAIT_POLICY", "ACTIVE")
	if env := scriptEnv(); slices.Contains(env, passive) || !slices.Contains(env, "OMP_WAIT_POLICY=ACTIVE") {
		t.Error("the owner's choice is overruled")
	}
	testkit.Check(t, os.Unsetenv("OMP_WAIT_POLICY"))
	if !slices.Contains(scriptEnv(), passive) {
		t.Error("they spin by default")
	}
}
