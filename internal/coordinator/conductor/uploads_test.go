package conductor

import (
	"testing"
	"time"
)

// Behind a household's queue, the parts for a new owner can stand still for seconds, and the line can look fallen.
func TestAMemberThatHasDeliveredItsVectorKeepsItsPlaceThroughALateRepair(t *testing.T) {
	const sound, owner = 3, 2
	for _, looksFallen := range []bool{false, true} {
		s := newScript(t, fastLink, fastLink, fastLink, fastLink)
		s.peers[sound].address = ""
		s.play(scriptedDeadline-2*time.Second, waiting)
		s.relieve(s.seats[owner])
		if looksFallen {
			s.limp(sound)
		}
		s.play(3500*time.Millisecond, lacking(sound))
		s.play(time.Second, s.holding)
		s.checkAllCount()
	}
}

func TestAQuickStartSheltersNoMemberThatThenStandsStill(t *testing.T) {
	const stuck, owner = 3, 2
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[stuck].address = ""
	s.play(scriptedDeadline-longestHiccup-time.Second, waiting)
	s.relieve(s.seats[owner])
	s.checkStragglerIsOut(stuck, lacking(stuck))
}
