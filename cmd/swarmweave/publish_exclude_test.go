package main

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAnExclusionThatTheShellHasExpandedIsRefused(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	testkit.Check(t, os.CopyFS(dir, fstest.MapFS{"a/x": {}, "b/x": {}, "plain": {}, "go.sh": {Mode: 0o700}}))
	testkit.Must(swarmweave(t, dir, "init", "--dir=run", "--values=10", "--address="+testkit.CoordinatorAddress(t)))
	for rest, isSlip := range map[string]bool{
		" a b python train.py": true, " ./a/ ./b/ python train.py": true, " a plain b python": true, " a go.sh python": true,
		" a python train.py": false, " a ./go.sh": false, "=a b": false, " a python --exclude a b": false,
	} {
		said, _ := command(t.Context(), dir, strings.Fields("publish . --dir=run --by=Ada --dry-run --exclude"+rest)...).CombinedOutput()
		if strings.Contains(string(said), "second match") != isSlip {
			t.Errorf("--exclude%s: %s", rest, said)
		}
	}
}
