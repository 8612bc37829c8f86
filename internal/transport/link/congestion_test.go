package link

import (
	"testing"
	"time"
)

func TestRenoIsForShortOrQueuedPathsAndForThinFlowsThatKeepUp(t *testing.T) {
	const far, thin = 200 * time.Millisecond, 100e3
	for name, c := range map[string]struct {
		was, want         bool
		roundTrip, lately time.Duration
		unsentBytes       int
		wish              Wish
	}{
		"a short path":                {roundTrip: 5 * time.Millisecond, wish: Wish{Rate: 1e8}, want: true},
		"a flow behind a long queue":  {roundTrip: far, lately: 3 * far, unsentBytes: 64 << 10, wish: Wish{Watch: true}, want: true},
		"a flow that nobody measured": {roundTrip: far},
		"a thin flow between rounds":  {was: true, roundTrip: far, wish: Wish{Rate: thin}},
		"a thin flow in a round":      {roundTrip: far, wish: Wish{Rate: thin, Watch: true}, want: true},
		"a flow that thickens a bit":  {was: true, roundTrip: far, wish: Wish{Rate: 3 * thin, Watch: true}, want: true},
		"a flow that a repair needs":  {was: true, roundTrip: far, wish: Wish{Rate: 10 * thin, Watch: true}},
		"a thin flow on a lossy path": {was: true, roundTrip: far, unsentBytes: 64 << 10, wish: Wish{Rate: thin, Watch: true}},
	} {
		if got := (&congestion{reno: c.was}).suitsReno(kernelInfo{roundTrip: c.roundTrip, lately: c.lately, unsentBytes: c.unsentBytes}, c.wish); got != c.want {
			t.Errorf("%s: Reno is %v, want %v", name, got, c.want)
		}
	}
}
