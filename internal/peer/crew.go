package peer

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/quick"
)

// Jobs take a fifth more processor time. A vector of fewer chunks is coded within about 20 ms, and a link of under 100 Mbit/s
// keeps half a core busy at most.
var delegation = member.Delegation{LeastChunks: 256, LeastRate: 100e6 / 8}

// The cores are given back once there has been no job for this long. To borrow them stops every goroutine for a moment.
const crewRestsAfter = 500 * time.Millisecond

// runCrew has the member's jobs run, on borrowed cores for as long as they keep coming.
func (p *Peer) runCrew(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.jobBell:
			p.runShift(ctx)
		}
	}
}

func (p *Peer) runShift(ctx context.Context) {
	defer quick.Hurry()()
	shift, end := context.WithCancel(ctx)
	var crew sync.WaitGroup
	defer crew.Wait()
	defer end()
	var hasWorked atomic.Bool
	for range max(1, runtime.GOMAXPROCS(0)-1) {
		crew.Go(func() { p.runJobs(shift, &hasWorked) })
	}
	for isBusy := true; isBusy && sleep(ctx, crewRestsAfter); {
		isBusy = hasWorked.Swap(false)
	}
}

// runJobs takes the lock once for each job.
func (p *Peer) runJobs(shift context.Context, hasWorked *atomic.Bool) {
	var job member.Job
	for {
		p.mu.Lock()
		hasJob := p.core.Exchange(time.Now(), &job)
		p.mu.Unlock()
		if hasJob {
			hasWorked.Store(true)
			job.Run()
			continue
		}
		select {
		case <-shift.Done():
			return
		case <-p.jobBell:
		}
	}
}
