package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

func wasRefused(receipt *pb.Receipt, id uint64) bool {
	return slices.ContainsFunc(receipt.GetDropped(), func(d *pb.Drop) bool { return d.Id == id && d.Reason == pb.Drop_REASON_DIVERGED })
}

func sketchOf(value float32) *pb.Sketch {
	return &pb.Sketch{Parts: []*pb.Sketch_Part{{Name: "weights", Tolerance: 1e-3, Values: []float32{value}}}}
}

func TestAPartyToATieMustReplayThoughItWasOutAlready(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.refuse(s.now, s.seats[1], s.seats[1].dropped(pb.Drop_REASON_CUT_OFF, ""))
	s.seats[1].cutOff = s.seats[1].drop
	for i, p := range s.peers {
		p.sketch = sketchOf(float32(i + 1))
	}
	s.play(2*scriptedDeadline+time.Second, waiting)
	if !isAmong(s.outcome.GetTie(), 1) || !isAmong(s.outcome.GetTie(), 2) {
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
	s.Stored(s.now, &pb.Receipt{Step: 1, Plan: 1, Aborted: "tied", Tie: []*pb.Volunteer{{Id: 1}, {Id: 2}}})
	if first, second := s.Survey(s.now), s.Survey(s.now.Add(time.Second)); first == nil || second != nil {
		t.Errorf("the surveys are %v and %v, want only one", first, second)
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

func TestATieRightAfterATieWaitsForItsDeadline(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.peers[0].sketch, s.peers[1].sketch = sketchOf(1), sketchOf(2)
	for _, waits := range []bool{false, true} {
		began := s.now
		s.play(scriptedHardEnd, s.holding)
		if s.checkTied(); (s.now.Sub(began) > scriptedDeadline) != waits {
			t.Errorf("step %d takes %v", s.step, s.now.Sub(began))
		}
		s.nextStep()
		s.peers[0].handedInAt, s.peers[1].handedInAt = time.Time{}, time.Time{}
	}
}

func TestTheFirstToHaveReplayedAfterATieWaitsForTheOther(t *testing.T) {
	s, _, slow := newFaultyPair(t, &pb.Receipt{Step: 1, Plan: 1, Aborted: "tied", Tie: []*pb.Volunteer{{Id: 1}, {Id: 2}}})
	slow.idle, slow.standing = true, &pb.Standing{Stuck: true, Trainer: &pb.Position{}}
	s.play(scriptedDeadline/2, s.holding)
	slow.idle = false
	s.play(scriptedHardEnd, s.holding)
	s.checkTied()
}

func TestOnlyASecondVoteOrTheOrganiserEndsATieThatOneSideHasLeft(t *testing.T) {
	s, _, gone := newFaultyPair(t, &pb.Receipt{Step: 1, Plan: 1, Aborted: "tied", Tie: []*pb.Volunteer{{Id: 1}, {Id: 2}}})
	gone.dead = true
	for range 3 {
		s.play(scriptedHardEnd, s.holding)
		s.checkTied()
		s.nextStep()
		s.peers[0].handedInAt = time.Time{}
	}
	s.Revoke(2)
	if s.play(scriptedHardEnd, s.holding); !s.hasMember(0) || s.outcome.Tie != nil {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

// playBesideAuditor plays a step beside an archive that has computed some state.
func (s *script) playBesideAuditor(value float32) {
	for began := s.now; s.outcome == nil && s.now.Sub(began) < scriptedHardEnd; s.play(paceEvery, s.holding) {
		standing := &pb.Standing{Trainer: &pb.Position{Step: s.step - 1}, Computes: true, Sketch: sketchOf(value)}
		s.Hear(s.now, Arrival{ID: theArchive, Report: &pb.Report{Number: uint64(s.now.UnixMilli()), Archive: &pb.ArchiveReport{Stages: []*pb.Standing{standing}}}})
	}
}

func TestAComputingArchiveDecidesAgainstAMajority(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.peers[0].sketch, s.peers[1].sketch, s.peers[2].sketch = sketchOf(1), sketchOf(2), sketchOf(2)
	if s.playBesideAuditor(1); wasRefused(s.outcome, 1) || !wasRefused(s.outcome, 2) || !wasRefused(s.outcome, 3) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAnArchiveThatIsUnlikeEveryTrainerHasAllReplayAndThenPausesTheRun(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.peers[0].sketch, s.peers[1].sketch = sketchOf(1), sketchOf(1)
	for _, pauses := range []bool{false, true} {
		s.playBesideAuditor(2)
		if r := s.nextStep(); len(r.Tie) != 3 || !isAmong(r.Tie, theArchive) || (s.Objection() != nil) != pauses {
			t.Fatalf("the outcome is %v, and the objection %v", r, s.Objection())
		}
		s.peers[0].handedInAt, s.peers[1].handedInAt = time.Time{}, time.Time{}
	}
	paused := controls.Change{Objection: s.Objection()}.After(nil)
	if s.Control(paused); paused.State != pb.Controls_STATE_PAUSED || s.Objection() != nil {
		t.Errorf("under the controls %v, the objection is %v", paused, s.Objection())
	}
}
