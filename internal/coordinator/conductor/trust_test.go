package conductor

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// aloneOfThree plays a step in which two replicas of three are away.
func aloneOfThree(t *testing.T) *pb.Receipt {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.peers[0].sketch, s.peers[1].dead, s.peers[2].dead = sketchOf(1), true, true
	s.play(2*scriptedDeadline, s.holding)
	return s.outcome
}

func TestAReceiptNamesTheReplicaWhoseWordAloneItHas(t *testing.T) {
	if r := aloneOfThree(t); r.GetLoneVoter() != 1 || r.IsAgreed() || !r.Sketched {
		t.Errorf("the outcome is %v", r)
	}
}

func TestOutvotingAReplicaThatWasAloneTakesItsWordBack(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.last, s.step = &pb.Receipt{Step: 20, Sketch: sketchOf(2), LoneVoter: 1, AgreedStep: 12}, 21
	s.peers[0].sketch, s.peers[1].sketch, s.peers[2].sketch = sketchOf(2), sketchOf(1), sketchOf(1)
	s.play(2*scriptedDeadline, s.holding)
	if d := s.outcome.GetDispute(); !d.Voids(&pb.Snapshot{Step: 13}) || !d.Voids(&pb.Snapshot{Step: 20}) || d.Voids(&pb.Snapshot{Step: 12}) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestNoGradientCountsOnWeightsThatNoSecondReplicaHasBorneOut(t *testing.T) {
	testkit.KnownBug(t, "lone-replica-is-believed", "it commits on one replica's word")
	if r := aloneOfThree(t); len(r.GetMembers()) > 0 {
		t.Error("it commits on one replica's word")
	}
}

func TestNoStepCommitsToFewerThanThreeDisks(t *testing.T) {
	testkit.KnownBug(t, "three-disks-can-be-one", "it commits to too few disks")
	if r := aloneOfThree(t); len(r.GetMembers()) > 0 && len(r.Members) < commit.Copies {
		t.Error("it commits to too few disks")
	}
}

func TestAMishapWithinTheToleranceIsRefused(t *testing.T) {
	testkit.KnownBug(t, "small-mishap-passes-for-rounding", "its gradient counts")
	s := newScript(t, fastLink, fastLink, fastLink)
	s.peers[0].sketch, s.peers[1].sketch, s.peers[2].sketch = sketchOf(1.0005), sketchOf(1), sketchOf(1)
	if s.play(2*scriptedDeadline, s.holding); len(s.outcome.GetMembers()) == 3 {
		t.Error("its gradient counts")
	}
}

// The archive may not have taken another state since the first.
func TestASecondTieGivesNoWordBackThatTheFirstHasTaken(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.last, s.step = &pb.Receipt{Step: 20, Sketch: sketchOf(1), AgreedStep: 19, Dispute: &pb.Dispute{AfterStep: 12, BeforeStep: 18}}, 21
	s.peers[0].sketch, s.peers[1].sketch = sketchOf(2), sketchOf(1)
	s.play(2*scriptedDeadline, s.holding)
	if d := s.outcome.GetDispute(); !d.Voids(&pb.Snapshot{Step: 16}) || !d.Voids(&pb.Snapshot{Step: 20}) || d.Voids(&pb.Snapshot{Step: 18}) {
		t.Errorf("the dispute is %v", d)
	}
}
