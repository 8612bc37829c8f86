package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// loseInTurn has so many of six workers die, each late in a round of the same step. The last repair takes a deadline.
func loseInTurn(t *testing.T, deaths int) *script {
	const workers = 6
	s := newSwiftScript(t, workers)
	stall := func(stalls bool) {
		for _, p := range s.peers {
			p.hand.ComputeS, p.hand.Stalls = 4, stalls
		}
	}
	stall(false)
	for last := workers - 1; last >= workers-deaths; last-- {
		lacking, end := allLack(uint32(last)), s.now.Add(scriptedHardEnd)
		for s.play(paceEvery, lacking); !s.round.IsTimed(); s.play(paceEvery, lacking) {
			if s.outcome != nil || s.now.After(end) {
				t.Fatalf("no round begins, and the receipt is %v", s.outcome)
			}
		}
		s.play(scriptedDeadline*3/4, lacking)
		stall(true)
		s.peers[last].dead = true
		s.play(scriptedDeadline/4, lacking)
		stall(last == workers-deaths)
	}
	for range 5 {
		for _, p := range s.peers[:workers-deaths] {
			p.hand.Creep()
		}
		s.play(4*time.Second, waiting)
	}
	if stall(false); s.outcome == nil {
		s.finishStep()
	}
	return s
}

func TestThreeLateRepairsCostNoStep(t *testing.T) {
	s := loseInTurn(t, 3)
	if s.checkWhole(4, 5, 6); len(s.outcome.CalledOffMs) != 3 {
		t.Errorf("the receipt is %v", s.outcome)
	}
}

func TestAFourthLateRepairCostsNoStep(t *testing.T) {
	testkit.KnownBug(t, "a-last-or-fourth-late-repair-aborts", "had not been computed again")
	if why := loseInTurn(t, 4).outcome.Aborted; why != "" {
		t.Error(why)
	}
}
