package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

const hasty = 1

// A rush has one peer hand in as each step opens, whatever it is told. The others compute until some time.
type rush struct {
	*script
	doneAt  time.Time
	forStep uint64
}

func newRush(t *testing.T) *rush {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[hasty].weightless = true
	return &rush{script: s}
}

// decide plays a step, and returns its receipt and how long it took. Trainers that have had an outcome begin the open step.
func (r *rush) decide(computing time.Duration) (*pb.Receipt, time.Duration) {
	began := r.now
	for r.peers[hasty].handedInAt = r.now; r.outcome == nil; r.play(paceEvery, r.holding) {
		var miss *pb.Miss
		if r.forStep < r.step && !r.now.Before(r.doneAt) {
			if !r.peers[0].idle {
				r.forStep = 0
			}
			miss, r.forStep, r.doneAt = &pb.Miss{Step: r.forStep, Weightless: r.peers[0].weightless}, r.step, r.now.Add(computing)
		}
		for i, p := range r.peers {
			if i != hasty {
				p.idle, p.handedInAt, p.miss = r.now.Before(r.doneAt), r.doneAt, miss
			}
		}
	}
	return r.nextStep(), r.now.Sub(began)
}

func (r *rush) untilACommit() {
	for range 5 {
		if receipt, _ := r.decide(scriptedDeadline * 3 / 2); receipt.Aborted == "" {
			return
		}
	}
	r.Fatal("every step is aborted")
}

func TestAKeyThatHandsInNothingAtOnceAbortsFewSteps(t *testing.T) {
	for _, computing := range []time.Duration{scriptedDeadline * 3 / 2, 4 * scriptedDeadline} {
		r, aborts := newRush(t), 0
		for range 40 {
			if receipt, _ := r.decide(computing); receipt.Aborted != "" {
				aborts++
			}
		}
		if t.Log(aborts); aborts > 10 {
			t.Errorf("%d of 40 steps abort while the others compute for %v", aborts, computing)
		}
	}
}

func TestNoKeyIsHeldBesideTrainersThatHang(t *testing.T) {
	r := newRush(t)
	for range 8 {
		if _, took := r.decide(time.Hour); took > scriptedDeadline+2*time.Second {
			t.Fatalf("a step takes %v", took)
		}
	}
}

func TestAHoldWaitsOnlyOnceForTrainersThatThenHang(t *testing.T) {
	r := newRush(t)
	r.untilACommit()
	r.decide(scriptedDeadline)
	r.decide(scriptedDeadline)
	for _, limit := range []time.Duration{5 * scriptedDeadline, scriptedDeadline, scriptedDeadline} {
		if _, took := r.decide(time.Hour); took > limit+2*time.Second {
			t.Fatalf("a step takes %v", took)
		}
	}
}

func TestAKeyThatIsHeldForEmptyHandInsBeginsARoundWithAWeight(t *testing.T) {
	r := newRush(t)
	r.untilACommit()
	r.peers[hasty].weightless = false
	if _, took := r.decide(time.Hour); took > scriptedDeadline+2*time.Second {
		t.Errorf("it waits %v for stragglers", took)
	}
}

func TestOneQuickKeyWithAWeightShutsNobodyOut(t *testing.T) {
	for _, computing := range []time.Duration{scriptedDeadline * 3 / 2, 4 * scriptedDeadline} {
		r, commits := newRush(t), 0
		r.peers[hasty].weightless = false
		for step := range 60 {
			if step == 2 {
				r.config.LastReceipts = []*pb.Receipt{r.last}
				r.takeOver()
			}
			receipt, _ := r.decide(computing)
			if commits += min(1, len(receipt.Members)); len(receipt.Members) == 1 {
				t.Fatalf("it commits step %d alone", receipt.Step)
			}
		}
		if t.Log(commits); commits < 40 {
			t.Errorf("%d of 60 steps commit while the others compute for %v", commits, computing)
		}
	}
}

func TestNoHandInCountsUntilTheEditionHasItsSettings(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.AwaitSettings(map[uint64]Poll{0: {Stages: []uint32{0}}})
	if s.play(3*scriptedDeadline, s.holding); s.outcome != nil {
		t.Fatalf("the step is decided: %v", s.outcome)
	}
	s.AwaitSettings(nil)
	if s.play(scriptedDeadline, s.holding); len(s.outcome.GetMembers()) != 3 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAKeyWhoseInputWasRefusedIsNotTakenForHasty(t *testing.T) {
	const refused = 2
	r := newRush(t)
	r.peers[refused].refused = "it has a NaN"
	r.untilACommit()
	if hold := r.seats[refused].hold; hold != nil || r.seats[hasty].hold == nil {
		t.Errorf("its hold is %v, and that of the hasty key %v", hold, r.seats[hasty].hold)
	}
}

func TestOneStepWithoutTheOthersWeightsFreesNoQuickKey(t *testing.T) { abstainOnce(t, 12) }

func TestAFirstStepWithoutTheOthersWeightsFreesNoQuickKey(t *testing.T) { abstainOnce(t, 0) }

func abstainOnce(t *testing.T, before int) {
	r, commits := newRush(t), 0
	r.peers[hasty].weightless = false
	for range before {
		r.decide(scriptedDeadline * 3 / 2)
	}
	for i, p := range r.peers {
		p.weightless, p.idle, p.handedInAt = i != hasty, false, r.now
	}
	r.play(scriptedHardEnd, r.holding)
	r.nextStep()
	for _, p := range r.peers {
		p.weightless = false
	}
	for step := range 12 {
		receipt, _ := r.decide(scriptedDeadline * 3 / 2)
		if len(receipt.Members) == len(r.peers) {
			commits++
		} else if receipt.Aborted == "" && step > 0 { // until then the others could be mere helpers
			t.Errorf("step %d commits without the others", receipt.Step)
		}
	}
	if commits == 0 {
		t.Errorf("every step after step %d aborts, or commits without the others", before+1)
	}
}

func TestLateHandInsWithoutWeightRenewNoVote(t *testing.T) {
	r := newRush(t)
	for i, p := range r.peers {
		p.weightless = i != hasty
	}
	for range 30 {
		if receipt, _ := r.decide(scriptedDeadline * 3 / 2); receipt.Aborted != "" && receipt.Step > 10 { // founders vote for eight steps
			t.Errorf("step %d aborts, as %s", receipt.Step, receipt.Aborted)
		}
	}
}

func TestALateWeightAfterWeightsOfZeroGivesNoVote(t *testing.T) {
	r := newRush(t)
	for range 10 {
		for i, p := range r.peers {
			p.weightless, p.idle, p.handedInAt = i != hasty, false, r.now
		}
		r.play(scriptedHardEnd, r.holding)
		r.nextStep()
	}
	for _, p := range r.peers {
		p.weightless = false
	}
	for range 12 {
		if receipt, _ := r.decide(scriptedDeadline + time.Second); receipt.Aborted != "" {
			t.Fatalf("step %d aborts, as %s", receipt.Step, receipt.Aborted)
		}
	}
}
