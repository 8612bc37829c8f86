package stepsim

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/commonweal/swarmweave/internal/step"
)

// Sweep runs so many seeds side by side, and adds them up. It stops at the first that fails.
func Sweep(ctx context.Context, first uint64, seeds int, setup func(seed uint64) Setup) (Tally, error) {
	var lock sync.Mutex
	total := Tally{Aborts: map[step.Cause]int{}}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+uint64(seeds) && running.Err() == nil; seed++ {
		group.Go(func() error {
			tally, err := Run(setup(seed), nil)
			if err != nil {
				return fmt.Errorf("seed %d fails %w", seed, err)
			}
			lock.Lock()
			defer lock.Unlock()
			total.add(tally)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return total, err
	}
	return total, ctx.Err()
}

func (t *Tally) add(other Tally) {
	t.Faults += other.Faults
	t.Takeovers += other.Takeovers
	t.LateWrites += other.LateWrites
	t.Fences += other.Fences
	t.Yields += other.Yields
	t.Commits += other.Commits
	t.Shortened += other.Shortened
	for cause, count := range other.Aborts {
		t.Aborts[cause] += count
	}
	t.Seconds += other.Seconds
	t.LongestGapS = max(t.LongestGapS, other.LongestGapS)
	t.Steps += other.Steps
	t.Microbatches += other.Microbatches
	t.Contributions += other.Contributions
	t.LaterContributions += other.LaterContributions
	t.Passes += other.Passes
	t.Cells += other.Cells
	t.Entries += other.Entries
	t.EntryBytes += other.EntryBytes
	t.ReceiptBytes += other.ReceiptBytes
	t.Orders += other.Orders
	t.Reports += other.Reports
	t.Requests += other.Requests
	t.MostKept = max(t.MostKept, other.MostKept)
	t.LeaderTime += other.LeaderTime
}

func (t Tally) String() string {
	steps := float64(max(1, t.Steps))
	each := func(count int) float64 { return float64(count) / steps }
	return fmt.Sprintf("%d commits (%d shortened), aborts %v, %d faults, %d fences, %d yields, %d takeovers, %d late writes\n"+
		"%.1f microbatches a second, steps of %.2f s, the longest %.1f s, %.1f%% redone, at most %d parcels kept\n"+
		"each step: %.1f contributions (%.1f later ones), %.1f entries of %.0f bytes in all and a receipt of %.0f, %.0f orders, %.0f reports, %.0f requests, %.1f ms of the leader",
		t.Commits, t.Shortened, t.Aborts, t.Faults, t.Fences, t.Yields, t.Takeovers, t.LateWrites,
		float64(t.Microbatches)/t.Seconds, t.Seconds/steps, t.LongestGapS, max(0, 100*(1-t.Cells/t.Passes)), t.MostKept,
		each(t.Contributions), each(t.LaterContributions), each(t.Entries), each(t.EntryBytes), each(t.ReceiptBytes),
		each(t.Orders), each(t.Reports), each(t.Requests), 1000*t.LeaderTime.Seconds()/steps)
}
