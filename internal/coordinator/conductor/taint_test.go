package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/alarm"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
)

// show has a seat's trainer ask for a step on the state after some step, and hand in with the same sketch.
func (s *script) show(seat int, after uint64, state float32) {
	p := s.peers[seat]
	p.sketch, p.hand.Sketch, p.hand.Base, p.hand.IsAbsent = sketchOf(state), sketchOf(state), &after, false
}

// newSketchedScript has three replicas that have agreed in step 1, and have yet to ask for the next.
func newSketchedScript(t *testing.T) *script {
	s := newSwiftScript(t, 3)
	for seat := range s.peers {
		s.show(seat, 0, 1)
	}
	s.finishStep()
	for _, p := range s.peers {
		p.hand.IsAbsent = true
	}
	s.outcome = nil
	return s
}

func TestAWrongUpdateCostsNoStepAndItsReplicaIsNamed(t *testing.T) {
	for _, hasCells := range []bool{true, false} {
		s := newSketchedScript(t)
		s.show(0, 1, 9)
		s.peers[0].hand.IsIdle, s.peers[0].idle = !hasCells, !hasCells
		s.play(time.Second, waiting)
		s.show(1, 1, 2)
		s.play(time.Second, waiting)
		s.show(2, 1, 2)
		s.finishStep()
		if s.checkWhole(); s.outcome.DropOf(1).GetReason() != pb.Drop_REASON_DIVERGED {
			t.Errorf("the receipt is %v", s.outcome)
		}
	}
}

func TestAReplicaWaitsForASecondOnlyUntilThoseAreLate(t *testing.T) {
	s := newSketchedScript(t)
	s.show(0, 1, 2)
	began := s.now
	s.finishStep()
	if s.checkWhole(); s.now.Sub(began) > scriptedDeadline/2+2*time.Second {
		t.Errorf("the step took %v", s.now.Sub(began))
	}
}

func TestTwoThatDifferAreNotTiedWhileAThirdIsApplyingTheLastResult(t *testing.T) {
	s := newSketchedScript(t)
	s.peers[2].standing = &pb.Standing{Trainer: &pb.Position{Step: 1}}
	s.show(0, 1, 9)
	s.peers[0].hand.IsIdle, s.peers[0].idle = true, true
	s.show(1, 1, 2)
	s.play(scriptedDeadline/2+5*time.Second, s.holding)
	s.show(2, 1, 2)
	if s.outcome != nil {
		t.Fatalf("the verdict is %v", s.outcome)
	}
	s.finishStep()
	s.checkWhole()
}

func TestALateReplicasVoteIsAwaitedBesideALoneWorker(t *testing.T) {
	s := newSketchedScript(t)
	s.peers[2].dead, s.peers[1].standing = true, &pb.Standing{Trainer: &pb.Position{}}
	s.show(0, 1, 9)
	for end := s.now.Add(scriptedDeadline); !s.started() && s.now.Before(end); {
		s.play(paceEvery, waiting)
	}
	if s.play(scriptedDeadline/2, s.holding); s.outcome != nil {
		t.Fatalf("before the vote, the verdict is %v", s.outcome)
	}
	s.peers[1].stand(1, 2)
	s.play(scriptedHardEnd, s.holding)
	s.checkTied()
}

func TestATrainerThatHasEndedIsNotAwaited(t *testing.T) {
	s := newSketchedScript(t)
	s.peers[2].dead, s.peers[1].standing, s.seats[1].handedInFor = true, &pb.Standing{Trainer: &pb.Position{}, Unattended: true}, 0
	s.show(0, 1, 2)
	if s.finishStep(); s.outcome.ElapsedMs > 2000 {
		t.Errorf("the receipt is %v", s.outcome)
	}
}

func TestATrainerThatFreezesAheadOfItsUpdateIsNotAwaited(t *testing.T) {
	s := newSketchedScript(t)
	s.peers[2].dead, s.peers[1].standing = true, &pb.Standing{Trainer: &pb.Position{}}
	s.show(0, 1, 2)
	frozen := s.peers[1]
	frozen.idle, frozen.hand = true, &Hand{}
	frozen.edit = func(r *pb.Report) { r.Work.Asks[0].Serves = false }
	if s.finishStep(); s.outcome.ElapsedMs > 2000 {
		t.Errorf("the receipt is %v", s.outcome)
	}
}

func TestWeightsThatChangeAfterTheirStagesVerdictSpoilTheStep(t *testing.T) {
	s := newPipelineScript(t, 3)
	for seat := range s.peers {
		s.show(seat, 0, 1)
	}
	if s.play(scriptedDeadline, s.holding); !s.hasMember(2) {
		t.Fatalf("the verdict is %v", s.outcome)
	}
	s.outcome = nil
	s.peers[2].hand.Sketch, s.peers[2].hand.Waits = sketchOf(2), true
	if s.play(time.Second, s.holding); len(s.receipts) != 2 || s.receipts[1].Cause != "tainted" {
		t.Errorf("the receipts are %v", s.receipts)
	}
}

func TestAReplicaThatIsUnlikeTheArchivesScriptWaitsForItsFellow(t *testing.T) {
	s := newSwiftScript(t, 2)
	s.last, s.audit = &pb.Receipt{Sketch: sketchOf(1)}, audit{id: theArchive, sketch: sketchOf(2)}
	for state, want := range map[float32]alarm.Finding{2: alarm.BorneOut, 9: alarm.Disputed} {
		if got := s.findingOn(1, crew.State{After: s.step - 1, Sketch: sketchOf(state)}); got != want {
			t.Errorf("the finding on the state %v is %v", state, got)
		}
	}
}
