package conductor

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/admission"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
)

func (s *stage) admission() admission.Stage {
	seats := each(s.seats, func(seat *seat) admission.Seat {
		silence := seat.silence(s.tickedAt).GetReason()
		isSilent := silence == pb.Drop_REASON_SILENT
		hasLeft := seat.absence(s.tickedAt).GetReason() == pb.Drop_REASON_LEFT
		isOff := (silence != pb.Drop_REASON_UNSPECIFIED && !isSilent) || seat.last.GetStanding().GetFinishing() || hasLeft || seat.isOutFor(pb.Drop_REASON_RESTING)
		return admission.Seat{
			ID: seat.id, Person: seat.person, Drop: seat.drop, HandedIn: seat.Known(), Weight: seat.Weight(), Norm: float64(seat.norm),
			LateIn: seat.lateIn, MissedFirstStep: seat.missedStep == 1 && seat.absent,
			HasResigned: isOff && !seat.isCounted(), HasTrainer: seat.last.GetHasTrainer(), IsSilent: isSilent,
			IsRefused: seat.isOutFor(pb.Drop_REASON_BAD_INPUT) && seat.hasWaited(), IsGivenUp: isSilent && s.plans.StageOf(seat.id) < 0,
		}
	})
	hasBatch := s.isPipelined() && 2*s.lostMicrobatches() <= s.pipelineAt(s.step).GetMicrobatches()
	return admission.Stage{Seats: seats, Last: s.last, HasBatch: hasBatch}
}

// hasWaited reports whether a trainer that would follow a refused input with another has had time to.
func (s *seat) hasWaited() bool { return s.waited() > commit.SilentAfter }

func (s *seat) waited() time.Duration { return time.Duration(s.handIn().GetAgeMs()) * time.Millisecond }

// screen compares the hand-ins with each other, and reports whether it has left any out.
func (s *stage) screen(now time.Time) bool {
	return s.leaveOut(now, s.admission().Absurd())
}

// reject drops a member for the rest of the step, because of what it handed in.
func (s *stage) reject(now time.Time, seat *seat, why string) {
	seat.rejected = seat.dropped(pb.Drop_REASON_BAD_INPUT, "%s", why)
	s.refuse(now, seat, seat.rejected)
}

// countQuorum notes whether the members are too few to commit. If they are at the deadline, or must stay so, it aborts the step.
func (s *stage) countQuorum(now time.Time) {
	known := s.admission()
	err := known.Shortfall()
	s.lacksQuorum = err != nil
	if s.lacksQuorum && (s.isPastDeadline(now) || known.IsHopeless()) {
		s.abort(now, err.Error())
	}
}

// awaitsVoters keeps a step with nothing but refused inputs open for a deadline, like any other that falls short.
// An earlier abort would end the other voters' votes sooner, and leave a refused peer as its own measure.
func (s *stage) awaitsVoters(now time.Time) bool {
	waits := func(seat *seat) bool { return seat.isOutFor(pb.Drop_REASON_BAD_INPUT) && seat.waited() <= s.deadline }
	if s.isPipelined() || s.isOverdue(now) || s.has((*seat).isMember) || !s.has(waits) {
		return false
	}
	known := s.admission()
	return known.Shortfall() != nil && !known.IsMostlyRefused()
}
