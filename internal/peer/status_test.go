package peer

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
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

func TestATrainerMissesOnlyTheCommitsSinceItsLastCall(t *testing.T) {
	p := isolatedPeer(t)
	p.attendance.note(&pb.Receipt{})
	p.attend(trainer.Request{Op: trainer.OpAverage})()
	p.attendance.note(&pb.Receipt{Aborted: "too few"})
	if p.attendance.note(&pb.Receipt{}); p.attendance.missed != 1 {
		t.Errorf("it has missed %d", p.attendance.missed)
	}
}
