package quota

import (
	"testing"
	"time"
)

func TestItWarnsADayBeforeASteadyFillAndOfNothingElse(t *testing.T) {
	const gb, minutes = 1e9, 100 * 60
	for name, c := range map[string]struct {
		free  func(minute int) float64
		fills bool
	}{
		"steady":         {func(m int) float64 { return gb * float64(minutes-m) / 60 }, true},
		"with sawteeth":  {func(m int) float64 { return gb*float64(minutes-m)/60 + gb*float64(9-m%10)/10 }, true},
		"level sawteeth": {func(m int) float64 { return gb * float64(10-m%10) }, false},
		"one large file": {func(m int) float64 { return gb * float64(100-99*min(1, m/500)) }, false},
	} {
		var o Outlook
		warnedAt := minutes
		for m := range minutes {
			if o.note(sample{time.Unix(int64(60*m), 0), c.free(m)}); o.FillsIn() > 0 {
				warnedAt = min(warnedAt, m)
			}
		}
		if ahead := time.Duration(minutes-warnedAt) * time.Minute; c.fills && (ahead < 24*time.Hour || ahead > 26*time.Hour) || !c.fills && ahead > 0 {
			t.Errorf("%s: warned %v before the end", name, ahead)
		}
	}
}
