package conductor

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
)

// No stage can take a microbatch out of its sum. So if one has lost some that another has counted, the step aborts,
// unless a peer that had any has died or is left out: in a large swarm, nearly every step has such a one.
// Whoever may be the cause is put on probation, so that no key can have every step aborted.

// refuseSplit looks at a step's verdicts once all are in, before the last leaves for the barrier.
// It takes back those of the stages that are to abort instead.
func (c *Conductor) refuseSplit(now time.Time) {
	if !c.isPipelined() || len(c.shared.out.Receipts) == 0 || slices.ContainsFunc(c.stages, func(s *stage) bool { return !s.decided || s.verdict.Aborted != "" }) {
		return
	}
	const rounding = 1e-6
	least, most := math.Inf(1), 0.0
	for _, s := range c.stages {
		weight := s.verdict.ClaimedWeight()
		least, most = min(least, weight), max(most, weight)
		if slices.ContainsFunc(s.seats, (*seat).tookWorkAway) {
			return
		}
	}
	if most-least <= rounding*most {
		return
	}
	suspects, cause := c.whoSplit()
	for _, seat := range suspects {
		s := seat.stage
		seat.stint().hasSplit = fmt.Sprintf("the stages have counted different microbatches, of weight %g and %g, as %s", least, most, cause)
		if s.decided {
			s.withdraw(now)
		}
	}
}

// tookWorkAway reports whether microbatches have gone with a peer that has died or is left out, or that has refused them as wild.
func (s *seat) tookWorkAway() bool {
	if (s.stint().life != 0 && s.stint().life != s.last.GetLife()) || s.shift().GetRefused() || s.isBarred() {
		return true
	}
	if s.isMember() { // with overlap a trainer is always amid some step, so its restart is like its peer's
		return s.stage.settings.Pipeline.Overlap && s.hasThrownWorkAway()
	}
	return s.stint().life != 0 || s.didMicrobatches()
}

func (s *seat) hasThrownWorkAway() bool {
	return s.shift().GetLostAt() == s.id || (s.shift().GetSettled() > 0 && s.Weight() == 0)
}

// whoSplit finds those who own up to a loss, or were seen to be away. Or else it takes both ends of the last path
// on which microbatches were given up, as either may lie.
func (c *Conductor) whoSplit() (suspects []*seat, cause string) {
	worked := func(seat *seat) bool { return seat != nil && seat.isMember() && !seat.wasExcused() }
	var ends []*seat
	for _, s := range c.stages {
		for _, own := range s.seats {
			shift := own.shift()
			next := c.stages[(s.index+1)%len(c.stages)].seatOf[shift.GetLostAt()]
			switch {
			case !worked(own):
			case own.hasThrownWorkAway():
				suspects, cause = append(suspects, own), "the trainer of "+own.name+" began the step anew, or fell far behind: if that recurs, find out what disturbs it"
			case own.stint().wasAway && shift.GetLost() > 0:
				suspects, cause = append(suspects, own), own.describeAbsence()
			case !worked(next):
			case next.stint().wasAway:
				suspects, cause = append(suspects, next), next.describeAbsence()
			default:
				ends = []*seat{own, next}
			}
		}
	}
	if suspects == nil && ends != nil {
		return ends, fmt.Sprintf("%s waited in vain for %s: if that recurs, check the path between them, or set a longer deadline", ends[0].name, ends[1].name)
	}
	return suspects, cause
}

func (s *seat) describeAbsence() string {
	return s.name + " was silent for a while: if that recurs, check its line, and whether its machine sleeps"
}

// lostMicrobatches counts those that the stage's average lacks.
func (s *stage) lostMicrobatches() uint32 {
	lost := controls.Pipeline(s.settings, s.plan).GetMicrobatches()
	for _, seat := range s.seats {
		if seat.isMember() && seat.Weight() > 0 {
			// A member that died before this conductor's time has only its weight to go by.
			lost -= min(lost, cmp.Or(seat.stint().finished, uint32(min(seat.Weight(), float64(lost)))))
		}
	}
	return lost
}
