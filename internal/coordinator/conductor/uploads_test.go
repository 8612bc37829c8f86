package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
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

// Everybody would have to send those parts again, past the deadline.
func TestTwoSlowSendersCostNoSoundOwnerItsSlices(t *testing.T) {
	testkit.KnownBug(t, "rounds-end-late-without-a-fault", "its slices have moved")
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[2].address, s.peers[3].address = "", ""
	s.play(scriptedDeadline+1500*time.Millisecond, func(seat int) *pb.Progress {
		p := waiting(seat)
		if owners := s.owners(); len(owners) > 0 && seat == owners[0] {
			p.Flows = []*pb.Progress_Flow{{Seat: 2, PartsMissing: 5}, {Seat: 3, PartsMissing: 5}}
		}
		return p
	})
	if s.seats[0].relieved {
		t.Errorf("its slices have moved, after %v", s.elapsed(s.disturbedAt))
	}
}
