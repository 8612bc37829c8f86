package sim

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestTwoSlowDownlinksOfThreeCostTheSoundPeerNoStep(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "two-slow-downlinks-drop-the-sound-peer", "the sound peer is dropped")
	w := newScripted(Averaging, stormy, 3, &pb.Settings{Stages: 1, DeadlineMs: 6000, Values: 24 * 128})
	for _, m := range w.machines {
		m.up.rate, m.down.rate = w.trickle(20), w.trickle(100)
	}
	w.after(warmUp, w.openRound)
	if broken := w.play(warmUp + w.deadline()); broken != nil {
		t.Fatal(broken)
	}
	until := w.now + 7*w.deadline()
	for _, m := range w.machines[1:] {
		m.down.slowRate, m.down.slowUntil, m.struck = w.trickle(0.28), until, true
	}
	w.noteHandicaps()
	w.judge.disturbances = append(w.judge.disturbances, span{w.now, until})
	if broken := w.play(until); broken != nil {
		t.Fatal(broken)
	}
	for step := uint64(1); step < w.ledger.openStep(0); step++ {
		if drop := w.ledger.receipt(0, step).DropOf(w.machines[0].id); drop != nil {
			t.Fatalf("the sound peer is dropped from step %d: %s", step, drop.Detail)
		}
	}
}
