package conductor

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A repair takes as long as its microbatches do, which no deadline bounds. So a round that has lost some, and has no whole deadline
// left for their new contributions, is called off. The next begins once those are in, with all the parts that have arrived:
// journal/1130-calling-a-round-off.md.

// Workers that keep failing in their uploads could otherwise hold a step for ever.
const mostCalledOff = 3

// rounds is what a stage's earlier rounds in the step, and its earlier repairs, have left.
type rounds struct {
	calledOffMs []uint32 // how long each has run
	// repaired is how many cells the stage had lost when it last had all its contributions.
	repaired int
}

// callOff goes by the ledger's fences, and not by what is lacking: a new leader lacks whatever it has yet to hear.
func (s *stage) callOff(now time.Time) {
	lost, elapsed := s.followed.Lost(s.index), s.elapsed(now)
	if lost > s.repaired && len(s.calledOffMs) < mostCalledOff && s.round.CallOff(now) {
		s.log.Info("called off for a repair", "stage", s.index, "step", s.step, "after", elapsed)
		s.calledOffMs, s.foretold, s.legacy.clock = append(s.calledOffMs, uint32(elapsed.Milliseconds())), 0, nil
		for _, seat := range s.seats {
			seat.allowance, seat.margin, seat.doomedAt, seat.appealUntil = 0, margin{}, time.Time{}, time.Time{}
		}
	}
	if s.areAll {
		s.repaired = lost
	}
}

// staysOut reports whether a round that was called off has had to drop the seat for its link.
func (s *seat) staysOut() bool {
	return s.stage.calledOffMs != nil && s.isOutFor(pb.Drop_REASON_TOO_SLOW, pb.Drop_REASON_CUT_OFF)
}
