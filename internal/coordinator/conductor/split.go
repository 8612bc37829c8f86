package conductor

import (
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
)

func (s *stage) microbatches() uint32 { return controls.Pipeline(s.settings, s.plan).GetMicrobatches() }

func (s *stage) workers() []crew.Worker {
	microbatches := s.microbatches()
	return each(s.seats, func(seat *seat) crew.Worker {
		return crew.Worker{
			Stint: seat.stint(), ID: seat.id, PresentLife: seat.last.GetLife(), Name: seat.name, Stage: s.index, Shift: seat.shift(), Weight: seat.Weight(),
			Sum: seat.sum(), Microbatches: microbatches, IsMember: seat.isMember(), DidMicrobatches: seat.didMicrobatches(),
		}
	})
}

// noteSum takes the microbatches that are named in the same report as the hand-in that counts.
func (s *seat) noteSum(h *pb.HandIn) {
	if sum := s.shift().GetSum(); sum != nil && s.hasNamed(h) {
		s.stint().NoteSum(h.Id, sum)
	}
}

// sum is what the average has from the seat, or nil.
func (s *seat) sum() *pb.Sum {
	sum := s.stint().SumOf(s.Contribution().HandIn)
	if !s.isCounted() || s.isBarred() || s.wasExcused() || (s.Weight() == 0 && sum.GetHasWeight()) {
		return nil
	}
	return sum
}

// lostMicrobatches counts those that the stage's average lacks.
func (s *stage) lostMicrobatches() uint32 {
	if !s.isPipelined() {
		return 0
	}
	return s.microbatches() - uint32(crew.Join(s.workers(), crew.Worker.Backward).CountWithout())
}
