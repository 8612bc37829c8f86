package conductor

import (
	"testing"
	"time"
)

func TestAStepIsGivenUpWhenEveryRetryBringsNewStragglers(t *testing.T) {
	for name, c := range map[string]struct {
		overdueS []float64
		aborted  bool
	}{
		"several at the deadline": {[]float64{10, 12, 14}, false},
		"one more, much later":    {[]float64{10, 21}, false},
		"for a second deadline":   {[]float64{10, 15, 21}, true},
	} {
		s, start := court(), time.Now()
		s.start(start, start)
		s.deadline, s.changed = 10*time.Second, false
		for _, afterS := range c.overdueS {
			s.overdueAt = append(s.overdueAt, start.Add(seconds(afterS)))
		}
		now := latest(s.overdueAt...)
		s.seats[0].drop, s.seats[0].droppedAt = s.tooSlow(s.seats[0]), now
		if s.decide(now); s.decided != c.aborted {
			t.Errorf("%s: want it aborted: %v", name, c.aborted)
		}
	}
}
