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

func TestANewLeaderTakesNoRetryForAStraggler(t *testing.T) {
	const sound, owner = 3, 2
	for _, changesLeader := range []bool{false, true} {
		s := newScript(t, fastLink, fastLink, fastLink, fastLink)
		s.peers[sound].address = ""
		s.play(scriptedDeadline-time.Second, waiting)
		s.relieve(s.seats[owner])
		s.play(paceEvery, waiting) // its slices move
		again := trickling(sound, 24)
		if s.play(time.Second, again); changesLeader {
			s.takeOver()
		}
		s.play(4*time.Second, again)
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

// It is too little behind to seem to lag, and nothing is known against its link.
func TestSendersThatAreJustTooSlowCostTheirOnlyOwnerNoSlices(t *testing.T) {
	for _, slow := range [][]uint32{{3}, {2, 3}} {
		s := newScript(t, fastLink, slowLink, slowLink, slowLink)
		s.play(scriptedDeadline+1500*time.Millisecond, func(seat int) *pb.Progress {
			if s.started() && !s.seats[3].isMember() {
				return s.holding(seat)
			}
			p := waiting(seat)
			for _, from := range slow {
				if seat == 0 && s.started() {
					arrived := uint32(0.95 * scriptedChunks * s.elapsed(s.now).Seconds() / scriptedDeadline.Seconds())
					p.Flows = append(p.Flows, &pb.Progress_Flow{Seat: from, PartsMissing: scriptedChunks - min(arrived, scriptedChunks-1)})
				} else if seat == 0 {
					p.Flows = append(p.Flows, &pb.Progress_Flow{Seat: from, PartsMissing: scriptedChunks})
				}
			}
			return p
		})
		if s.seats[0].relieved || len(s.outcome.GetMembers()) != len(s.peers)-len(slow) {
			t.Errorf("%v are slow, the owners are %v, and the outcome is %v", slow, s.owners(), s.outcome)
		}
	}
}
