package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestASuccessorGoesOnWithTheClockTheCloseAndAPlannedTime(t *testing.T) {
	s := newScript(t, mixedLinks...)
	s.play(5*time.Second, waiting)
	left := s.round.HardEnd().Sub(s.now)
	if !s.round.IsClosed() {
		t.Fatal("all are safe, but the membership is open")
	}

	s.now = s.now.Add(time.Minute)
	s.takeOver()
	s.play(paceEvery, waiting)
	if now := s.round.HardEnd().Sub(s.now); now > left || now < left-500*time.Millisecond {
		t.Errorf("%v were left before the takeover, and %v after it", left, now)
	}
	if !s.round.IsClosed() {
		t.Error("the membership is open again")
	}
	s.play(time.Second, s.holding)
	s.checkAllCount()
}

func TestAChainOfTakeoversDoesNotMoveTheHardEnd(t *testing.T) {
	s := newScript(t, mixedLinks...)
	s.play(5*time.Second, waiting)
	hardEnd := s.round.HardEnd()
	for range 4 {
		s.now = s.now.Add(commit.QuietAfter - paceEvery) // too short to count as time without a leader
		s.takeOver()
		s.play(3*paceEvery, waiting)
		if moved := s.round.HardEnd().Sub(hardEnd); moved != 0 {
			t.Fatalf("the hard end has moved by %v", moved)
		}
	}
}

func TestASuccessorsOwnPauseIsNoPartOfARoundThatItHasYetToTakeOver(t *testing.T) {
	s := newScript(t, mixedLinks...)
	s.ledgerIsDown = true
	s.play(time.Second, waiting)
	s.takeOver()
	s.now = s.now.Add(time.Minute)
	s.play(time.Second, waiting)
	if elapsed := s.elapsed(s.now); elapsed > 2*time.Second {
		t.Errorf("the round has run for %v", elapsed)
	}
}

func TestARoundDoesNotBeginBeforeItsFirstHandInUnderASuccessor(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	for _, p := range s.peers {
		p.idle = true
	}
	s.play(time.Second, waiting)
	s.takeOver()
	s.peers[1].dead, s.peers[2].dead = true, true
	s.play(2*paceEvery, waiting)
	s.peers[0].idle, s.peers[0].handedInAt = false, s.now
	s.play(time.Second, waiting)
	if early := s.peers[0].handedInAt.Sub(s.round.StartedAt()); early != 0 {
		t.Errorf("it began %v early", early)
	}
}

func TestOneLiarCannotEndARoundWhileTheRestHiccupDuringAFailover(t *testing.T) {
	s := newScript(t, slices.Repeat([]float32{fastLink}, 14)...)
	s.play(2*time.Second, waiting)
	s.takeOver()
	s.peers[0].handedInAt = s.now.Add(-time.Hour)
	for _, p := range s.peers[1:] {
		p.dead = true
	}
	s.play(1900*time.Millisecond, waiting)
	for _, p := range s.peers {
		p.dead = false
	}
	s.play(time.Second, waiting)
	s.play(time.Second, s.holding)
	if len(s.outcome.GetMembers()) != len(s.peers) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestADeadContributorStillCountsUnderASuccessor(t *testing.T) {
	for name, sketch := range map[string]*pb.Sketch{
		"without sketches": nil,
		"with sketches":    {Parts: []*pb.Sketch_Part{{Name: "weights", Tolerance: 1e-5, Values: slices.Repeat([]float32{1}, 64)}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, fastLink, fastLink, fastLink, fastLink, fastLink)
			s.peers[4].address = "" // it owns nothing, so no schedule follows its death
			for _, p := range s.peers {
				p.sketch = sketch
			}
			s.play(time.Second, waiting)
			s.peers[4].dead = true
			s.play(8*time.Second, waiting)
			s.takeOver()
			s.play(6*time.Second, waiting)
			s.play(time.Second, s.holding)
			s.checkAllCount()
		})
	}
}

func TestARoundClosesOnlyOnceItIsRecordedButCommitsWithout(t *testing.T) {
	s := newScript(t, mixedLinks...)
	s.ledgerIsDown = true
	s.play(5*time.Second, waiting)
	if s.round.IsClosed() || s.records != 1 {
		t.Errorf("closed is %v, and %d records are under way", s.round.IsClosed(), s.records)
	}
	s.play(paceEvery, s.holding)
	s.checkAllCount()
}

func TestASuccessorKeepsTheTimeThatAMemberWasGiven(t *testing.T) {
	s := newScript(t, mixedLinks...)
	s.play(time.Second, waiting)
	s.putOff(s.seats[1], s.round.Due(1).Add(5*time.Second))
	s.play(time.Second, waiting)
	s.takeOver()
	s.play(paceEvery, waiting)
	if more := s.round.Due(1).Sub(s.round.Due(0)); more != 5*time.Second {
		t.Errorf("it has %v more than the others", more)
	}
}

// In a pipeline a receipt waits for those of the other stages.
func TestTheTimeForWhichAReceiptWaitedDoesNotCountUnderASuccessor(t *testing.T) {
	s := newScript(t, mixedLinks...)
	s.play(time.Second, waiting)
	s.play(time.Second, s.holding)
	s.checkAllCount()
	s.outcome = nil
	s.play(2*scriptedDeadline, s.holding)
	s.takeOver()
	s.play(time.Second, waiting)
	s.play(time.Second, s.holding)
	s.checkAllCount()
}

func TestARoundThatBeganWhileItsPlanWasReplacedStillEnds(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.propose(1, nil)
	s.play(time.Second, waiting)
	for _, p := range s.peers {
		p.idle = true
	}
	s.play(paceEvery, waiting)
	s.PlanStored(s.now)
	if s.play(2*scriptedDeadline, waiting); s.outcome == nil {
		t.Error("the step is undecided")
	}
}

func TestANewLeaderNamesTheSeatsThatItNeverHears(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.config.LastReceipts = []*pb.Receipt{{Step: 1, Plan: 1, Members: []*pb.Receipt_Member{{Id: 3, Name: "ada"}}, Dropped: []*pb.Drop{{Id: 4, Name: "eve"}}}}
	s.takeOver()
	s.Revoke(4)
	s.peers[2].dead, s.peers[3].dead = true, true
	s.play(scriptedDeadline, s.holding)
	if dropped := s.outcome.GetDropped(); len(dropped) != 2 || dropped[0].Name != "ada" || dropped[1].Name != "eve" {
		t.Errorf("the receipt drops %v", dropped)
	}
}

func TestANewLeaderWaitsPastTheDeadlineForNobodyWhoHasNotHandedIn(t *testing.T) {
	const late = 3
	for _, wasDropped := range []bool{false, true} {
		s := newScript(t, fastLink, fastLink, fastLink, fastLink)
		s.peers[late].idle, s.peers[late].dead = true, wasDropped
		s.play(scriptedDeadline, waiting)
		if wasDropped {
			s.play(2*time.Second, waiting)
		}
		s.peers[late].dead = false
		s.takeOver()
		for passed := paceEvery; passed <= time.Second; passed += paceEvery {
			if s.play(paceEvery, waiting); s.seats[late].isMember() && s.phase != recovering && (wasDropped || passed == time.Second) {
				t.Fatalf("it was dropped as silent: %v, and after %v it is a member", wasDropped, s.elapsed(s.now))
			}
		}
	}
}

func TestAGlanceSaysThatAnInheritedRoundsClockStandsStillUntilAPeerIsHeard(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.play(2*time.Second, waiting)
	s.peers[0].dead, s.peers[1].dead = true, true
	s.takeOver()
	if s.play(4*scriptedHardEnd, waiting); s.outcome == nil && !s.glance(s.now).Unheard {
		t.Errorf("the round is open, and shown as %v", s.glance(s.now))
	}
	s.peers[0].dead = false
	if s.play(paceEvery, waiting); s.glance(s.now).Unheard {
		t.Error("its peer is still said to be unheard")
	}
}

func TestANewLeaderWaitsForNoWordOnADownloadLongPastTheDeadline(t *testing.T) {
	const unheard = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(scriptedDeadline, waiting)
	s.config.Record.Clocks[0].ElapsedMs = uint32(scriptedDeadline.Milliseconds()) // the last leader was held up
	s.takeOver()
	s.play(scriptedHardEnd, func(seat int) *pb.Progress {
		if seat == unheard {
			return nil
		}
		return s.holding(seat)
	})
	if !s.hasMember(unheard) || s.took > scriptedDeadline+2*time.Second {
		t.Errorf("after %v, the outcome is %v", s.took, s.outcome)
	}
}
