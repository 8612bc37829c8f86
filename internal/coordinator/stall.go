package coordinator

import (
	"fmt"
	"log/slog"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/watchdog"
	"github.com/commonweal/swarmweave/internal/ledger"
)

// Raft replaces only a leader whose etcd member has stopped. These are the other things without which the run stalls.
var (
	conducting = watchdog.Duty{Name: "conducting", Patience: 3 * time.Second}
	answering  = watchdog.Duty{Name: "answering the peers", Patience: conducting.Patience}
	// A leader that has lost its majority ends its term well within this.
	writing  = watchdog.Duty{Name: "writing to the ledger", Patience: 2 * ledgerTimeout}
	planning = watchdog.Duty{Name: "placing the peers", Patience: 2 * time.Minute}
)

// stuckCrash begins the report of a coordinator that has given up.
const stuckCrash = "this coordinator is stuck"

// writeTimeout is for a write's first try: ledgerTimeout, or what writes have lately needed.
func (c *Coordinator) writeTimeout() time.Duration { return c.watchdog.Allows(writing) / 2 }

// watchForStalls keeps the lead away from this coordinator while any duty is overdue. As nothing else frees a stuck
// goroutine's locks, it finally ends the process, but only if all the others are up: one that restarts may have to wait for them.
func (c *Coordinator) watchForStalls(served <-chan struct{}, hasRestarted bool) {
	for tick, wasStuck := time.Tick(watchdog.LookEvery), false; ; {
		select {
		case <-served:
			return
		case <-tick:
		}
		duty, used := c.watchdog.Look()
		if used > 1 && !wasStuck {
			go c.reportStall(duty) // the log may be what is stuck
		}
		wasStuck = used > 1
		if wasStuck {
			c.ledger.Resign()
		}
		if watchdog.IsHopeless(used, hasRestarted) && c.ledger.HearsAll() {
			panic(fmt.Sprintf("%s in %s", stuckCrash, duty.Name))
		}
	}
}

func (c *Coordinator) reportStall(duty watchdog.Duty) {
	const grouped = 1
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, grouped) // a Builder takes everything
	c.log.Error("this coordinator makes no progress, and will not lead until it does; unless its machine is overloaded, please report this",
		"in", duty.Name, "for", duty.Patience, "goroutines", stacks.String())
}

// ExplainCrash says whether a new start mends the crash that Go has reported, and if so logs why.
func ExplainCrash(dir, report string, log *slog.Logger) bool {
	if why, _, _ := strings.Cut(strings.TrimPrefix(report, "panic: "), "\n"); strings.HasPrefix(why, stuckCrash) {
		log.Error("starting afresh", "why", why)
		return true
	}
	return ledger.ExplainCrash(dir, report, log)
}
