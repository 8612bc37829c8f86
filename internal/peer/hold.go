package peer

import (
	"time"

	"github.com/commonweal/swarmweave/trainer"
)

// awaitHold keeps a hand-in back that may not begin its round, but leaves no trainer without an answer past the deadline.
func (c *call) awaitHold() error {
	since := time.Now()
	return c.await(func(now time.Time) (bool, error) {
		patience, held := c.member.Held(c.Step, c.Weight)
		if held && now.Sub(since) >= patience {
			return false, failure(trainer.CodeUnavailable, "the others still compute step %d, and this peer may not be first, "+
				"as its early hand-ins have had steps aborted: nothing was taken, so hand it in again", c.Step)
		}
		return !held, nil
	})
}
