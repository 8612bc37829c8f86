package peer

import (
	"errors"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/trainer"
)

// No earlier reply and no earlier life has a say, so neither a move there and back nor a restart can mislead the peer.
func TestValuesThatNameNoStageCountOnlyWhereOneIsPossible(t *testing.T) {
	for name, c := range map[string]struct {
		hasSiblings, pipelined bool
		tasked                 *pb.Position
		code                   string
		stage                  uint32
	}{
		"the only stage":          {},
		"one of several":          {hasSiblings: true, code: trainer.CodeBadRequest},
		"after the step's tasks":  {hasSiblings: true, pipelined: true, tasked: &pb.Position{Stage: 1, Step: 2}, stage: 1},
		"after an earlier step's": {hasSiblings: true, pipelined: true, tasked: &pb.Position{Step: 0}, code: trainer.CodeStale},
		"after an earlier life's": {hasSiblings: true, pipelined: true, code: trainer.CodeStale},
	} {
		p, order := isolatedPeer(t), soundOrder(1, 2)
		order.Schedule.HasSiblings, order.Schedule.Pipelined = c.hasSiblings, c.pipelined
		p.obey(order)
		p.tasked[0] = c.tasked
		handIn := &call{Peer: p, held: p.state, Request: trainer.Request{Op: trainer.OpAverage, Step: 2, Weight: 1}, ctx: t.Context(), began: time.Now()}
		refusal, _ := errors.AsType[*trainer.Error](handIn.checkStageless())
		if refusal != nil && refusal.Code != c.code || refusal == nil && (c.code != "" || *handIn.Stage != c.stage) {
			t.Errorf("%s: the hand-in is for stage %v, and gets %v", name, handIn.Stage, refusal)
		}
	}
}
