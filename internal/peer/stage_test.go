package peer

import (
	"testing"

	"github.com/commonweal/swarmweave/trainer"
)

func TestAStatusIsWordOfAMoveOnlyBeforeTheFirstStepIsOver(t *testing.T) {
	p := &Peer{}
	for _, told := range []struct {
		step          uint64
		stage, wanted int
	}{{1, 0, 0}, {1, 1, 1}, {2, 0, 1}} {
		asking := &call{Peer: p, emit: func(trainer.Reply) {}}
		asking.conclude(trainer.Reply{Status: &trainer.Status{Joined: true, Step: told.step, Stage: told.stage}}, nil)
		handIn := &call{Peer: p, Request: trainer.Request{Op: trainer.OpAverage, Weight: 1}}
		if handIn.presumeStage(); int(*handIn.Stage) != told.wanted {
			t.Errorf("after %+v, values are taken to be for stage %d", told, *handIn.Stage)
		}
	}
}
