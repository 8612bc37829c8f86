package commit

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
)

// Replace puts another hand-in in a seat's place, as a pipeline's step has given its peer more microbatches, or has voided those
// that it had. So this is allowed however far the round has come, and begins a new attempt. The hand-in has a deadline
// of its own to arrive in, but no longer than the last call: the clock goes on.
func (r *Round) Replace(now time.Time, i int, c allreduce.Contribution) {
	p := &r.peers[i]
	if p.Contribution == c || p.rejected {
		return
	}
	p.Contribution = c
	if r.timed {
		p.grace = max(p.grace, now.Sub(r.startedAt))
	}
	if p.state != Dropped {
		p.state = Uploading
		r.retry()
	}
}
