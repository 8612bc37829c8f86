package survey

import (
	"testing"
	"time"
)

func TestPlacementBelievesASlowdownOnlyAfterItHasLasted(t *testing.T) {
	var f form
	guess, fast, slow := figures{up: 500, down: 500}, figures{100, 100, 5, true}, figures{10, 100, 1, true}
	for i, survey := range []struct{ seen, want figures }{
		{guess, guess}, {fast, fast}, {slow, fast}, {fast, fast}, {slow, fast}, {slow, slow}, {fast, fast}, {figures{104, 103, 5.2, true}, fast},
	} {
		now := time.Unix(1e6, 0).Add(time.Duration(i) * routineEvery)
		for _, at := range []time.Time{now, now.Add(time.Second)} { // somebody comes or goes, and calls for another survey
			if got := f.steadied(at, survey.seen); got != survey.want {
				t.Errorf("survey %d sees %v, not %v", i, got, survey.want)
			}
		}
	}
}

func TestADownlinkFarSlowerThanItsUplinkIsBelievedOnlyAfterItHasLasted(t *testing.T) {
	var f form
	for i, want := range []float64{100, 100, 100, 1} {
		if got := f.steadied(time.Unix(1e6, 0).Add(time.Duration(i)*routineEvery), figures{100, 1, 5, true}); got.down != want {
			t.Errorf("survey %d sees %v", i, got)
		}
	}
}
