package line

import (
	"math"
	"testing"
	"time"
)

var everything = Line{
	Wander: Wander{Least: 0.4, EveryS: 8}, Stall: Stall{EveryS: 10, LongestS: 1.5},
	Bursts: Bursts{EveryS: 2, ForMs: 100}, Drift: Drift{MostMs: 60, EveryS: 15},
}

func TestADayOfDrawsIsAsDescribed(t *testing.T) {
	const day, step = 24 * time.Hour, 370 * time.Millisecond
	trace := everything.Trace(1, "home-0")
	var samples, lost, stalled, driftMs float64
	for at := time.Duration(0); at < day; at += step {
		speed := trace.Speed(at)
		if speed > 1 || speed > 0 && speed < everything.Wander.Least {
			t.Fatalf("a speed of %v", speed)
		}
		if back := trace.When(trace.Airtime(at)); back < at-time.Microsecond || speed > 0 && back > at+time.Microsecond {
			t.Fatalf("the airtime of %v is that of %v", at, back)
		}
		samples, driftMs = samples+1, driftMs+trace.Drift(at).Seconds()*1000
		if trace.Loses(at) {
			lost++
		}
		if speed == 0 {
			stalled++
		}
	}
	for what, c := range map[string]struct{ got, want float64 }{
		"speed":   {trace.MeanSpeed(0, day), everything.UsualSpeed()},
		"stalled": {stalled / samples, -math.Expm1(-0.75 / 10)},
		"lost":    {lost / samples, -math.Expm1(-0.1 / 2)},
		"drift":   {driftMs / samples, 30},
	} {
		if math.Abs(c.got/c.want-1) > 0.04 {
			t.Errorf("%s: got %v, want %v", what, c.got, c.want)
		}
	}
}

func TestDrawsFollowOnlyFromTheSeedAndTheName(t *testing.T) {
	airtime := func(trace *Trace) time.Duration { return trace.Airtime(time.Minute) }
	used, want := everything.Trace(1, "home-0"), airtime(everything.Trace(1, "home-0"))
	used.When(time.Hour)
	if airtime(used) != want {
		t.Error("an earlier question changed the answer")
	}
	if airtime(everything.Trace(2, "home-0")) == want || airtime(everything.Trace(1, "home-1")) == want {
		t.Error("another seed or host drew the same")
	}
}
