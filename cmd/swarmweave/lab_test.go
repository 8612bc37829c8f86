package main

import (
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestOnlyTheLabsOwnHelpListsItsCommands(t *testing.T) {
	t.Parallel()
	if printed := testkit.Must(swarmweave(t, t.TempDir(), "--help")); strings.Contains(printed, "\n  lab") || !strings.Contains(printed, "\n  plan ") {
		t.Errorf("a volunteer's help must have plan, and no lab:\n%s", printed)
	}
	if printed := testkit.Must(swarmweave(t, t.TempDir(), "lab", "--help")); !strings.Contains(printed, "\n  lab run ") {
		t.Errorf("the lab's help lacks its commands:\n%s", printed)
	}
}
