package sim

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// besideALateHandIn has a member whose links take half a deadline each way, and another that is late once.
func besideALateHandIn(t *testing.T, by time.Duration) {
	w := newScripted(Averaging, hiccups, 5, &pb.Settings{Stages: 1, DeadlineMs: 20000})
	slow, late := w.machines[4], w.machines[3]
	slow.down.rate, slow.up.rate = float64(w.layout.Bytes())/11, float64(w.layout.Bytes())/10
	for w.after(warmUp, w.openRound); w.round < 3; {
		w.advance()
	}
	late.habits.absentUntil = w.now + by
	if broken := w.play(w.now + 5*w.deadline()); broken != nil {
		t.Error(broken)
	}
}

func TestAMemberWhoseLinksTakeHalfADeadlineCountsInEveryStep(t *testing.T) {
	t.Parallel()
	besideALateHandIn(t, 0)
}

func TestAMemberWhoseDownloadAStragglerPutOffCountsInTheNextStep(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "sound-peers-are-dropped", "p4 is dropped from step 4 amid mere hiccups")
	besideALateHandIn(t, 19*time.Second)
}
