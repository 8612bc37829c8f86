package watchdog_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/watchdog"
)

func TestWorkThatEndsDoesNotHideWorkThatIsStuck(t *testing.T) {
	var w watchdog.Watchdog
	write := watchdog.Duty{Name: "write", Patience: 10 * watchdog.LookEvery}
	defer w.Begin(watchdog.Duty{Name: "search", Patience: 100 * watchdog.LookEvery})()
	endStuck := w.Begin(write)
	for look := 1; look <= 20; look++ {
		end := w.Begin(write)
		if worst, used := w.Look(); worst != write || (used > 1) != (look > 10) {
			t.Errorf("look %d: %s has used %v of its patience", look, worst.Name, used)
		}
		end()
	}
	endStuck()
	if worst, used := w.Look(); used > 1 {
		t.Errorf("%s is still overdue", worst.Name)
	}
}

// overdueLooks lets one piece of work take so many looks.
func overdueLooks(w *watchdog.Watchdog, duty watchdog.Duty, looks int) (overdue int) {
	defer w.Begin(duty)()
	for range looks {
		if _, used := w.Look(); used > 1 {
			overdue++
		}
	}
	return overdue
}

func TestSlowWorkIsOverdueOnceAndStuckWorkAlways(t *testing.T) {
	var w watchdog.Watchdog
	tick := watchdog.Duty{Name: "tick", Patience: 30 * watchdog.LookEvery}
	for turn, looks := range []int{45, 50, 1, 1, 40, 70} {
		if overdue := overdueLooks(&w, tick, looks); (overdue > 0) != (turn == 0) {
			t.Errorf("turn %d, of %d looks, was overdue for %d", turn, looks, overdue)
		}
	}
	for range 3 {
		if overdueLooks(&w, tick, 16*30+1) == 0 {
			t.Error("work that takes ever longer is never overdue")
		}
	}
	for range time.Hour / watchdog.LookEvery {
		overdueLooks(&w, tick, 1)
	}
	if overdueLooks(&w, tick, 31) != 1 {
		t.Error("an hour later, it still has more time")
	}
}

// lives counts the starts that a process needs to get through work of so many looks, up to ten.
func lives(duty watchdog.Duty, looks int) (count int) {
	for isOver := false; !isOver && count < 10; count++ {
		var w watchdog.Watchdog
		w.Begin(duty)
		isOver = true
		for range looks {
			_, used := w.Look()
			isOver = isOver && !watchdog.IsHopeless(used, count > 0)
		}
	}
	return count
}

func TestSlowWorkCostsOneRestartAtMost(t *testing.T) {
	tick := watchdog.Duty{Name: "tick", Patience: 30 * watchdog.LookEvery}
	for looks, want := range map[int]int{100: 1, 130: 2, 1800: 2, 2000: 10} {
		if got := lives(tick, looks); got != want {
			t.Errorf("a first tick of %d looks takes %d starts, not %d", looks, got, want)
		}
	}
}
