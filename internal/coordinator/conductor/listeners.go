package conductor

import (
	"slices"
	"time"
)

// Only those who are in a round get its result while it is made. So a joiner would begin its first one a whole download late,
// and where there are dozens of members, nearly every round would wait for one. There a joiner listens for one step instead:
// it attends as soon as it has caught up, and begins the next with everybody else.

// A round whose parts are in within this time is about to end.
const endingWithin = 4 * time.Second

// mayListen reports whether a seat is better left out of a step that has yet to begin. A pipeline's plan decides that itself.
func (s *stage) mayListen(seat *seat) bool {
	isDispensable := !s.isPipelined() && len(s.last.GetMembers()) > max(3, s.largeStage/8)
	return isDispensable && !s.started() && s.isNewToStage(seat)
}

// keepsListening is false once the step needs everybody.
func (s *stage) keepsListening(seat *seat) bool {
	return seat.listens && !s.lacksQuorum && !s.isWeightless() && s.ownerlessAt.IsZero()
}

// isLastCall reports whether a newcomer that is not seated now would miss the next step, and so have none in which to listen.
func (c *Conductor) isLastCall(now time.Time) bool {
	isEnding := func(s *stage) bool { return s.last.GetStateful() && s.started() && s.uploadsTake < endingWithin }
	return now.Sub(c.plannedAt) > 2*endingWithin && slices.ContainsFunc(c.stages, isEnding) && !c.isPipelined()
}
