package link

import (
	"testing"
	"time"
)

func TestCubicIsForShortPathsAndForThinFlowsThatKeepUp(t *testing.T) {
	const far, thin = 200 * time.Millisecond, 100e3
	for name, c := range map[string]struct {
		was, want   bool
		roundTrip   time.Duration
		unsentBytes int
		wish        Wish
	}{
		"a short path":                 {roundTrip: 5 * time.Millisecond, wish: Wish{Rate: 1e8}, want: true},
		"a flow that nobody measured":  {roundTrip: far},
		"a thin flow between rounds":   {roundTrip: far, wish: Wish{Rate: thin}, want: true},
		"a flow that thins in a round": {roundTrip: far, wish: Wish{Rate: thin, Watch: true}},
		"a flow that thickens a bit":   {was: true, roundTrip: far, wish: Wish{Rate: 3 * thin, Watch: true}, want: true},
		"a flow that a repair needs":   {was: true, roundTrip: far, wish: Wish{Rate: 10 * thin, Watch: true}},
		"a thin flow on a lossy path":  {was: true, roundTrip: far, unsentBytes: 64 << 10, wish: Wish{Rate: thin, Watch: true}},
	} {
		if got := suitsCubic(c.was, c.roundTrip, c.unsentBytes, c.wish); got != c.want {
			t.Errorf("%s: CUBIC is %v, want %v", name, got, c.want)
		}
	}
}
