package peer

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/trainer"
)

func TestATrainerIsAwayOnlyBetweenItsFirstCallAndItsLast(t *testing.T) {
	p := isolatedPeer(t)
	isAway := func() bool { return p.state.Away(time.Now().Add(time.Hour)) >= time.Hour }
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
		if p.status().AwaitsTrainer != (i < 2) {
			t.Errorf("before call %d it awaits a trainer: %v", i, i >= 2)
		}
		over := p.state.attend(c.Request)
		during := isAway()
		if over(); during != c.during || isAway() != c.after {
			t.Errorf("it is away during call %d: %v, and after it: %v", i, during, isAway())
		}
	}
}

func TestATrainerMissesOnlyTheCommitsSinceItsLastCall(t *testing.T) {
	p := isolatedPeer(t)
	p.core.Decide(&pb.Receipt{Step: 1})
	p.state.attend(trainer.Request{Op: trainer.OpAverage})()
	p.core.Decide(&pb.Receipt{Step: 2, Aborted: "too few"})
	p.core.Decide(&pb.Receipt{Step: 3})
	if missed := p.status().TrainerMissedSteps; missed != 1 {
		t.Errorf("it has missed %d", missed)
	}
}

func TestOneStagesScriptHidesNoHangOfAnothers(t *testing.T) {
	p := isolatedPeer(t)
	p.archivist = p.newArchivist()
	p.archivist.store.Dir = t.TempDir()
	p.archivist.copies.Stage(1)
	hung, waiting := p.archivist.stages[0], p.archivist.stages[1]
	hung.Attend(trainer.OpCatchUp, false)(time.Now().Add(-time.Hour))
	defer waiting.attend(trainer.Request{Op: trainer.OpCatchUp})()
	if awayS := p.status().TrainerAwayS; awayS < time.Hour.Seconds() {
		t.Errorf("it has been away for %v s", awayS)
	}
}
