package main

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestARollbackInAStoppedRunSaysHowToHaveAStuckTrainerWait(t *testing.T) {
	for state, want := range map[string]bool{observe.Stopped: true, observe.Paused: false} {
		var rollback rollbackCommand
		rollback.Dir = testkit.Must(os.MkdirTemp("", "ended-")) // t.TempDir may be too long for a socket
		t.Cleanup(func() { os.RemoveAll(rollback.Dir) })
		testkit.Check(t, ledger.Init(rollback.Dir, testkit.CoordinatorAddress(t), &pb.Settings{Values: 10, Stages: 1, GroupMin: 1, GroupMax: 4, DeadlineMs: 1000}))
		playCoordinator(t, rollback.Dir, func(*http.Request) any {
			return observe.Overview{InTouch: true, Health: observe.Health{Verdict: state}}
		})
		if err := rollback.Run(t.Context()); err == nil || strings.Contains(err.Error(), "swarmweave pause") != want {
			t.Errorf("in a run that is %s, it gives %v", state, err)
		}
	}
}
