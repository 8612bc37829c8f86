package conductor

import (
	"cmp"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
)

func (s *stage) workers() []crew.Worker {
	return each(s.seats, func(seat *seat) crew.Worker {
		return crew.Worker{
			Stint: seat.stint(), ID: seat.id, PresentLife: seat.last.GetLife(), Name: seat.name, Stage: s.index, Shift: seat.shift(), Weight: seat.Weight(),
			IsMember: seat.isMember(), IsBarred: seat.isBarred(), DidMicrobatches: seat.didMicrobatches(),
		}
	})
}

// lostMicrobatches counts those that the stage's average lacks. Each visits a ring's first stage twice, and halves round up.
func (s *stage) lostMicrobatches() uint32 {
	visits := uint32(1)
	if s.index == 0 && s.settings.Pipeline.GetRing() {
		visits = 2
	}
	lost := visits * controls.Pipeline(s.settings, s.plan).GetMicrobatches()
	for _, seat := range s.seats {
		if seat.isMember() && seat.Weight() > 0 {
			// A member that died before this conductor's time has only its weight to go by.
			lost -= min(lost, cmp.Or(seat.stint().Finished, uint32(min(float64(visits)*seat.Weight(), float64(lost)))))
		}
	}
	return (lost + visits - 1) / visits
}
