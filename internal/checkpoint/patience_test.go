package checkpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAGiverIsPassedOverOnlyForAnotherStateOfTheSameStep(t *testing.T) {
	last, fetcher := &pb.Receipt{Step: 10, Sketched: true}, &pb.Standing{PassedOver: 3}
	if digests := offered(last, fetcher, unlike()...); !slices.Equal(digests, []string{"one"}) {
		t.Errorf("it is offered %v", digests)
	}
	if digests := offered(last, fetcher, unlike()[2], trained(holder(1, snapshot(0, 9, "older")))); !slices.Equal(digests, []string{"third"}) {
		t.Errorf("beside an older one, it is offered %v", digests)
	}
	if digests := offered(last, fetcher, unlike()[2], holder(5, snapshot(0, 10, "a stranger's"))); !slices.Equal(digests, []string{"third"}) {
		t.Errorf("beside a stranger's, it is offered %v", digests)
	}
}

// fetchTakes has two givers of one state. The first is asked until it is passed over, and each gives some share by some time.
func fetchTakes(givers ...func(time.Duration) float64) (took time.Duration) {
	const sizeBytes = 1e9
	var p checkpoint.Patience
	for giver, begunAt := uint64(1), took; took < 100*time.Hour; took += time.Second {
		if p.PassedOver == giver {
			giver, begunAt = 3-giver, took
		}
		share := givers[giver-1](took - begunAt)
		if share >= 1 {
			break
		}
		p.Look(time.Unix(1e9, 0).Add(took), &pb.Snapshot{GivenBy: giver, SizeBytes: sizeBytes}, uint64(share*sizeBytes))
	}
	return took
}

func TestNoGiverHoldsAFetchForLongAndASlowLinkStillEndsIt(t *testing.T) {
	within := func(whole time.Duration) func(time.Duration) float64 {
		return func(took time.Duration) float64 { return took.Seconds() / whole.Seconds() }
	}
	for name, c := range map[string]struct {
		first, second func(time.Duration) float64
		most          time.Duration
	}{
		"nothing comes":        {func(time.Duration) float64 { return 0 }, within(time.Minute), 90 * time.Second},
		"it drips":             {within(1000 * time.Hour), within(time.Minute), 90 * time.Second},
		"it begins ever anew":  {func(took time.Duration) float64 { return within(time.Minute)(took % (50 * time.Second)) }, within(time.Minute), 62 * time.Minute},
		"the own link is slow": {within(10 * time.Hour), within(10 * time.Hour), 10*time.Hour + 5*time.Minute},
	} {
		if took := fetchTakes(c.first, c.second); took > c.most {
			t.Errorf("%s, and the fetch takes %v", name, took)
		}
	}
}

// Advice takes a while to come, and the fetcher goes on looking at the same giver meanwhile.
func TestAGiverThatDripsStaysPassedOverUntilAnotherIsAsked(t *testing.T) {
	var p checkpoint.Patience
	for took := time.Duration(0); took < 10*time.Minute; took += time.Second {
		p.Look(time.Unix(1e9, 0).Add(took), &pb.Snapshot{GivenBy: 1, SizeBytes: 1000}, uint64(took/(10*time.Second)))
		if took > time.Minute && p.PassedOver != 1 {
			t.Fatalf("after %v it is not passed over", took)
		}
	}
}
