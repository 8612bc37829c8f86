package observe_test

import (
	"math"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit/staged"
)

func TestRestingPeersAndLonelyTimesDoNotLowerTheTraffic(t *testing.T) {
	r := staged.New(1, 10)
	seats := r.Glance.Stages[0].Seats
	for _, seat := range seats {
		seat.Up.UsedRate, seat.Down.UsedRate = 0, 0
	}
	seats[0].Up.UsedRate, seats[0].Down.UsedRate, seats[1].Up.UsedRate = 600, 400, 400
	step(r, 10)
	step(r, 10)
	seats[0].Up.UsedRate, seats[0].Down.UsedRate = 0, 0
	for _, seat := range seats[1:] {
		seat.Silent = true
	}
	r.Work(60)
	if got := r.Overview().PeerBytesPerS; math.Abs(got-1000) > 1 {
		t.Errorf("got %v bytes a second, want 1000", got)
	}
}
