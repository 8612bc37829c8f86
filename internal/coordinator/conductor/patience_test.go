package conductor

import (
	"testing"
	"time"
)

func TestALeadersPauseIsHeldAgainstNoWorker(t *testing.T) {
	s := newSwiftScript(t, 2)
	s.beginStep(0, 1)
	s.now = s.now.Add(2 * scriptedDeadline)
	s.play(2*time.Second, waiting)
	s.peers[0].hand.Stalls, s.peers[1].hand.Stalls = false, false
	s.finishStep()
	s.checkWhole()
}

func TestALoneTrainerThatIsSlowToContributeLeavesItsRoundTheWholeDeadline(t *testing.T) {
	s := newSwiftScript(t, 1)
	s.beginStep(0)
	s.play(scriptedDeadline*3/4, waiting)
	s.peers[0].hand.Stalls = false
	s.play(scriptedDeadline/2, trickling(1, scriptedChunks))
	s.finishStep()
	s.checkWhole()
}
