package sim

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// A Summary is what became of many seeds.
type Summary struct {
	Seeds    int
	Failures []Result // by seed
	Tally
}

// cores bounds the stories that are in memory at once, however many callers of RunMany there are.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// RunMany simulates count seeds from first on, on all cores. It stops early when ctx ends or enough have failed.
func RunMany(ctx context.Context, first uint64, count, enoughFailures int, stories ...Story) Summary {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var taken atomic.Uint64
	var running sync.WaitGroup
	var mu sync.Mutex
	var summary Summary
	for range cap(cores) {
		running.Go(func() {
			for ctx.Err() == nil {
				n := taken.Add(1)
				if n > uint64(count) {
					return
				}
				cores <- struct{}{}
				result := Run(first+n-1, nil, stories...)
				<-cores
				mu.Lock()
				if summary.Add(result); len(summary.Failures) >= enoughFailures {
					stop()
				}
				mu.Unlock()
			}
		})
	}
	running.Wait()
	slices.SortFunc(summary.Failures, func(a, b Result) int { return cmp.Compare(a.Seed, b.Seed) })
	return summary
}

// Add counts one more seed.
func (s *Summary) Add(r Result) {
	if s.Seeds++; r.Violation != nil {
		s.Failures = append(s.Failures, r)
	}
	s.add(r.Tally)
}

func (t *Tally) add(other Tally) {
	t.Faults += other.Faults
	t.Commits += other.Commits
	t.Retried += other.Retried
	t.Aborts += other.Aborts
	t.Absurd += other.Absurd
	t.Shortfalls += other.Shortfalls
	t.Plans += other.Plans
	t.Takeovers += other.Takeovers
	t.Results += other.Results
	t.Guests += other.Guests
	t.Sooner += other.Sooner
	t.Fetched += other.Fetched
	t.Simulated += other.Simulated
	t.TrainingTally.add(other.TrainingTally)
	t.PipelineTally.add(other.PipelineTally)
	t.RogueTally.add(other.RogueTally)
	t.AttritionTally.add(other.AttritionTally)
	t.GigabytesTally.add(other.GigabytesTally)
	t.TargetTally.add(other.TargetTally)
	t.StormTally.add(other.StormTally)
}
