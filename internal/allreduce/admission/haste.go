package admission

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// The deadline runs from the first hand-in. So a key that hands in nothing of use, and at once, could have every step
// aborted that the others take longer for. Such an abort names it, and its next hand-ins wait for the others' before they
// start the clock. Nothing tells long computing from a hang, so the wait doubles with each abort, and is bounded.

const (
	mostHeldDeadlines = 256
	hasteLastsSteps   = 1024
)

// Hasty is for the step's receipt.
func (s Stage) Hasty(aborted bool) []*pb.Haste {
	step := s.Last.GetStep() + 1
	hasty := slices.DeleteFunc(slices.Clone(s.Last.GetHasty()), func(h *pb.Haste) bool { return h.Step+hasteLastsSteps < step })
	gave := func(seat Seat) bool { return seat.Prompt && seat.isMember() && seat.Weight > 0 }
	if !aborted || slices.ContainsFunc(s.Seats, gave) || !slices.ContainsFunc(s.Seats, Seat.wasRushed) {
		return hasty
	}
	for _, seat := range s.Seats {
		if seat.Prompt {
			hasty = slices.DeleteFunc(hasty, func(h *pb.Haste) bool { return h.Id == seat.ID })
			hasty = append(hasty, &pb.Haste{Id: seat.ID, Step: step, Deadlines: min(max(2, 2*HeldFor(s.Last, seat.ID)), mostHeldDeadlines)})
		}
	}
	return hasty
}

func (s Seat) wasRushed() bool { return s.Absent || (s.Weight > 0 && !s.Prompt) }

// HeldFor is how many deadlines a key's hand-in may wait for the others' in the step after a receipt.
func HeldFor(last *pb.Receipt, id uint64) uint32 {
	if i := slices.IndexFunc(last.GetHasty(), func(h *pb.Haste) bool { return h.Id == id }); i >= 0 {
		return last.Hasty[i].Deadlines
	}
	return 0
}

// AwaitsOthers reports whether some member that is less hasty than a key has yet to hand in.
func (s Stage) AwaitsOthers(id uint64) bool {
	return slices.ContainsFunc(s.Seats, func(seat Seat) bool {
		return seat.isMember() && !seat.HandedIn && HeldFor(s.Last, seat.ID) < HeldFor(s.Last, id)
	})
}

// WasRushed reports whether a receipt blames its abort on haste, so that those who missed its deadline are expected again.
func WasRushed(receipt *pb.Receipt) bool {
	return slices.ContainsFunc(receipt.GetHasty(), func(h *pb.Haste) bool { return h.Step == receipt.Step })
}
