package conductor

import (
	"testing"
	"time"
)

func TestAStepIsGivenUpWhenEveryRetryBringsNewStragglers(t *testing.T) {
	for name, c := range map[string]struct {
		peers    uint64
		overdueS []float64
		aborted  bool
	}{
		"several at the deadline": {8, []float64{10, 12, 14}, false},
		"one more, much later":    {8, []float64{10, 21}, false},
		"for a second deadline":   {8, []float64{10, 15, 21}, true},
		"but few among many":      {64, []float64{10, 15, 21}, false},
	} {
		s, start := stageOf(c.peers), time.Now()
		s.start(start, start)
		s.deadline, s.changed = 10*time.Second, false
		var now time.Time
		for i, afterS := range c.overdueS {
			now = start.Add(seconds(afterS))
			s.overdueAt, s.seats[i].drop, s.seats[i].droppedAt = append(s.overdueAt, now), s.tooSlow(s.seats[i]), now
		}
		if s.decide(now); s.decided != c.aborted {
			t.Errorf("%s: want it aborted: %v", name, c.aborted)
		}
	}
}
