package doctor

import (
	"strings"
	"testing"
)

func TestTheMonthIsEstimatedAndHeldAgainstTheCap(t *testing.T) {
	for _, c := range []struct {
		rate         float64
		capBytes     int64
		grade, words string
	}{{0, 1e12, Skipped, "nothing to go by"}, {1e6, 0, Good, "2910.4 GB"}, {1e6, 1e12, Warning, "about 10"}, {1e6, 3e12, Good, ""}} {
		if got := judgeMonth(c.rate, c.capBytes); got.Grade != c.grade || !strings.Contains(got.Found+got.Remedy, c.words) {
			t.Errorf("%v: got %v", c, got)
		}
	}
}
