package conductor

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pipeline/dealer"
)

// isIdled reports whether the plan gives the seat no microbatches, as its upload would cost the step more than they bring.
func (s *seat) isIdled() bool {
	_, idled := slices.BinarySearch(s.stage.plan.GetIdled(), s.id)
	return idled && !s.guest
}

// idle marks a stage's idled peers for the dealer. They work after all if nobody else is left who could.
func (s *stage) idle(peers []dealer.Peer) {
	for i, seat := range s.seats {
		if !seat.isIdled() && peers[i].Present && peers[i].TakesMicrobatches() {
			for i, seat := range s.seats {
				peers[i].Idled = seat.isIdled()
			}
			return
		}
	}
}
