package bandwidth_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

func TestOnlyADelayThatGrowsLeavesBytesUndelivered(t *testing.T) {
	const every, roundTrip, bytes = 10 * time.Millisecond, 100 * time.Millisecond, 1000
	for name, c := range map[string]struct {
		acknowledged func(writes int) int
		wantPart     float64
	}{
		"no queue":            {func(writes int) int { return writes - 10 }, 1},
		"a queue that stands": {func(writes int) int { return writes - 100 }, 1},
		"a link that is full": {func(writes int) int { return (writes - 10) * 8 / 10 }, 0.8},
	} {
		var m bandwidth.Meter
		var r bandwidth.Reading
		now := time.Unix(1e9, 0)
		for writes := 1; writes <= 300; writes++ {
			now = now.Add(every)
			if m.Wrote(now, bytes); writes%50 == 0 {
				r = m.Read(now, bandwidth.Connection{RoundTrip: roundTrip, DeliveredBytes: uint64(max(0, c.acknowledged(writes)) * bytes)})
			}
		}
		if part := float64(r.DeliveredBytes) / float64(r.OfferedBytes); part != c.wantPart {
			t.Errorf("%s: %+v", name, r)
		}
	}
}
