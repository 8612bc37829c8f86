package conductor

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/coordinator/inquiry"
)

// Package inquiry finds who spoils a stage's results. This file shows it the disputes.

// isInDispute reports whether results must come from their owners alone, so that it is known who can have spoilt them.
func (s *stage) isInDispute() bool {
	return s.court.IsOpen() || s.round.Disagreements() > 0 || s.guard.IsRecomputing()
}

func (s *seat) isBenched() bool { return slices.Contains(s.stage.court.Benched(), s.id) }

// inquire takes the disputes of the attempt that is being given up, and sees to it that the bench leaves an owner.
func (s *stage) inquire() {
	disputers := idsOf(s.seats, func(seat *seat) bool { return seat.Contradicts() && !s.court.IsAtFault(seat.id) })
	if (len(disputers) > 0 || s.round.IsSplit()) && s.inquiredIn != s.round.Attempt() {
		s.inquiredIn = s.round.Attempt()
		switch s.court.Hear(inquiry.Dispute{
			Step: s.step, Repeated: s.round.Disagreements() > 1,
			Disputers: disputers, Owners: idsOf(s.peers, (*seat).Served), Able: idsOf(s.peers, (*seat).isAbleToOwn),
		}) {
		case inquiry.Convicted:
			s.relieve(s.seatOf[disputers[0]])
		case inquiry.Narrowed:
			s.log.Info("some owners are benched, to find who spoils the results", "stage", s.index, "step", s.step, "suspects", len(s.court.Suspects()), "benched", len(s.court.Benched()))
		}
	}
	if s.court.IsOpen() {
		s.court.LeaveOwner(idsOf(s.peers, (*seat).isAbleToOwn))
	}
}

func idsOf(seats []*seat, is func(*seat) bool) []uint64 {
	return each(those(seats, is), func(seat *seat) uint64 { return seat.id })
}
