package conductor

import (
	"slices"
	"testing"
	"time"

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

// afterACopy plays a step of a stage in which the first replica was alone from step 13, and the second has copied its state of step 19.
func afterACopy(t *testing.T, step uint64, weights ...float32) *pb.Receipt {
	s := newScript(t, slices.Repeat([]float32{fastLink}, len(weights))...)
	s.last, s.step = &pb.Receipt{Step: step - 1, Sketch: sketchOf(1), LoneVoter: 1, AgreedStep: 12}, step
	for i, weight := range weights {
		s.peers[i].sketch, s.peers[i].standing = sketchOf(weight), &pb.Standing{Trainer: &pb.Position{Step: step - 1}}
	}
	s.peers[1].standing.WordStep = 19
	s.play(2*scriptedDeadline, s.holding)
	return s.outcome
}

func TestACopyOfALoneReplicaDoesNotBearItOut(t *testing.T) {
	if r := afterACopy(t, 21, 1, 1); len(r.GetMembers()) != 2 || r.IsAgreed() || r.AgreedStep != 12 || r.WordStep != 19 {
		t.Errorf("the outcome is %v", r)
	}
	if r := afterACopy(t, 21, 1, 1, 1); !r.IsAgreed() || r.WordStep != 0 {
		t.Errorf("with a third that has recomputed, the outcome is %v", r)
	}
	if r := afterACopy(t, 200, 1, 1); !r.IsAgreed() || r.WordStep != 19 {
		t.Errorf("once nobody can recompute, the outcome is %v", r)
	}
}

func TestALoneReplicaAndItsCopyDoNotOutvoteOneThatHasRecomputed(t *testing.T) {
	if r := afterACopy(t, 21, 2, 2, 1); len(r.GetTie()) != 3 || !r.Dispute.Voids(&pb.Snapshot{Step: 19}) {
		t.Errorf("the outcome is %v", r)
	}
}

func TestAVoteCountsThoughAReportOfTheNextLifeHasOvertakenIt(t *testing.T) {
	s := newScript(t, fastLink)
	p := s.peers[0]
	p.idle = true
	s.play(3*paceEvery, waiting)
	p.idle, p.sketch = false, sketchOf(1)
	overtaken := p.report(s.now, nil)
	overtaken.Life, overtaken.Hello, p.sketch = 7, nil, sketchOf(2)
	s.Hear(s.now, Arrival{ID: 1, Report: overtaken})
	if s.play(2*scriptedDeadline, s.holding); len(s.outcome.GetTie()) != 1 {
		t.Errorf("it has shown two states, and the outcome is %v", s.outcome)
	}
}

func TestAMemberThatIsAloneWaitsForTheVoteOfAFollower(t *testing.T) {
	for weight, commits := range map[float32]bool{1: true, 2: false} {
		s := newScript(t, fastLink, fastLink)
		s.last, s.step = &pb.Receipt{Step: 20, Sketch: sketchOf(1), Members: []*pb.Receipt_Member{{Id: 1}}}, 21
		s.peers[0].sketch, s.volunteer(s.now, 2).absent = sketchOf(weight), true
		s.peers[1].idle, s.peers[1].standing = true, &pb.Standing{Trainer: &pb.Position{Step: 19}, Follows: true}
		s.play(scriptedDeadline/2, s.holding)
		s.peers[1].standing = &pb.Standing{Trainer: &pb.Position{Step: 20}, SnapshotVotes: true, Saved: []*pb.Snapshot{{Step: 20, Sketch: sketchOf(1)}}}
		if s.play(2*scriptedDeadline, s.holding); s.hasMember(0) != commits || s.outcome.IsAgreed() != commits {
			t.Errorf("on the weight %v, the outcome is %v", weight, s.outcome)
		}
	}
}

func TestCopiesOutvoteTheReplicaThatTheyCameFromAndEachOther(t *testing.T) {
	for faulty, weights := range [][]float32{{2, 1, 1}, {1, 2, 1}} {
		s := newScript(t, fastLink, fastLink, fastLink)
		s.last, s.step = &pb.Receipt{Step: 24, Sketch: sketchOf(1), LoneVoter: 1, AgreedStep: 12, WordStep: 19}, 25
		for i, p := range s.peers {
			p.sketch, p.standing = sketchOf(weights[i]), &pb.Standing{Trainer: &pb.Position{Step: 24}, WordStep: uint64(min(i, 1) * 19)}
		}
		if s.play(2*scriptedDeadline, s.holding); len(s.outcome.GetMembers()) != 2 || s.hasMember(faulty) {
			t.Errorf("the outcome is %v", s.outcome)
		}
	}
}

func TestWithNoArchiveCopiesOfALostReplicaDoNotOutvoteOneThatHasRecomputed(t *testing.T) {
	testkit.KnownBug(t, "copies-outvote-a-recomputed-replica", "the copies commit")
	s := newScript(t, fastLink, fastLink, fastLink)
	s.last, s.step = &pb.Receipt{Step: 20, Sketch: sketchOf(1), LoneVoter: 1, AgreedStep: 12}, 21
	s.peers[0].sketch, s.peers[0].standing = sketchOf(1), &pb.Standing{Trainer: &pb.Position{Step: 20}}
	for _, p := range s.peers[1:] {
		copied := &pb.Snapshot{Step: 19, Copied: true, WordStep: 19, GivenBy: 9}
		p.sketch, p.standing = sketchOf(2), &pb.Standing{Trainer: &pb.Position{Step: 20}, WordStep: 19, Saved: []*pb.Snapshot{copied}}
	}
	if s.play(2*scriptedDeadline, s.holding); len(s.outcome.GetMembers()) == 2 && !s.hasMember(0) {
		t.Errorf("the copies commit: %v", s.outcome)
	}
}

func TestWhatKeysCanDoWithFalseSketches(t *testing.T) {
	for liars, outcome := range map[int]struct{ commits, honestCount bool }{1: {true, true}, 2: {}, 3: {true, false}} {
		s := newScript(t, slices.Repeat([]float32{fastLink}, 2+liars)...)
		for i, p := range s.peers {
			p.sketch = sketchOf(float32(min(i/2, 1) + 1))
		}
		if s.play(2*scriptedDeadline, s.holding); (s.outcome.GetAborted() == "") != outcome.commits || s.hasMember(0) != outcome.honestCount {
			t.Errorf("with %d against two, the outcome is %v", liars, s.outcome)
		}
	}
}

func TestAmongReplicasThatWereExactTheSmallestMishapIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		weights        []float32
		exact, counted int
	}{
		"of three":              {[]float32{1.00001, 1, 1}, 3, 2},
		"of two":                {[]float32{1.00001, 1}, 2, 0},
		"of two, beside others": {[]float32{1.00001, 1, 1.00002, 1.00003}, 2, 2},
		"an unlike one comes":   {[]float32{1, 1, 1.00001}, 2, 3},
	} {
		s := newScript(t, slices.Repeat([]float32{fastLink}, len(c.weights))...)
		for i, p := range s.peers {
			p.sketch, p.standing = sketchOf(c.weights[i]), &pb.Standing{Trainer: &pb.Position{}, Exact: i < c.exact}
		}
		s.play(2*scriptedDeadline, s.holding)
		if len(s.outcome.GetMembers()) != c.counted || s.hasMember(0) != (c.weights[0] == 1) || (len(s.outcome.Tie) == 2) != (c.counted == 0) {
			t.Errorf("%s, the outcome is %v", name, s.outcome)
		}
	}
}

func TestTwoThatHaveRecomputedOutvoteALoneReplicaAndItsCopy(t *testing.T) {
	if r := afterACopy(t, 21, 2, 2, 1, 1); len(r.GetMembers()) != 2 || r.Members[0].Id != 3 || !r.Dispute.Voids(&pb.Snapshot{Step: 19}) {
		t.Errorf("the outcome is %v", r)
	}
}

func TestATieNamesThoseWhoWereOnOneSide(t *testing.T) {
	if r := afterACopy(t, 21, 2, 2, 1); !slices.Equal(r.Dispute.GetSide(), []uint64{1, 2}) {
		t.Errorf("the outcome is %v", r)
	}
}

func TestATieNamesTheLastStateThatAllItsSidesHaveComeFrom(t *testing.T) {
	for name, c := range map[string]struct {
		words  []uint64
		gave   uint64 // the first replica's last state on its own word
		shared uint64
	}{
		"a copy":                       {[]uint64{0, 17}, 19, 17},
		"two copies":                   {[]uint64{19, 17}, 0, 17},
		"the other has recomputed":     {[]uint64{0, 0}, 19, 0},
		"a copy of a third one's word": {[]uint64{0, 17}, 0, 0},
	} {
		s := newScript(t, fastLink, fastLink)
		s.last, s.step = &pb.Receipt{Step: 20, Sketch: sketchOf(1), LoneVoter: 1, AgreedStep: 12}, 21
		for i, p := range s.peers {
			p.sketch, p.standing = sketchOf(float32(1+i)), &pb.Standing{Trainer: &pb.Position{Step: 20}, WordStep: c.words[i]}
		}
		s.peers[0].standing.Saved = []*pb.Snapshot{{Step: c.gave}}
		if s.play(2*scriptedDeadline, s.holding); len(s.outcome.GetTie()) != 2 || s.outcome.Dispute.SharedStep != c.shared {
			t.Errorf("%s: the outcome is %v", name, s.outcome)
		}
	}
}

// Once the copies have trained without it, the receipt no longer names the giver.
func TestCopiesOutvoteTheirGiverThoughItHasBeenAwaySince(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.last, s.step = &pb.Receipt{Step: 24, Sketch: sketchOf(1), LoneVoter: 2, AgreedStep: 12, WordStep: 19}, 25
	for _, p := range s.peers {
		p.sketch, p.standing = sketchOf(1), &pb.Standing{Trainer: &pb.Position{Step: 24}, WordStep: 19}
	}
	s.peers[0].sketch, s.peers[0].standing = sketchOf(2), &pb.Standing{Trainer: &pb.Position{Step: 24}, Saved: []*pb.Snapshot{{Step: 19}}}
	if s.play(2*scriptedDeadline, s.holding); len(s.outcome.GetMembers()) != 2 || s.hasMember(0) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestATieTakesBackNothingThatAnOlderReleaseHasVouchedFor(t *testing.T) {
	for name, last := range map[string]*pb.Receipt{"a commit": {Step: 120, Sketch: sketchOf(1)}, "an abort": {Step: 121, Aborted: "so"}} {
		s := newScript(t, fastLink, fastLink)
		s.last, s.step = last, last.Step+1
		s.peers[0].sketch, s.peers[1].sketch = sketchOf(1), sketchOf(2)
		s.play(2*scriptedDeadline, s.holding)
		if d := s.outcome.GetDispute(); d.Voids(&pb.Snapshot{Step: 119}) || !d.Voids(&pb.Snapshot{Step: 120}) {
			t.Errorf("after %s, the dispute is %v", name, d)
		}
	}
}

func TestAGiverThatHasRecomputedSinceItWasOutvotedTiesWithItsCopies(t *testing.T) {
	for wasRefused, parties := range map[bool]int{false: 0, true: 3} {
		s := newScript(t, fastLink, fastLink, fastLink)
		s.last, s.step = &pb.Receipt{Step: 24, Sketch: sketchOf(1), LoneVoter: 2, AgreedStep: 12, WordStep: 19}, 25
		if s.volunteer(s.now, 1).past.countedIn = (&pb.Position{Step: 23}); wasRefused {
			s.last.Dropped = []*pb.Drop{{Id: 1, Reason: pb.Drop_REASON_DIVERGED}}
		}
		for _, p := range s.peers {
			p.sketch, p.standing = sketchOf(1), &pb.Standing{Trainer: &pb.Position{Step: 24}, WordStep: 19}
		}
		s.peers[0].sketch, s.peers[0].standing.WordStep = sketchOf(2), 0
		if s.play(2*scriptedDeadline, s.holding); len(s.outcome.GetTie()) != parties {
			t.Errorf("that it was refused is %v, and the outcome is %v", wasRefused, s.outcome)
		}
	}
}

// Each recomputes from its own agreed state, so a tie does not undo the rounding before that.
func TestATieAllowsForHowFarApartTheReplicasWereWhenTheyLastAgreed(t *testing.T) {
	after := func(last *pb.Receipt, other float32) *pb.Receipt {
		s := newScript(t, fastLink, fastLink)
		s.last, s.step = last, last.Step+1
		s.peers[0].sketch, s.peers[1].sketch = sketchOf(1), sketchOf(other)
		s.play(2*scriptedDeadline, s.holding)
		return s.outcome
	}
	for agreed, ends := range map[float32]bool{1.0009: true, 1: false} {
		tied := after(after(&pb.Receipt{Step: 1}, agreed), 1.0015)
		if r := after(tied, 1.0015); len(tied.GetTie()) != 2 || (len(r.GetMembers()) == 2) != ends {
			t.Errorf("they have agreed on 1 and %v, the tie is %v, and the next outcome is %v", agreed, tied.GetTie(), r)
		}
	}
}

func TestACopysVoteBearsNothingOutWhateverBecomesOfItsPeer(t *testing.T) {
	for name, fault := range map[string]func(*script, *scriptedPeer){
		"it dies with the leader": func(s *script, p *scriptedPeer) { p.dead = true; s.takeOver() },
		"its trainer is gone":     func(_ *script, p *scriptedPeer) { p.standing = &pb.Standing{} },
		"it begins to recompute":  func(_ *script, p *scriptedPeer) { p.standing = &pb.Standing{Trainer: &pb.Position{Step: 12}} },
	} {
		s := newScript(t, fastLink, fastLink)
		s.config.LastReceipts = []*pb.Receipt{{Step: 20, Plan: 1, Sketch: sketchOf(1), LoneVoter: 1, AgreedStep: 12}}
		s.takeOver()
		lone, copier := s.peers[0], s.peers[1]
		lone.sketch, lone.standing, lone.idle = sketchOf(1), &pb.Standing{Trainer: &pb.Position{Step: 20}}, true
		copier.sketch, copier.standing = sketchOf(1), &pb.Standing{Trainer: &pb.Position{Step: 20}, WordStep: 19}
		s.play(time.Second, waiting)
		fault(s, copier)
		s.play(2*paceEvery, waiting)
		lone.idle = false
		if s.play(2*scriptedDeadline, s.holding); s.outcome.GetStep() != 21 || s.outcome.IsAgreed() || s.outcome.AgreedStep != 12 {
			t.Errorf("%s, and the outcome is %v", name, s.outcome)
		}
	}
}
