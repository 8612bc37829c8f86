package conductor

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

func newDeepScript(t *testing.T) *script {
	s := newOverlappingScript(t)
	s.config.Plans[0].Controls = controls.First(wire.Level11)
	s.takeOver()
	return s
}

func TestANewLeaderJudgesPassesOnTheStateOfThreeStepsBefore(t *testing.T) {
	for state, cause := range map[float32]step.Cause{1: "", 9: step.Tainted} {
		s := newDeepScript(t)
		for after := range uint64(2) {
			s.show(0, after, float32(1+after))
			s.show(1, after, float32(1+after))
			s.finishStep()
		}
		for seat, p := range s.peers {
			s.show(seat, 0, state)
			p.sketch = sketchOf(3)
		}
		s.takeOver()
		if s.finishStep(); s.outcome.Key.GetBase() != 0 || s.outcome.Cause != string(cause) {
			t.Errorf("after passes on the state %v, the receipt is %v", state, s.outcome)
		}
	}
}

func TestAThirdRequestDoesNotShowThatItsTrainerGoesOn(t *testing.T) {
	s := newDeepScript(t)
	s.peers[0].hand.WorksAhead, s.partner.hand.WorksAhead = true, true
	s.finishStep()
	s.peers[0].dead, s.peers[1].dead, s.partner.hand, s.outcome = true, true, &Hand{IsAbsent: true}, nil
	s.partner.edit = func(r *pb.Report) { r.Work.Asks = []*pb.Ask{{Step: 3, Stage: 1, Base: new(uint64), Serves: true}} }
	if s.play(3*scriptedHardEnd, waiting); s.outcome != nil {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAStepThatWasBegunAheadInAnotherShapeIsCancelled(t *testing.T) {
	s := newOverlappingScript(t)
	s.peers[0].hand.WorksAhead, s.partner.hand.WorksAhead = true, true
	s.finishStep()
	s.settings.Pipeline.Microbatches++
	s.takeOver()
	if s.finishStep(); s.outcome.Cause != string(step.Cancelled) {
		t.Errorf("the receipt is %v", s.outcome)
	}
}
