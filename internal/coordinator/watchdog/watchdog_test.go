package watchdog_test

import (
	"testing"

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
