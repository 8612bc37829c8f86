package conductor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/coordinator/survey"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// Three of five hand in, and are lost. That one of them later offers a bad input does not make its first one weigh nothing.
func TestALostHandInStaysPartOfItsStageWhateverItsPeerOffersNext(t *testing.T) {
	s := newScript(t, slices.Repeat([]float32{fastLink}, 5)...)
	lacking := func(int) *pb.Progress {
		return &pb.Progress{Flows: []*pb.Progress_Flow{{Seat: 2, PartsMissing: 1}, {Seat: 3, PartsMissing: 1}, {Seat: 4, PartsMissing: 1}}}
	}
	s.play(time.Second, lacking)
	s.peers[2].dead, s.peers[3].dead, s.peers[4].dead = true, true, true
	s.play(6*time.Second, lacking)
	s.peers[4].dead, s.peers[4].refused = false, "value 7 is NaN"
	s.play(scriptedDeadline, s.holding)
	if !strings.Contains(s.outcome.GetAborted(), "only 2 of 5 contributors") {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAStepThatHasDroppedEverybodySaysWhy(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	for _, p := range s.peers {
		p.refused = "value 7 is NaN"
	}
	s.play(scriptedDeadline, waiting)
	if why := s.outcome.GetAborted(); !strings.Contains(why, "2 others: value 7 is NaN") {
		t.Errorf("the step says %q", why)
	}
}

func TestATinyFirstHandInPutsNoPartnerOut(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.peers[0].norm, s.peers[1].norm = 1e-4, 1
	s.play(scriptedDeadline, s.holding)
	if r := s.outcome; !strings.Contains(r.GetAborted(), "no earlier step shows which are right") || r.Scale != nil {
		t.Errorf("the outcome is %v", r)
	}
}

func TestAStepWhoseVotersAreMostlyRefusedDoesNotWaitForItsDeadline(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.peers[1].refused, s.peers[2].refused = "value 7 is NaN", "value 7 is NaN"
	if s.play(2*time.Second, s.holding); s.outcome != nil {
		t.Fatalf("no trainer had time for another input: %v", s.outcome)
	}
	if s.play(2*time.Second, s.holding); !strings.Contains(s.outcome.GetAborted(), "only 1 of 3") {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestGoodbyesOutliveTheirLeader(t *testing.T) {
	s := newScript(t, slices.Repeat([]float32{fastLink}, 5)...)
	s.play(scriptedDeadline, s.holding)
	s.config.LastReceipts = []*pb.Receipt{s.nextStep()}
	for i, p := range s.peers {
		p.idle, p.leaving = true, i >= 2
	}
	s.play(time.Second, s.holding)
	for i, p := range s.peers {
		p.idle, p.dead, p.handedInAt = i >= 2, i >= 2, s.now
	}
	s.takeOver()
	if s.play(scriptedHardEnd, s.holding); len(s.outcome.GetMembers()) != 2 {
		t.Errorf("the step says %q", s.outcome.GetAborted())
	}
}

// An early abort would strike the others off, and leave the refused one as its own measure.
func TestAStepWithOnlyARefusedInputWaitsForTheOtherVoters(t *testing.T) {
	for name, spoil := range map[string]func(*scriptedPeer){
		"absurd": func(p *scriptedPeer) { p.norm = 1e8 },
		"NaN":    func(p *scriptedPeer) { p.refused = "value 7 is NaN" },
	} {
		for _, away := range []time.Duration{scriptedDeadline / 2, scriptedHardEnd} {
			s := newScript(t, slices.Repeat([]float32{fastLink}, 5)...)
			for _, p := range s.peers {
				p.norm = 1
			}
			s.play(scriptedDeadline, s.holding)
			s.nextStep()
			for i, p := range s.peers {
				p.dead, p.idle, p.handedInAt = i > 0, i > 0, s.now
			}
			spoil(s.peers[0])
			s.play(away, s.holding)
			if (s.outcome != nil) != (away > scriptedDeadline) {
				t.Fatalf("beside an input that is %s, the outcome after %v is %v", name, away, s.outcome)
			}
			for _, p := range s.peers {
				p.dead, p.idle = false, false
			}
			if s.play(scriptedDeadline, s.holding); away < scriptedDeadline && (len(s.outcome.GetMembers()) != 4 || s.hasMember(0)) {
				t.Errorf("beside an input that is %s, the outcome is %v", name, s.outcome)
			}
		}
	}
}

// replan stores a plan if one is called for.
func (s *script) replan() {
	s.config.Settings.GroupMin, s.config.Settings.GroupMax = 16, 64
	if found := s.Survey(s.now); found != nil {
		if testkit.Check(s, found.Place()); s.Propose(found) != nil {
			s.PlanStored(s.now)
		}
	}
}

// afterAStepOfFive has the default deadline.
func afterAStepOfFive(t *testing.T) *script {
	s := newScript(t, slices.Repeat([]float32{fastLink}, 5)...)
	s.config.Settings.DeadlineMs = 120_000
	s.takeOver()
	s.play(scriptedDeadline, s.holding)
	s.config.LastReceipts = []*pb.Receipt{s.outcome}
	s.nextStep()
	return s
}

func TestAStepWaitsForSilentVotersOnlyWhileTheyKeepTheirSeats(t *testing.T) {
	for away, isAborted := range map[time.Duration]bool{survey.SeatKeptFor - 2*time.Second: false, survey.SeatKeptFor + 3*time.Second: true} {
		s := afterAStepOfFive(t)
		for i, p := range s.peers {
			p.dead, p.idle, p.handedInAt = i > 1, i > 1, s.now
		}
		for end := s.now.Add(away); s.now.Before(end) && s.outcome == nil; s.replan() {
			s.play(time.Second, s.holding)
		}
		for _, p := range s.peers {
			p.dead, p.idle = false, false
		}
		if s.play(scriptedDeadline, s.holding); (s.outcome.GetAborted() != "") != isAborted || !isAborted && len(s.outcome.GetMembers()) != 5 {
			t.Errorf("after %v without three of five, the outcome is %v", away, s.outcome)
		}
	}
}

func TestThoseWhoMissARestoresRollCallKeepNoSeatsUnlessTheyAreHeard(t *testing.T) {
	s := afterAStepOfFive(t)
	s.config.LeftBehind = []uint64{2, 3, 4, 5}
	s.takeOver()
	for i, p := range s.peers {
		p.dead, p.idle = i > 1, true
	}
	s.play(5*time.Second, s.holding)
	if s.replan(); !slices.Equal(plans.PeersIn(s.plans.Newest(), 0), []uint64{1, 2}) {
		t.Errorf("the plan is %v", s.plans.Newest())
	}
}
