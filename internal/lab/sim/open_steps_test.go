package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAPipelinesFirstStepWaitsForAPeerInEachStage(t *testing.T) {
	t.Parallel()
	w := newScripted(Training, stormy, 1, &pb.Settings{Stages: 2, DeadlineMs: 4000, Pipeline: &pb.Pipeline{Microbatches: 8, ActivationBytes: 2560}})
	w.stateBytes = int(w.layout.Bytes())
	w.after(time.Second, w.openRound)
	w.after(3*time.Second, func() {
		for range 3 {
			m := w.newMachine()
			m.open, m.declared, m.habits = true, nil, habits{}
			m.boot()
		}
	})
	if broken := w.play(15 * time.Second); broken != nil {
		t.Fatal(broken)
	}
	if r := w.ledger.receipt(1, 1); r == nil || r.Aborted != "" {
		t.Errorf("step 1 did not commit: %s", r.GetAborted())
	}
}

func TestStormsCostNoMoreTimeThanTheyMust(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		seed  uint64
		story Story
	}{
		{"a deserted stage offers its rollback", 703002446, Archiving},
		{"a mover leaves its respite behind", 706005533, Training.WithTarget().AsHeavy()},
		{"a new leader shows the wait for the archive", 700005421, States.WithTarget().AsHeavy()},
		{"a reserve dies after the result is whole", 714001083, States.WithTarget().AsHeavy().WithGuard()},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			if v := Run(c.seed, nil, c.story).Violation; v != nil {
				t.Error(v)
			}
		})
	}
}

// wantNothingAvoidable fails for each drop or abort that the judge counts as avoidable, with its reason.
func wantNothingAvoidable(t *testing.T, seed, retake uint64) {
	t.Helper()
	var transcript strings.Builder
	if v := Run(seed, &transcript, Averaging.Retake(retake)).Violation; v != nil {
		t.Fatal(v)
	}
	var receipt string
	for line := range strings.Lines(transcript.String()) {
		if strings.Contains(line, "stores step") {
			receipt = line
		} else if strings.Contains(line, "was avoidable") {
			t.Errorf("%s, in %s", strings.TrimSpace(line), strings.TrimSpace(receipt))
		}
	}
}

func TestADiskThatIsFullForAMomentAbortsNoStep(t *testing.T) {
	t.Parallel()
	wantNothingAvoidable(t, 880345, 0)
}

func TestAFirstHandInBeforeTheDeadlineCounts(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "storms-drop-peers-avoidably", "no trainer has used it yet")
	wantNothingAvoidable(t, 880024, 0)
	wantNothingAvoidable(t, 880437, 0)
}

func TestASoundPeersUploadCountsInAStorm(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "storms-drop-peers-avoidably", "its upload did not finish within the deadline")
	for retake := uint64(17); retake < 90 && !t.Failed(); retake++ {
		wantNothingAvoidable(t, 880390, retake)
	}
}
