package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pipeline/dealer"
)

// A peer that has sat out a deadline, and this at least, is placed as one without a trainer. Less may be a script's start.
const offWorkAfter = 20 * time.Second

// A sittingOut is how long a pipeline's steps have been going on while a peer's trainer neither asked for them, nor was catching up.
type sittingOut struct {
	lasted  time.Duration
	stage   *stage
	offWork bool
}

// watchTrainers takes some time in which the dealer's step had begun. It reports whether a peer has gone off work, or is back.
func (s *stage) watchTrainers(elapsed time.Duration) (changed bool) {
	for _, seat := range s.seats {
		out, shift := &seat.sitsOut, seat.last.GetShift()
		if !seat.isHome() {
			continue
		}
		asked := seat.Known() || (shift.GetAsked() && shift.Step == s.step)
		if out.lasted += elapsed; asked || seat.last.GetFetches() || seat.last.GetStanding().GetStuck() || (out.stage != s && !out.offWork) {
			out.lasted = 0
		}
		offWork := out.lasted > max(s.deadline, offWorkAfter)
		out.stage, out.offWork, changed = s, offWork, changed || offWork != out.offWork
	}
	return changed
}

// isAway reports whether the seat's trainer is gone or hung, for all that a step can tell. It may come back at any time.
func (s *seat) isAway() bool { return s.sitsOut.lasted > s.stage.deadline/2 }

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
