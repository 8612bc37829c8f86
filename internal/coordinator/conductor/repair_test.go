package conductor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/message"
)

// newSwiftScript is a pipeline whose second stage does its part at once.
func newSwiftScript(t *testing.T, peers int) *script {
	s := newPipelineScript(t, peers)
	s.partner.hand = &Hand{}
	return s
}

// finishStep plays until the ledger has the step's receipts, and makes the first stage's the outcome.
func (s *script) finishStep() {
	s.Helper()
	s.receipts = nil
	for end := s.now.Add(3 * scriptedHardEnd); s.receipts == nil; s.play(paceEvery, s.holding) {
		if s.outcome = nil; s.now.After(end) {
			s.Fatal("the step does not end")
		}
	}
	s.outcome = s.receipts[0]
}

// beginStep has the step dealt, and nothing counted by some seats.
func (s *script) beginStep(stalling ...int) {
	s.outcome = nil
	for _, seat := range stalling {
		s.peers[seat].hand.Stalls = true
	}
	s.play(2*time.Second, waiting)
}

// checkWhole fails unless the step has committed, with each microbatch once in each stage, and with repairs for just these keys.
func (s *script) checkWhole(repaired ...uint64) {
	s.Helper()
	for _, r := range s.receipts {
		var cells []int
		for _, member := range r.Members {
			for _, c := range member.Contributions {
				cells = slices.AppendSeq(cells, message.ToCells(c.Cells, 1000).All())
			}
		}
		if slices.Sort(cells); len(cells) != 60 || len(slices.Compact(cells)) != 60 || r.LostMicrobatches > 0 {
			s.Fatalf("a receipt is %v", r)
		}
	}
	if got := each(s.outcome.Repairs, (*pb.Repair).GetId); !slices.Equal(got, repaired) {
		s.Errorf("the repairs are %v", s.outcome.Repairs)
	}
}

func TestALostWorkerCostsNoStepAndNoSentence(t *testing.T) {
	for name, c := range map[string]struct {
		strike   func(*scriptedPeer)
		repaired []uint64
	}{
		"a death":               {func(p *scriptedPeer) { p.dead = true }, []uint64{3}},
		"a restart":             {func(p *scriptedPeer) { p.restarts, p.hand = 1, &Hand{IsAbsent: true} }, []uint64{3}},
		"a trainer that leaves": {func(p *scriptedPeer) { p.hand.IsAbsent = true }, nil},
	} {
		for _, leaderChanges := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				s := newSwiftScript(t, 3)
				s.beginStep(2)
				if c.strike(s.peers[2]); leaderChanges {
					s.takeOver()
				}
				began := s.now
				s.finishStep()
				if s.checkWhole(c.repaired...); s.outcome.Conducts != nil || s.now.Sub(began) > 8*time.Second {
					t.Errorf("after %v the receipt is %v", s.now.Sub(began), s.outcome)
				}
			})
		}
	}
}

func TestTheRivalDoesWithoutWhatALostWorkerHadCounted(t *testing.T) {
	s := newSwiftScript(t, 3)
	s.settings.Pipeline.Forgo = 0.5
	s.takeOver()
	s.beginStep(2)
	lost := s.peers[2].hand
	lost.account.Counted = lost.Order.Steps[0].Owes
	s.play(paceEvery, waiting)
	s.peers[2].dead = true
	if s.finishStep(); s.outcome.Aborted != "" || s.outcome.LostMicrobatches != 20 || s.receipts[1].LostMicrobatches != 0 {
		t.Errorf("the receipts are %v", s.receipts)
	}
}

func TestAHiccupCostsARepairOnlyWhereSilencesHaveBeenDeaths(t *testing.T) {
	for deaths, repaired := range map[int][]uint64{0: nil, 3: {1}} {
		s := newSwiftScript(t, 6)
		s.finishStep()
		for _, p := range s.peers[6-deaths:] {
			p.dead = true
		}
		s.finishStep()
		s.beginStep(0)
		s.peers[0].dead = true
		s.play(2*time.Second, waiting)
		s.peers[0].dead, s.peers[0].hand.Stalls = false, false
		s.finishStep()
		s.checkWhole(repaired...)
	}
}

func TestAWorkerThatOnlyOthersHearIsFencedWhenItsRoundLeavesItBehind(t *testing.T) {
	s := newSwiftScript(t, 3)
	s.beginStep(0)
	s.peers[0].dead = true
	s.peers[1].traffic = &pb.Traffic{IntervalUs: uint32(paceEvery.Microseconds()), Neighbours: []*pb.Traffic_Neighbour{{Id: 1, ReceivedBytes: 100}}}
	if s.play(4*time.Second, waiting); !s.seats[0].isFenced() {
		t.Errorf("the seats are %v", s.oldest().seats)
	}
}

func TestALoneWorkerThatRefusesEveryPassSkipsFewSteps(t *testing.T) {
	s := newSwiftScript(t, 1)
	s.peers[0].hand.Stalls = true
	s.peers[0].edit = func(r *pb.Report) {
		for _, account := range r.Work.Steps {
			account.Refused = s.peers[0].hand.Order.Steps[0].Owes
		}
	}
	for began := s.now; s.now.Sub(began) < time.Minute; {
		s.finishStep()
	}
	if s.outcome.Cause != string(step.NoWorker) || s.outcome.Step > 12 {
		t.Errorf("after a minute the receipt is %v", s.outcome)
	}
}

func TestALoneWorkerThatHangsWithItsSumHasADeadline(t *testing.T) {
	s := newSwiftScript(t, 1)
	s.peers[0].hand.Stalls, s.peers[0].hand.ComputeS = true, 1
	s.beginStep()
	s.peers[0].hand.Waits = true
	s.peers[0].edit = func(r *pb.Report) {
		for _, account := range r.Work.Steps {
			account.Counted = s.peers[0].hand.Order.Steps[0].Owes
		}
	}
	began := s.now
	if s.finishStep(); s.outcome.Cause != string(step.NoWorker) || s.now.Sub(began) > scriptedDeadline+2*time.Second {
		t.Errorf("after %v the receipt is %v", s.now.Sub(began), s.outcome)
	}
}

func TestANewLeaderFencesNobodyWhomItHasYetToHear(t *testing.T) {
	s := newSwiftScript(t, 3)
	s.beginStep(2)
	s.takeOver()
	s.peers[2].dead = true
	s.play(2*time.Second, waiting)
	s.peers[2].dead, s.peers[2].hand.Stalls = false, false
	s.finishStep()
	s.checkWhole()
}

func TestAStageWithoutWorkersAbortsTheStepInAll(t *testing.T) {
	s := newSwiftScript(t, 2)
	s.beginStep(0, 1)
	s.peers[0].dead, s.peers[1].dead = true, true
	s.finishStep()
	if r := s.receipts; r[0].Cause != string(step.NoWorker) || r[1].Cause != r[0].Cause || r[1].Members != nil || !strings.Contains(r[1].Aborted, "stage 0 aborted") {
		t.Errorf("the receipts are %v", r)
	}
}

func TestAnOpenStepWaitsADeadlineForAStageWhoseTrainersHaveAllGone(t *testing.T) {
	s := newPipelineScript(t, 2)
	s.beginStep(0, 1)
	s.peers[0].hand.IsAbsent, s.peers[1].hand.IsAbsent = true, true
	began := s.now
	if s.finishStep(); s.outcome.Cause != string(step.NoWorker) || (s.now.Sub(began)-scriptedDeadline).Abs() > time.Second || s.outcome.Repairs != nil {
		t.Errorf("after %v the receipt is %v", s.now.Sub(began), s.outcome)
	}
}

func TestALoneTrainerThatHangsGainsNoTimeBySeemingSlower(t *testing.T) {
	s := newSwiftScript(t, 1)
	s.peers[0].name = "ada"
	s.beginStep(0)
	s.peers[0].hand.ComputeS = 1000
	if s.play(scriptedDeadline+5*time.Second, waiting); s.outcome.GetCause() != string(step.Overdue) || !strings.HasPrefix(s.outcome.Aborted, "ada") {
		t.Errorf("the receipt is %v", s.outcome)
	}
}

func TestAKeyThatAlwaysMisweighsIsNamedAndAbortsFewSteps(t *testing.T) {
	s, aborts := newSwiftScript(t, 3), 0
	s.peers[1].name, s.peers[1].hand.ExtraWeight = "mallory", 9
	for range 18 {
		if s.finishStep(); s.outcome.Aborted == "" {
			continue
		}
		if aborts++; !strings.Contains(s.outcome.Aborted, "mallory") || len(s.outcome.Conducts) != 1 || s.outcome.Conducts[0].Id != 2 {
			t.Fatalf("the receipt is %v", s.outcome)
		}
	}
	if aborts == 0 || aborts > 4 {
		t.Errorf("%d of 18 steps abort", aborts)
	}
}

func TestAWorkerThatClaimsGreatSpeedAndDripsIsFenced(t *testing.T) {
	s := newSwiftScript(t, 3)
	liar := s.peers[1].hand
	liar.Stalls, liar.ComputeS = true, 1e-4
	s.beginStep()
	began := s.now
	for cell := uint32(1); s.receipts == nil && cell < 50; cell++ {
		liar.account.Counted, s.outcome = []uint32{0, cell * uint32(min(1, liar.Owes()))}, nil
		s.partner.hand.Sightings = []*pb.Sighting{{Id: 2, Microbatches: cell}}
		liar.Sightings = []*pb.Sighting{{Id: partnerID, Backward: true, Microbatches: cell}}
		s.play(5*time.Second, s.holding)
	}
	s.outcome = s.receipts[0]
	if s.checkWhole(2); s.now.Sub(began) > 3*scriptedDeadline {
		t.Errorf("the step takes %v", s.now.Sub(began))
	}
}

func TestAStepIsNotOverdueWhileItsParcelsStillArrive(t *testing.T) {
	s := newSwiftScript(t, 1)
	s.beginStep(0)
	for parcel := range uint32(6) {
		s.partner.hand.Sightings = []*pb.Sighting{{Id: 1, Microbatches: 1 + parcel}}
		s.play(10*time.Second, waiting)
	}
	s.peers[0].hand.Stalls = false
	if s.receipts != nil {
		t.Fatalf("the receipts are %v", s.receipts)
	}
	s.finishStep()
	s.checkWhole()
}

func TestNoClaimOfSlownessHoldsAStepForOverTenDeadlines(t *testing.T) {
	s := newPipelineScript(t, 3)
	for end := s.now.Add(11 * scriptedDeadline); s.receipts == nil && s.now.Before(end); s.outcome = nil {
		s.play(time.Second, s.holding)
	}
	if s.receipts == nil || s.receipts[1].Cause != string(step.Overdue) {
		t.Errorf("the receipts are %v", s.receipts)
	}
}

func TestASwallowerIsFencedAndThenBenchedForAFewSteps(t *testing.T) {
	s := newSwiftScript(t, 3)
	swallower := s.peers[1].hand
	swallower.Stalls = true
	for range 2 {
		s.finishStep()
		s.checkWhole(2)
	}
	s.beginStep(0)
	s.play(2*time.Second, waiting)
	if why := s.Glance(s.now).Stages[0].Seats[1].Benched; !strings.Contains(why, "works again from step 5") {
		t.Errorf("it is benched as %q", why)
	}
	swallower.Stalls, s.peers[0].hand.Stalls = false, false
	for _, works := range []bool{false, false, true} {
		s.finishStep()
		if s.checkWhole(); (s.outcome.Members[1].Weight > 0) != works {
			t.Errorf("the receipt is %v", s.outcome)
		}
	}
}

func TestALateTrainerLosesItsShareOnceAndIsShown(t *testing.T) {
	s := newSwiftScript(t, 3)
	s.finishStep()
	s.peers[2].hand.IsAbsent = true
	s.finishStep()
	s.checkWhole()
	s.beginStep(0)
	if s.peers[0].hand.Owes() != 30 {
		t.Errorf("it is still expected, and another has %v", s.peers[0].hand.Order)
	}
	s.play(3*time.Second, waiting)
	if why := s.Glance(s.now).Stages[0].Seats[2].Benched; !strings.Contains(why, "does not ask") {
		t.Errorf("it gets none as %q", why)
	}
	s.peers[0].hand.Stalls, s.peers[2].hand.IsAbsent = false, false
	s.finishStep()
	if s.finishStep(); s.outcome.Members[2].Weight != 20 {
		t.Errorf("it is back, and the receipt is %v", s.outcome)
	}
}

func newOverlappingScript(t *testing.T) *script {
	s := newSwiftScript(t, 2)
	s.settings.Pipeline.Overlap = true
	s.takeOver()
	return s
}

func TestTheStepAheadIsDealtToAllWhomTheOldestCountsOn(t *testing.T) {
	s := newOverlappingScript(t)
	s.peers[0].hand.WorksAhead, s.partner.hand.WorksAhead, s.peers[1].hand.IsAbsent = true, true, true
	if s.play(time.Second+paceEvery, waiting); len(s.peers[1].hand.Order.Steps) != 2 || s.peers[1].hand.Order.Steps[1].Seat == 0 {
		t.Errorf("a trainer that is a moment later than the first has %v", s.peers[1].hand.Order)
	}
}

func TestAReplicaWithoutMicrobatchesVotesByItsRequest(t *testing.T) {
	s := newSwiftScript(t, 2)
	s.peers[0].sketch, s.peers[1].idle, s.peers[1].hand = sketchOf(1), true, &Hand{Base: new(uint64), Sketch: sketchOf(2), IsIdle: true}
	if s.finishStep(); len(s.outcome.Tie) != 2 || s.outcome.Cause != string(step.Tainted) {
		t.Errorf("the receipt is %v", s.outcome)
	}
}

func TestAStepThatWasOnlyBegunAheadOutlastsItsTrainers(t *testing.T) {
	s := newOverlappingScript(t)
	s.peers[0].hand.WorksAhead, s.partner.hand.WorksAhead = true, true
	s.finishStep()
	s.peers[0].dead, s.peers[1].dead, s.partner.hand, s.outcome = true, true, &Hand{IsAbsent: true}, nil
	if s.play(3*scriptedHardEnd, waiting); s.outcome != nil || len(s.queue.Open()) != 1 {
		t.Errorf("the outcome is %v, and %d steps are open", s.outcome, len(s.queue.Open()))
	}
}

func TestAStageThatHasOnlyTheNewerOfTwoBasesComputesOnThat(t *testing.T) {
	s := newOverlappingScript(t)
	s.finishStep()
	for _, p := range s.peers {
		p.hand.Base = new(uint64(1)) // they have restarted
	}
	s.finishStep()
	if s.checkWhole(); s.outcome.Key.Base != 0 {
		t.Errorf("the receipt is %v", s.outcome)
	}
}

func TestAStepEndsIfTrainersOnlyWaitForIt(t *testing.T) {
	s := newSwiftScript(t, 2)
	s.peers[0].hand.Waits, s.peers[1].hand.IsAbsent = true, true
	if s.finishStep(); !strings.Contains(s.outcome.Aborted, "no trainer of the stage asked") {
		t.Errorf("the receipt is %v", s.outcome)
	}
}

func TestAStepAbortsIfAReplicaDiesWithMicrobatchesAndHasShownNoSketch(t *testing.T) {
	for _, othersShow := range []bool{false, true} {
		s := newSwiftScript(t, 3)
		for _, p := range s.peers {
			if othersShow {
				p.sketch = sketchOf(1)
			}
		}
		s.beginStep(2)
		s.peers[2].dead = true
		if s.finishStep(); strings.Contains(s.outcome.Aborted, "nobody could check") != othersShow || (s.outcome.Aborted != "") != othersShow {
			t.Errorf("the others send sketches: %v, and the step ends with %q", othersShow, s.outcome.Aborted)
		}
	}
}
