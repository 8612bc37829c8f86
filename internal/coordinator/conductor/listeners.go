package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
)

// Only those who are in a round get its result while it is made. So a joiner would begin its first one a whole download late,
// and where there are dozens of members, nearly every round would wait for one. There a joiner listens for one step instead:
// it attends as soon as it has caught up, and begins the next with everybody else.

// A round whose parts are in within this time is about to end.
const endingWithin = 4 * time.Second

// mayListen reports whether a seat is better left out of a step. A pipeline's plan decides that itself.
func (s *stage) mayListen(seat *seat) bool {
	isDispensable := !s.isPipelined() && len(s.last.GetMembers()) > max(3, s.largeStage/8)
	return isDispensable && s.isNewToStage(seat)
}

// keepsListening is false once the step needs everybody, and for a joiner that was not late after all.
func (s *stage) keepsListening(seat *seat) bool {
	isPrompt := seat.Known() && s.elapsed(seat.handedInAt) < commit.RoundTrips
	return seat.listens && !isPrompt && !s.lacksQuorum && !s.isWeightless() && s.ownerlessAt.IsZero()
}

// isLastCall reports whether steps are ending, so that a newcomer cannot wait for its batch. It would miss the next, and have
// none in which to listen. And only once it has a stage can its trainer be told that this one went without it.
func (c *Conductor) isLastCall(now time.Time) bool {
	isTurning := func(s *stage) bool {
		isEnding := s.pacer.Takes.Uploads > 0 && s.pacer.Takes.Uploads < endingWithin
		return isEnding || s.step != c.stages[0].step || now.Sub(s.openedAt) < 2*endingWithin
	}
	return now.Sub(c.plannedAt) > endingWithin && slices.ContainsFunc(c.stages, isTurning) && !c.isPipelined()
}
