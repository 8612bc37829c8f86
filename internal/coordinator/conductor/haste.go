package conductor

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A key that has lost the right to begin rounds is held: its peer takes no hand-in until the hold is lifted, and tells
// its trainer so within a deadline. So every hand-in that is taken still starts the clock. See admission.Haste.

// A trainer that has handed in late is waited for in so many steps. The second is the first in which a new hold binds.
const stepsAwaited = 2

// noteHaste takes the stage's outcome. In a pipeline no hand-in starts the clock while others compute.
func (s *stage) noteHaste(now time.Time, receipt *pb.Receipt) {
	if receipt.Aborted == "" || s.isPipelined() {
		s.haste.Committed()
		return
	}
	if !s.isWeightless() && s.admission().Shortfall() == nil {
		return
	}
	offers, missing := map[uint64]float64{}, 0
	for _, seat := range s.seats {
		weight := cmp.Or(seat.Weight(), seat.handIn().GetWeight())
		switch hold, lasts := s.haste.Hold(seat.id, s.deadline); {
		case hold.Covers(weight) && now.Sub(s.openedAt) < lasts: // so the step does not show that to be too short
		case seat.Known() || (seat.handIn() != nil && !s.started()): // an input that its own peer refused ends only a deserted step
			offers[seat.id] = weight
		case seat.absent && seat.isThere(now):
			missing++
		}
	}
	s.haste.Aborted(receipt, offers, missing)
}

// liftHolds ends each hold once the round has begun, or nobody else is likely to begin it, or its time is up.
func (s *stage) liftHolds(now time.Time) {
	mayBegin := func(seat *seat) bool {
		isExpected := seat.isMember() || (seat.lateIn > 0 && s.step <= seat.lateIn+stepsAwaited)
		return isExpected && seat.contributes() && !seat.hold.GetAnyWeight() && seat.isThere(now)
	}
	for _, held := range s.seats {
		if held.hold == nil || held.liftedIn == s.step {
			continue
		}
		// Without notice in the last step, its peer may have taken a hand-in ahead.
		before := s.lastSeatOf[held.id]
		binds := before != nil && before.hold != nil && !s.started() && now.Sub(s.openedAt) < held.heldFor
		if !binds || !s.has(func(seat *seat) bool { return seat != held && mayBegin(seat) }) {
			held.liftedIn, s.changed = s.step, true
		}
	}
}

func (s *seat) isHeld(offer *pb.HandIn) bool {
	return s.hold.Covers(offer.GetWeight()) && s.liftedIn != s.stage.step
}

// holdMessage is nil for a key that may begin rounds.
func (s *seat) holdMessage() *pb.Hold {
	if s.hold == nil || s.liftedIn != s.stage.step {
		return s.hold
	}
	lifted := proto.CloneOf(s.hold)
	lifted.Lifted = true
	return lifted
}
