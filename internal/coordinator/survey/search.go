package survey

import (
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/placement"
)

// In a large pipeline somebody comes or goes every few seconds, and a search takes seconds of the leader's cores, for which
// every step then waits. So the plan is only refitted, for as long as that leaves it nearly as good as the last search did.
const (
	manyPeers = 100
	worseBy   = 1.05
	// Figures improve most at first. So a search is also due after a time that doubles, up to this.
	longestGap = 10 * time.Minute
)

// A lastSearch has the least cost of any plan since.
type lastSearch struct {
	at    time.Time
	gap   time.Duration
	costS float64
}

func (s *Survey) replan() (placement.Plan, error) {
	if s.work.Microbatches == 0 || len(s.swarm.Peers) < manyPeers || len(s.start.Stages) == 0 {
		return placement.Replan(s.start, s.swarm, s.work, 1)
	}
	last := s.searched
	if !s.trial && s.takenAt.Sub(last.at) < last.gap {
		plan, costS, err := placement.Refit(s.start, s.swarm, s.work)
		if err != nil || (costS <= worseBy*last.costS && !math.IsInf(costS, 1)) {
			last.costS = min(last.costS, costS)
			return plan, err
		}
		last.gap = 0 // moves that an absence holds back now may pay once it has lasted
	}
	plan, err := placement.Replan(s.start, s.swarm, s.work, 1)
	if err == nil {
		last.at, last.gap = s.takenAt, min(max(routineEvery, 2*last.gap), longestGap)
		_, last.costS, err = placement.Refit(plan, s.swarm, s.work)
	}
	return plan, err
}
