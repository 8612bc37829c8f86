package sim

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestChurnAbortsNoStepAsRefusedTwice(t *testing.T) {
	t.Parallel()
	const symptom = "is aborted (refused twice)"
	testkit.KnownBug(t, "two-seeds-of-pipelines-fail", symptom)
	wantNoRetakeToShow(t, symptom, 103, Churn, 0)
}

func TestThreeOpenStepsHoldNoFirstStepUp(t *testing.T) {
	t.Parallel()
	const symptom = "holds step 1 up"
	testkit.KnownBug(t, "two-seeds-of-pipelines-fail", symptom)
	wantNoRetakeToShow(t, symptom, 41, Training.LookingAhead().GoingDeep(), 0)
}

func TestParcelsOfTwentySecondsFenceNobody(t *testing.T) {
	t.Parallel()
	const symptom, parcelBytes = "a sound worker is fenced", 1_000_000
	testkit.KnownBug(t, "slow-parcels-fence-a-sound-worker", symptom)
	p := newPaced(t, 2, 4, 512, &pb.Pipeline{Microbatches: 12, ActivationBytes: parcelBytes, Overlap: true})
	p.all(func(m *machine) { m.up.rate = parcelBytes / 20 })
	if p.commit(3); p.tally.Repaired > 0 {
		t.Errorf("%s: %+v", symptom, p.tally.PipelineTally)
	}
}
