package relay

import (
	"testing"
	"time"
)

func TestAnotherThreadTakesTheTurnsOfOneThatSleepsOn(t *testing.T) {
	r := &Relay{hosts: make([]host, 1)}
	for range 2 {
		w, err := newWorker(r)
		if err != nil {
			t.Fatal(err)
		}
		r.workers = append(r.workers, w)
	}
	awake, asleep, hasTurned := r.workers[0], r.workers[1], false
	asleep.turn()
	asleep.requests <- func() { hasTurned = true }
	time.Sleep(2 * standInAfter)
	if awake.makeRounds(clock()); !hasTurned {
		t.Error("the worker has had no turn")
	}
}
