package station

import (
	"math"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestParcelsAndARoundShareAnUplinkWhateverEachBelievesOfIt(t *testing.T) {
	for _, belief := range []float64{0.5, 1, 2} {
		now, s := time.Unix(1e9, 0), New(1, 1, nil)
		s.Measure(&pb.Estimate{Up: 2e6, Down: 2e6})
		budget, roundAt := belief*s.access.pace(), now
		var parcels, round float64
		for range 10_000 {
			if now = now.Add(time.Millisecond); !roundAt.After(now) {
				s.Yield(now, chunkBytes, false)
				round, roundAt = round+1, (&Write{bytes: chunkBytes}).charge(now, roundAt, budget)
			}
			if w := (Write{bytes: chunkBytes}); !s.uplink.readyAt.After(now) {
				s.uplink.charge(now, &w, s.access.pace())
				parcels, roundAt = parcels+1, (&Write{bytes: int(w.Displaces)}).charge(now, roundAt, budget)
			}
		}
		if share := parcels / (parcels + round); math.Abs(share-shareBesideRound) > 0.1 && (belief == 1 || share < 0.15 || share > 0.85) {
			t.Errorf("beside a round with %v times their budget, parcels had %.2f of the link", belief, share)
		}
	}
}

func TestARoundThatBeginsStopsASlowLinesParcelsOnlyBriefly(t *testing.T) {
	now, s := time.Unix(1e9, 0), New(1, 1, nil)
	s.Measure(&pb.Estimate{Up: 2.5e5, Down: 2.5e6, UpFilled: true})
	for range 100 {
		s.uplink.charge(now, &Write{bytes: 3000}, s.access.pace())
		now = now.Add(time.Second)
	}
	for range 100 {
		s.Yield(now, chunkBytes, false)
	}
	if wait := s.uplink.readyAt.Sub(now); wait > 300*time.Millisecond {
		t.Errorf("the next parcel waits %v", wait)
	}
}
