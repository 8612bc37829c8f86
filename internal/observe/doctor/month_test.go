package doctor

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/traffic"
	"github.com/commonweal/swarmweave/internal/volunteer/allowance"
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

func TestTheLinkIsTimedOnlyWithinTheCapAndThatCounts(t *testing.T) {
	dir := t.TempDir()
	defer traffic.Allow(1 << 60)
	if _, err := affordTiming(dir, 50e6); err == nil {
		t.Error("it spends three times the cap")
	}
	month := testkit.Must(affordTiming(dir, 500e9))
	before, _, _ := month.Look(time.Now())
	traffic.Counted(nil)
	testkit.Check(t, month.Close())
	var saved allowance.Month
	testkit.Check(t, json.Unmarshal(testkit.Must(os.ReadFile(filepath.Join(dir, "traffic.json"))), &saved))
	if saved.UsedBytes <= before.UsedBytes {
		t.Errorf("the month has %d bytes, as before", saved.UsedBytes)
	}
}
