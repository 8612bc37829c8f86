package estimator

import (
	"os"
	"time"
)

// Two rivals. One reads no clocks, and tells the link at fault from the flows' undelivered bytes alone.
// The other takes any queue that stands for a full link.
var trialBytesOnly, trialDelay = os.Getenv("TRIAL_ESTIMATOR") == "bytes", os.Getenv("TRIAL_ESTIMATOR") == "delay"

// backlogTo is how long a flow would need for what it has lately fallen behind by.
func (p *peer) backlogTo(id uint64, f *flow, seconds float64) time.Duration {
	if p.backlogs == nil {
		p.backlogs = map[uint64][2]float64{}
	}
	b := p.backlogs[id]
	b[0], b[1] = max(0, 0.9*b[0]+(f.offered-f.delivered)*seconds), b[1]+(f.offered-b[1])/4
	p.backlogs[id] = b
	return time.Duration(min(5, b[0]/max(1, b[1])) * float64(time.Second))
}
