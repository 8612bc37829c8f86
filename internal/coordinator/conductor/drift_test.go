package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

func sketchOf(value float32) *pb.Sketch {
	return &pb.Sketch{Parts: []*pb.Sketch_Part{{Name: "weights", Tolerance: 1e-3, Values: []float32{value}}}}
}

func TestAPartyToATieIsRefusedThoughItWasOutAlready(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.refuse(s.now, s.seats[1], s.seats[1].dropped(pb.Drop_REASON_CUT_OFF, ""))
	s.seats[1].cutOff = s.seats[1].drop
	for i, p := range s.peers {
		p.sketch = sketchOf(float32(i + 1))
	}
	s.play(2*scriptedDeadline+time.Second, waiting)
	if !drift.WasRefused(s.outcome, 1) || !drift.WasRefused(s.outcome, 2) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestASketchThatComesBeforeItsPeersHelloIsNotMissing(t *testing.T) {
	s := newScript(t, mixedLinks...)
	s.play(5*time.Second, waiting) // the record has the hand-ins, and no sketch
	s.takeOver()
	for _, p := range s.peers {
		p.sketch = sketchOf(1)
	}
	s.peers[0].dead = true
	s.play(recoverWithin+paceEvery, waiting)
	s.peers[0].dead, s.peers[0].unasked = false, true
	s.play(2*paceEvery, waiting)
	s.peers[0].unasked = false
	s.play(time.Second, waiting)
	s.play(time.Second, s.holding)
	s.checkAllCount()
}

// A plan may have moved one of its parties away, and in a pipeline no stage goes on until that one is back.
func TestATieCallsForASurvey(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.play(5*time.Second, waiting)
	s.Survey(s.now)
	s.now = s.now.Add(time.Second)
	s.Stored(s.now, &pb.Receipt{Step: 1, Plan: 1, Aborted: "tied", Tie: drift.Tie{{Id: 1}, {Id: 2}}})
	if first, second := s.Survey(s.now), s.Survey(s.now.Add(time.Second)); first == nil || second != nil {
		t.Errorf("the surveys are %v and %v, want only one", first, second)
	}
}

func TestOneReplicasSketchIsElectedOnlyIfNoOtherCouldContradictIt(t *testing.T) {
	following := func(saved ...*pb.Snapshot) *pb.Standing {
		return &pb.Standing{Trainer: &pb.Position{}, Saved: saved, SnapshotVotes: true}
	}
	for name, c := range map[string]struct {
		other   *pb.Standing
		elected bool
	}{
		"has no state":             {&pb.Standing{}, true},
		"has never been heard":     {nil, false},
		"follows the steps":        {following(), false},
		"has saved the same state": {following(&pb.Snapshot{Sketch: sketchOf(1.0005)}), true},
	} {
		s := newScript(t, fastLink, fastLink)
		s.peers[0].sketch = sketchOf(1)
		s.peers[1].idle, s.peers[1].dead, s.peers[1].standing = true, c.other == nil, c.other
		s.play(2*scriptedDeadline, s.holding)
		if elected := s.outcome.GetSketch() != nil; elected != c.elected || elected == (s.outcome.GetLoneSketch() != nil) {
			t.Errorf("if the other peer %s, the outcome is %v", name, s.outcome)
		}
	}
}

func TestAFollowersSnapshotThatContradictsTheOnlyMemberIsATie(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.peers[0].sketch = sketchOf(1)
	s.peers[1].idle, s.peers[1].standing = true, &pb.Standing{Trainer: &pb.Position{}, Saved: []*pb.Snapshot{{Sketch: sketchOf(2)}}, SnapshotVotes: true}
	if s.play(2*scriptedDeadline, s.holding); len(s.outcome.GetTie()) != 2 || !drift.WasRefused(s.outcome, 1) || !drift.WasRefused(s.outcome, 2) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAFollowerDissentsFromAnyDistanceUnlessItIsStuck(t *testing.T) {
	for stuck, parties := range map[bool]int{false: 2, true: 0} {
		s := newScript(t, fastLink, fastLink)
		s.last, s.step = &pb.Receipt{Step: 75, Sketch: sketchOf(1), LoneVoter: 1, AgreedStep: 12}, 76
		s.peers[0].sketch = sketchOf(1)
		s.peers[1].idle, s.peers[1].standing = true, &pb.Standing{Trainer: &pb.Position{Step: 32}, Dissents: true, Stuck: stuck}
		if s.play(2*scriptedDeadline, s.holding); len(s.outcome.GetTie()) != parties || s.hasMember(0) != stuck {
			t.Errorf("stuck is %v, and the outcome is %v", stuck, s.outcome)
		}
	}
}

func TestAFollowerThatDissentsFromBehindCausesATie(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.last, s.step = &pb.Receipt{Step: 20, LoneSketch: sketchOf(1)}, 21
	s.peers[0].sketch = sketchOf(1)
	s.peers[1].idle, s.peers[1].standing = true, &pb.Standing{Trainer: &pb.Position{Step: 16}, Dissents: true}
	if s.play(2*scriptedDeadline, s.holding); len(s.outcome.GetTie()) != 2 || !drift.WasRefused(s.outcome, 1) || !drift.WasRefused(s.outcome, 2) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAPeerThatHasLongBeenBehindIsNoWitness(t *testing.T) {
	for behind, isWitness := range map[uint64]bool{1: true, 8: false} {
		s := newScript(t, fastLink, fastLink)
		s.peers[0].idle, s.peers[1].idle = true, true
		for step := uint64(10); step < 34; step++ {
			s.last, s.step = &pb.Receipt{Step: step}, step+1
			s.peers[1].standing = &pb.Standing{Trainer: &pb.Position{Step: step - behind}}
			s.play(2*paceEvery, waiting)
		}
		if s.isWitness(s.seats[1]) != isWitness {
			t.Errorf("it has been %d steps behind, and being a witness is %v", behind, !isWitness)
		}
	}
}

func TestASnapshotOfAStateThatHasNoVoteWinsNoTie(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.last = &pb.Receipt{Aborted: "tied", Tie: drift.Tie{{Id: 1}, {Id: 2}}}
	s.peers[0].sketch, s.peers[1].sketch = sketchOf(1), sketchOf(2)
	s.peers[2].idle, s.peers[2].standing = true, &pb.Standing{Saved: []*pb.Snapshot{{Sketch: sketchOf(2)}}} // its peer has disowned the trainer's state
	if s.play(2*scriptedDeadline, s.holding); s.outcome.GetSketch() != nil {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestReplicasThatHaveRecomputedManyStepsMayDifferByMoreRounding(t *testing.T) {
	for other, ends := range map[float32]bool{1.0015: true, 1.1: false} {
		s := newScript(t, fastLink, fastLink)
		s.last, s.step = &pb.Receipt{Step: 60, Aborted: "tied", Tie: drift.Tie{{Id: 1}, {Id: 2}}}, 61
		s.peers[0].sketch, s.peers[1].sketch = sketchOf(1), sketchOf(other)
		if s.play(2*scriptedDeadline, s.holding); (len(s.outcome.GetMembers()) == 2) != ends {
			t.Errorf("beside the weight %v, the outcome is %v", other, s.outcome)
		}
	}
}

func TestTwoFollowersThatDissentAreNotRefused(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.last, s.step = &pb.Receipt{Step: 20, LoneSketch: sketchOf(1)}, 21
	s.peers[0].sketch = sketchOf(1)
	for _, p := range s.peers[1:] {
		p.idle, p.standing = true, &pb.Standing{Trainer: &pb.Position{Step: 16}, Dissents: true}
	}
	if s.play(2*scriptedDeadline, s.holding); len(s.outcome.GetTie()) != 3 || !drift.WasRefused(s.outcome, 1) || drift.WasRefused(s.outcome, 2) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestTheFirstTwoToFindANewLeaderAreNotTiedWhileAThirdIsOnItsWay(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	for i, p := range s.peers {
		p.sketch, p.standing, p.dead = sketchOf(float32(1+i%2)), &pb.Standing{Trainer: &pb.Position{}}, i != 1
	}
	s.play(2*commit.SilentAfter, waiting)
	s.peers[0].dead = false
	s.play(recoverWithin/2, waiting)
	s.peers[2].dead = false
	if s.play(2*scriptedDeadline, s.holding); !s.hasMember(0) || !s.hasMember(2) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}
