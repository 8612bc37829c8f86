package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestTheOrganisersWordReachesTheCoordinator(t *testing.T) {
	t.Parallel()
	for _, word := range []string{"--up-to-date", "--force"} {
		dir := testkit.Must(os.MkdirTemp("", "word-")) // t.TempDir may be too long for a socket
		t.Cleanup(func() { os.RemoveAll(dir) })
		testkit.Must(swarmweave(t, dir, "init", "--dir=run", "--values=10", "--address="+testkit.CoordinatorAddress(t)))
		start(t, dir, "run", "coordinator", word)
		testkit.Eventually(t, word+" used", func() bool {
			used, _ := os.ReadFile(filepath.Join(dir, "run", "used-word"))
			return string(used) == word
		})
	}
}
