package conductor

import (
	"slices"
	"time"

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

// probeIdled finds out whether an idled peer's uplink could keep up with the round by now. Nothing else would show that.
func (s *stage) probeIdled(now time.Time) {
	for _, seat := range s.seats {
		if s.started() && seat.isIdled() && seat.isActive() && seat.probes[outbound].isWorthRepeating(now, s.up(seat)) {
			s.probe(now, seat, outbound, provenMargin*float64(s.layout.Bytes())/s.seconds)
		}
	}
}
