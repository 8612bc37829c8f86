package ledger

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// All ask at once, as after a failover. Like a peer, each gives a try 8 s, and then tries again.
func TestEveryTrainerOfACrowdIsDealtSamplesOfItsOwnThroughALeadersDeath(t *testing.T) {
	const trainers, dealsEach, callTimeout, retryAfter = 640, 2, 8 * time.Second, 250 * time.Millisecond
	leader, others, _ := lead(newRun(t, 3, behindProxy(100*time.Millisecond)))
	type deal struct{ from, to uint64 }
	dealt, run := make(chan deal, trainers*dealsEach), within(t, longWait)
	first, next := leader.Ledger, others[0].Ledger
	var crowd sync.WaitGroup
	for trainer := range uint32(trainers) {
		crowd.Go(func() {
			for asked, got := first, 0; got < dealsEach && run.Err() == nil; {
				call, cancel := context.WithTimeout(run, callTimeout)
				places, err := asked.Deal(call, 1+trainer, nil)
				if cancel(); err == nil {
					dealt <- deal{places.End - uint64(1+trainer), places.End}
					got++
				} else {
					asked = next
					_ = pause(run, retryAfter)
				}
			}
		})
	}
	for len(dealt) < trainers {
		testkit.Check(t, pause(run, tick/10))
	}
	leader.kill()
	crowd.Wait()

	close(dealt)
	var all []deal
	for d := range dealt {
		all = append(all, d)
	}
	if len(all) != trainers*dealsEach {
		t.Fatalf("%d of %d deals were made", len(all), trainers*dealsEach)
	}
	slices.SortFunc(all, func(a, b deal) int { return cmp.Compare(a.from, b.from) })
	for i := range all[1:] {
		if all[i].to > all[i+1].from {
			t.Fatalf("the deals %v and %v overlap", all[i], all[i+1])
		}
	}
}
