package checkpoint_test

import (
	"math"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
)

const (
	resultBytes = 100
	stateBytes  = 300
)

func TestAStepWaitsOnlyForAPeerThatHasHadItsTimeAndCanMakeIt(t *testing.T) {
	starved := checkpoint.Lag{Bytes: stateBytes, ResultBytes: resultBytes, Up: 1000, Down: 1000, Got: 10, HeadStart: time.Hour}
	if starved.Expected(10 * time.Second) {
		t.Error("a step waits for a peer whose holders cannot serve it in time")
	}
	for name, c := range map[string]struct {
		bytes     uint64
		down      float64
		headStart time.Duration
		expected  bool
	}{
		"one result short":      {resultBytes, 1, -time.Second, true},
		"just joined":           {stateBytes, math.Inf(1), -time.Second, false},
		"still fetching":        {stateBytes, 100, time.Second, false},
		"half fetched":          {stateBytes / 2, 100, 0, false},
		"has had its time":      {stateBytes, 100, 3 * time.Second, true},
		"held up by holders":    {stateBytes, math.Inf(1), time.Second, true},
		"cannot make it at all": {stateBytes, 10, time.Hour, false},
	} {
		lag := checkpoint.Lag{Bytes: c.bytes, StateBytes: stateBytes, ResultBytes: resultBytes, Up: c.down, Down: c.down, HeadStart: c.headStart}
		if lag.Expected(10*time.Second) != c.expected {
			t.Errorf("%s: expected is %v", name, !c.expected)
		}
	}
}

func TestStepsWaitForAStateThatTakesLongerThanTheDeadline(t *testing.T) {
	// A result takes 5 s, as a round does, so the joiner never gains by itself. The state takes 15 s.
	for headStart, expected := range map[time.Duration]bool{20 * time.Second: false, 31 * time.Second: true} {
		lag := checkpoint.Lag{
			Bytes: stateBytes, StateBytes: stateBytes, WholeBytes: stateBytes, ResultBytes: resultBytes, Up: 20, Down: 20, Got: 20, HeadStart: headStart,
		}
		if lag.Expected(15*time.Second) != expected {
			t.Errorf("after %v, expected is %v", headStart, !expected)
		}
	}
}

func TestAPeerThatHasMissedIsExpectedAgainWithAFasterLinkOrALongerDeadline(t *testing.T) {
	const deadline = 8 * time.Second
	lag := checkpoint.Lag{ResultBytes: resultBytes, Up: math.Inf(1), Down: math.Inf(1)}
	for range 2 {
		lag.Observe(resultBytes, deadline/2-time.Millisecond)
		lag.EndStep(lag, true, deadline)
	}
	if lag.Expected(deadline) || !lag.Expected(lag.DeadlineNeeded(deadline)) {
		t.Errorf("it is expected with %v, or not with %v", deadline, lag.DeadlineNeeded(deadline))
	}
	lag.Observe(resultBytes, time.Second)
	if lag.Observe(0, time.Second); !lag.Expected(deadline) {
		t.Error("it is not expected, though it now fetches in a second")
	}
}

func TestOneWaitInVainRulesNoPeerOut(t *testing.T) {
	const deadline = 4 * time.Second
	lag := checkpoint.Lag{ResultBytes: resultBytes, Up: math.Inf(1), Down: math.Inf(1)}
	for _, isExpected := range []bool{true, false} {
		lag.Observe(resultBytes, deadline+time.Second/2)
		if lag.EndStep(lag, true, deadline); lag.Expected(deadline) != isExpected {
			t.Errorf("expected is %v", !isExpected)
		}
	}
}

// It has missed the deadline by catching up, which is no reason to think that it will miss the next.
func TestANewcomerCanGainInItsFirstStep(t *testing.T) {
	for behind, gains := range map[uint64]bool{1: false, 18: true} {
		attempts := checkpoint.SetOut(checkpoint.Lag{Bytes: behind * resultBytes, ResultBytes: resultBytes})
		if gained := attempts.EndStep(checkpoint.Lag{ResultBytes: resultBytes}, true, time.Second); gained != gains {
			t.Errorf("it has made up for %d steps, and gained is %v", behind, gained)
		}
	}
}

func TestAStepThatCanDoWithoutAJoinerWaitsOnlyForAQuickMove(t *testing.T) {
	lag := checkpoint.Lag{Bytes: 2e9, StateBytes: 2e9, ResultBytes: 1e6, Up: 5e7, Down: 5e7, HeadStart: time.Hour}
	if !lag.Expected(time.Minute) {
		t.Error("a step that needs it does not wait")
	}
	if lag.Dispensable, lag.Moved = true, true; lag.Expected(time.Minute) {
		t.Error("the step waits for a whole state")
	}
	if lag.Bytes = 1e8; !lag.Expected(time.Minute) {
		t.Error("a moved peer sits out a second step for two seconds' bytes")
	}
}
