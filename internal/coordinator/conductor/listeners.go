package conductor

import (
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
)

// Only those who are in a round get its result while it is made. So a joiner would begin its first one a whole download late,
// and where there are dozens of members, nearly every round would wait for one. There a joiner listens for one step instead:
// it attends as soon as it has caught up, and begins the next with everybody else.

// mayListen reports whether a seat is better left out of a step. A pipeline's plan decides that itself.
func (s *stage) mayListen(seat *seat) bool {
	isDispensable := !s.isPipelined() && len(s.last.GetMembers()) > max(3, s.largeStage/8)
	return isDispensable && s.isNewToStage(seat)
}

// keepsListening is false once the step needs everybody, and for a joiner that was not late after all.
func (s *stage) keepsListening(seat *seat) bool {
	isPrompt := seat.Known() && s.elapsed(seat.handedInAt) < commit.RoundTrips
	needsEverybody := s.lacksQuorum || s.isWeightless() || !s.ownerlessAt.IsZero()
	return seat.listens && !isPrompt && !needsEverybody
}
