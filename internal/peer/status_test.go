package peer

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/trainer"
)

func TestATrainerIsAwayOnlyBetweenItsFirstCallAndItsLast(t *testing.T) {
	p := isolatedPeer(t)
	isAway := func() bool { return p.attendance.away(time.Now().Add(time.Hour)) >= time.Hour }
	for i, c := range []struct {
		trainer.Request
		during, after bool
	}{
		{trainer.Request{Op: trainer.OpStatus}, false, false},
		{trainer.Request{Op: trainer.OpAverage}, false, true},
		{trainer.Request{Op: trainer.OpStatus}, true, true},
		{trainer.Request{Op: trainer.OpCatchUp, Last: true}, false, false},
		{trainer.Request{Op: trainer.OpSave}, false, false},
		{trainer.Request{Op: trainer.OpCatchUp}, false, true},
	} {
		over := p.attend(c.Request)
		during := isAway()
		if over(); during != c.during || isAway() != c.after {
			t.Errorf("it is away during call %d: %v, and after it: %v", i, during, isAway())
		}
	}
}
