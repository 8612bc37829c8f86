package conductor

import "time"

// A plan is stored, sent to all, and rewires a pipeline. So in a large run a death gets none, and newcomers come in batches.

const (
	// One in so many of the plan's peers, come or gone, is worth a plan at once. In a small run that is each of them.
	turnoverShare = 16
	// The seats of those that have gone are given up after this long, if no plan has done so in passing.
	tidyEvery = 10 * time.Minute
)

// A turnover is how the swarm differs from the newest plan.
type turnover struct{ arrivals, departures int }

// callsForPlan reports whether a turnover is by itself a reason for one.
func (c *Conductor) callsForPlan(now time.Time, t turnover) bool {
	switch age := now.Sub(latest(c.plannedAt, c.bornAt)); {
	case t == turnover{}:
		return false
	case !c.hasBegun() || turnoverShare*(t.arrivals+t.departures) >= len(c.stageByID):
		return true
	case t.arrivals > 0:
		return now.Sub(c.plannedAt) >= c.batchEvery() || c.isLastCall(now)
	default:
		return age >= tidyEvery
	}
}

// batchEvery is less than a step, so that a newcomer has its seat in the second that begins after it came.
func (c *Conductor) batchEvery() time.Duration {
	every := surveyEvery
	for _, s := range c.stages {
		every = min(every, max(s.period(), seconds(s.pacer.Takes.Seconds))*2/3)
	}
	return every
}
