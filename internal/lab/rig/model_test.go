package rig

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

func TestATraineeTakesAStateOnlyWithItsOwnBytesAndTheReplysSum(t *testing.T) {
	const stateMB, state = 0.01, history.State(77)
	path := filepath.Join(t.TempDir(), "state")
	testkit.Check(t, state.WriteFile(path, stateMB))
	data := testkit.Must(os.ReadFile(path))
	sum := vector.Sum(data, 0)
	read := func(sum uint64) history.State {
		return testkit.Must(readGiven(&trainer.State{Path: path, Sum: fmt.Sprintf("%016x", sum)}, stateMB))
	}
	if read(sum) != state || read(sum+1) != history.Damaged {
		t.Errorf("with its sum it reads %d, and with another %d", read(sum), read(sum+1))
	}
	if testkit.Check(t, os.WriteFile(path, append(data, 0, 0, 0, 0), 0o600)); read(sum) != history.Damaged {
		t.Error("it takes a file that is too long")
	}
}
