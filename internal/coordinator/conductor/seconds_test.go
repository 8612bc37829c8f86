package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// newLatePair has two replicas that agreed in step 1. The first has handed in for step 2, and the other is still applying the result.
func newLatePair(t *testing.T) (s *script, late *scriptedPeer) {
	last := afterBoth()
	last.Sketch, last.Sketched = sketchOf(0.5), true
	s, _, late = newFaultyPair(t, last)
	late.idle, late.standing = true, &pb.Standing{Trainer: &pb.Position{}, Computes: true}
	return inProduction(s), late
}

func (p *scriptedPeer) stand(step uint64, state float32) {
	p.standing = &pb.Standing{Trainer: &pb.Position{Step: step}, Computes: true, Sketch: sketchOf(state)}
}

func TestAProductionStepWaitsForASecondComputersSketch(t *testing.T) {
	for state, commits := range map[float32]bool{1: true, 2: false} {
		s, late := newLatePair(t)
		s.play(3*scriptedHardEnd, s.holding)
		s.expectWait("two computers agree on")
		late.stand(1, state)
		s.play(scriptedHardEnd, s.holding)
		if s.hasMember(0) != commits || s.outcome.GetSeconded() != commits || (len(s.outcome.GetTie()) == 2) == commits {
			t.Errorf("beside the state %v, the outcome is %v", state, s.outcome)
		}
	}
}

func TestASecondSketchOutlivesItsVoterAndItsLeaderButNotARevocation(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		s := withArchive(inProduction(newScript(t, fastLink, fastLink)))
		s.last.Sketch = sketchOf(0.5)
		s.peers[0].sketch, s.peers[1].idle = sketchOf(1), true
		s.peers[1].stand(s.last.Step, 1)
		s.play(2*time.Second, waiting)
		s.peers[1].dead = true
		if s.takeOver(); isRevoked {
			s.Revoke(2)
		}
		if s.play(scriptedHardEnd, s.holding); s.hasMember(0) == isRevoked {
			t.Errorf("the second is revoked: %v, and the outcome is %v", isRevoked, s.outcome)
		}
	}
}

func TestReplicasOnOneComputerNeitherSecondEachOtherNorOutvoteAnother(t *testing.T) {
	s := inProduction(newScript(t, fastLink, fastLink, fastLink))
	for i, p := range s.peers {
		p.sketch, p.host, p.idle = sketchOf(float32(1+i/2)), &pb.Host{Kernel: uint64(1 + i/2), System: uint64(1 + i)}, i == 2
	}
	s.play(2*scriptedHardEnd, s.holding)
	s.expectWait("two computers agree on")
	s.peers[2].idle = false
	if s.play(scriptedHardEnd, s.holding); len(s.outcome.GetTie()) != 3 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestOneKeysSketchStopsNoRunThatHasNone(t *testing.T) {
	s := inProduction(newScript(t, fastLink, fastLink, fastLink))
	s.peers[0].sketch = sketchOf(1)
	if s.play(scriptedDeadline, s.holding); len(s.outcome.GetMembers()) != 3 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAnOutvotedReplicaIsToldThoughItIsOutOfTheStep(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.last = &pb.Receipt{Sketch: sketchOf(1)}
	s.peers[0].sketch, s.peers[1].sketch, s.peers[2].idle, s.seats[2].absent = sketchOf(1), sketchOf(1), true, true
	s.peers[2].stand(0, 2)
	if s.play(scriptedHardEnd, s.holding); !s.hasMember(0) || !wasRefused(s.outcome, 3) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestTheWantOfASecondLastsThroughAbortedSteps(t *testing.T) {
	s, _ := newLatePair(t)
	s.play(scriptedDeadline, s.holding)
	since := s.waitingSince
	s.Stored(s.now, &pb.Receipt{Step: 2, Plan: 1, Aborted: "skipped", Sketch: sketchOf(1), Sketched: true})
	if s.play(time.Second, s.holding); since.IsZero() || s.waitingSince != since {
		t.Errorf("it has waited since %v, and now since %v", since, s.waitingSince)
	}
}

func TestAnOutvotedSurvivorThatContradictsTheArchivePausesNoRun(t *testing.T) {
	for _, wasOutvoted := range []bool{false, true} {
		s := inProduction(newScript(t, fastLink, fastLink))
		s.peers[0].sketch, s.peers[1].idle = sketchOf(1), true
		if wasOutvoted {
			s.seats[0].conduct.Left = 2
		}
		for range 2 {
			s.playBesideAuditor(2)
			s.nextStep()
			s.peers[0].handedInAt = time.Time{}
		}
		if (s.Objection() == nil) != wasOutvoted {
			t.Errorf("it was outvoted: %v, and the objection is %v", wasOutvoted, s.Objection())
		}
	}
}
