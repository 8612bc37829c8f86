package conductor

import (
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// newFaultyPair has a replica with wrong weights, and a sound one.
func newFaultyPair(t *testing.T, last *pb.Receipt) (s *script, faulty, sound *scriptedPeer) {
	s = newScript(t, fastLink, fastLink)
	s.config.LastReceipts = []*pb.Receipt{last}
	s.takeOver()
	for i, p := range s.peers {
		p.sketch, p.standing = sketchOf(float32(i+1)), &pb.Standing{Trainer: &pb.Position{Step: 1}}
	}
	return s, s.peers[0], s.peers[1]
}

func afterBoth() *pb.Receipt {
	return &pb.Receipt{Step: 1, Plan: 1, Members: []*pb.Receipt_Member{{Id: 1, Weight: 1}, {Id: 2, Weight: 1}}}
}

func afterTheFaultyAlone() *pb.Receipt {
	return &pb.Receipt{Step: 1, Plan: 1, Members: afterBoth().Members[:1], Dropped: []*pb.Drop{{Id: 2, Reason: pb.Drop_REASON_SILENT}}}
}

func (s *script) checkTied() {
	s.Helper()
	if r := s.outcome; r.GetAborted() == "" || r.Sketch != nil || len(r.Tie) != 2 {
		s.Errorf("a sound replica has contradicted the other, and the outcome is %v", r)
	}
}

func TestASoundReplicasVoteOutlivesItsLeader(t *testing.T) {
	for _, last := range []*pb.Receipt{afterBoth(), afterTheFaultyAlone()} {
		s, faulty, sound := newFaultyPair(t, last)
		faulty.idle = true
		s.play(2*paceEvery, waiting) // the schedule, and the hand-in
		sound.dead = true
		s.takeOver()
		s.play(2*time.Second, waiting)
		s.takeOver() // the second passes on what it has never seen
		faulty.idle = false
		s.play(2*scriptedDeadline, s.holding)
		s.checkTied()
	}
}

func TestASoundReplicasVoteCountsThoughItCameDuringAPause(t *testing.T) {
	for _, leaderChanges := range []bool{false, true} {
		s, _, sound := newFaultyPair(t, afterBoth())
		s.plan.Controls = &pb.Controls{Version: 1, State: pb.Controls_STATE_PAUSED}
		s.play(5*time.Second, waiting)
		sound.dead = true
		s.play(5*time.Second, waiting)
		proposal := s.propose(2, &pb.Controls{Version: 2})
		if s.config.Plans = append(s.config.Plans, proposal); leaderChanges {
			s.takeOver()
		} else {
			s.PlanStored(s.now)
		}
		s.play(2*scriptedDeadline, s.holding)
		s.checkTied()
	}
}

func TestADivergedReplicasMicrobatchesAbortAPipelinesStep(t *testing.T) {
	const faulty = 2
	for name, c := range map[string]struct {
		prepare func(*script)
		aborts  bool
	}{
		"it is a member": {func(*script) {}, true},
		"it is out already": {func(s *script) {
			s.play(time.Second, waiting)
			s.reject(s.now, s.seats[faulty], "")
		}, true},
		"it did no microbatches": {func(s *script) { s.peers[faulty].hand.IsIdle = true }, false},
		"it finished none of them": {func(s *script) {
			s.peers[faulty].hand.Stalls = true
			s.play(time.Second, waiting)
			s.peers[faulty].hand.IsIdle = true
		}, true},
	} {
		s := newPipelineScript(t, 3)
		s.peers[0].sketch, s.peers[1].sketch, s.peers[faulty].sketch = sketchOf(1), sketchOf(1), sketchOf(2)
		c.prepare(s)
		if s.play(scriptedDeadline, s.holding); (s.outcome.GetAborted() != "") != c.aborts || s.outcome.GetSketch() == nil || s.hasMember(faulty) {
			t.Errorf("if %s, the outcome is %v", name, s.outcome)
		}
	}
}

func TestTheMicrobatchesOfAReplicaThatDiesBeforeItsHandInAreJudgedByItsSketch(t *testing.T) {
	const dying = 2
	for _, leaderChanges := range []bool{false, true} {
		for state, aborts := range map[float32]bool{1: false, 2: true} {
			s := newPipelineScript(t, 3)
			for _, p := range s.peers {
				p.idle, p.sketch, p.hand.Sketch = true, sketchOf(1), sketchOf(1)
			}
			s.peers[dying].hand.Sketch = sketchOf(state)
			s.play(time.Second, waiting)
			if s.peers[dying].dead = true; leaderChanges {
				s.takeOver()
			}
			s.peers[0].idle, s.peers[1].idle = false, false
			if s.play(scriptedHardEnd, s.holding); s.outcome == nil || (s.outcome.Aborted != "") != aborts || (len(s.outcome.Conducts) > 0) != aborts {
				t.Errorf("with the state %v, and a new leader: %v, the outcome is %v", state, leaderChanges, s.outcome)
			}
		}
	}
}

func TestAReplicaIsClearedForItsMicrobatchesOnceTheLedgerHasItsState(t *testing.T) {
	for _, ledgerIsDown := range []bool{false, true} {
		s := newPipelineScript(t, 3)
		for _, p := range s.peers {
			p.idle, p.hand.Sketch = true, sketchOf(1)
		}
		s.play(2*time.Second, waiting)
		s.ledgerIsDown, s.peers[2].hand.Sketch = ledgerIsDown, sketchOf(2)
		s.play(3*paceEvery, waiting)
		if first, last := s.peers[0].hand.Order.Steps[0], s.peers[2].hand.Order.Steps[0]; first.Cleared != 2 || (last.Cleared == 3) == ledgerIsDown {
			t.Errorf("the ledger is down: %v, and the assignments are %v and %v", ledgerIsDown, first, last)
		}
	}
}

func TestAReplicaThatWasOutvotedGetsNoMicrobatchesAtFirst(t *testing.T) {
	s := newPipelineScript(t, 3)
	s.peers[0].sketch, s.peers[1].sketch, s.peers[2].sketch = sketchOf(1), sketchOf(1), sketchOf(2)
	if s.play(scriptedDeadline, s.holding); !wasRefused(s.outcome, 3) {
		t.Fatalf("the outcome is %v", s.outcome)
	}
	for _, p := range s.peers {
		p.idle = true
	}
	s.outcome = nil
	s.play(2*time.Second, waiting)
	if sound, outvoted := s.peers[0].hand, s.peers[2].hand; sound.Owes() != 30 || outvoted.Owes() > 0 {
		t.Errorf("a sound replica is dealt %v, and the other %v", sound.Order, outvoted.Order)
	}
}

func TestAReplicaThatContradictsItselfAfterARestartIsNotElected(t *testing.T) {
	s := newScript(t, fastLink)
	s.peers[0].sketch = sketchOf(1)
	s.play(time.Second, waiting)
	s.peers[0].sketch, s.peers[0].weightless = sketchOf(2), true // another hand-in, on a state that it has recomputed
	if s.play(scriptedHardEnd, waiting); s.outcome.GetAborted() == "" || s.outcome.Sketch != nil {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAWrongReplicaWhosePeerRestartsAmidItsMicrobatchesSpoilsTheStep(t *testing.T) {
	const astray = 2
	for _, isDealt := range []bool{false, true} {
		for _, leaderChanges := range []bool{false, true} {
			s := newPipelineScript(t, 3)
			for _, p := range s.peers {
				p.idle, p.sketch, p.hand.Sketch = true, sketchOf(1), sketchOf(1)
			}
			p := s.peers[astray]
			p.hand.Sketch, p.hand.IsIdle = sketchOf(2), !isDealt
			s.play(time.Second, waiting)
			if p.restarts, p.hand = 1, (&Hand{IsAbsent: true}); leaderChanges {
				s.takeOver()
			}
			s.peers[0].idle, s.peers[1].idle = false, false
			if s.play(scriptedHardEnd, s.holding); s.outcome == nil || (s.outcome.Aborted != "") != isDealt {
				t.Errorf("it had microbatches: %v, the leader changes: %v, and the outcome is %v", isDealt, leaderChanges, s.outcome)
			}
		}
	}
}

func TestAWrongReplicaThatDidAllTheMicrobatchesIsNamed(t *testing.T) {
	s := newPipelineScript(t, 3)
	for i, p := range s.peers {
		p.idle, p.sketch, p.hand.Sketch, p.hand.IsIdle = true, sketchOf(1), sketchOf(1), i < 2
	}
	s.play(time.Second, waiting)
	s.peers[2].hand.Sketch = sketchOf(2) // its trainer has found the change, and reloads
	s.play(time.Second, waiting)
	s.peers[0].idle, s.peers[1].idle, s.peers[2].idle = false, false, false
	if s.play(scriptedHardEnd, s.holding); !strings.Contains(s.outcome.GetAborted(), "on other weights") || s.outcome.Cause != "tainted" {
		t.Errorf("the outcome is %v", s.outcome)
	}
}
