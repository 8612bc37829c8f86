package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAKeeperThatHasFallenQuietIsNoneOfTheThreeDisks(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[0].address = "" // so no repair presumes it gone
	s.play(time.Second, waiting)
	s.play(time.Second, s.keptBy(0, 1))
	s.peers[0].dead = true
	s.play(time.Second, s.keptBy(1))
	if s.play(500*time.Millisecond, s.keptBy(1, 2)); s.outcome != nil {
		t.Fatalf("on the old word of a dead keeper, the outcome is %v", s.outcome)
	}
	if s.play(time.Second, s.keptBy(1, 2, 3)); len(s.outcome.GetMembers()) != 4 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestMembersWithFullDisksStayInTheAverage(t *testing.T) {
	for withRoom, members := range []int{0, 8, 8} {
		s := newScript(t, slices.Repeat([]float32{fastLink}, 8)...)
		s.play(3*time.Second, func(seat int) *pb.Progress {
			p := s.holding(seat)
			p.OnDisk, p.DiskFailed = seat < withRoom, seat >= withRoom
			return p
		})
		if s.outcome == nil || len(s.outcome.Members) != members {
			t.Errorf("%d have room, and the outcome is %v", withRoom, s.outcome)
		}
	}
}

func TestTheThirdDiskOfThreeIsAwaitedThroughAHiccupAndASlowDownload(t *testing.T) {
	for _, hiccups := range []bool{false, true} {
		s, span := newScript(t, fastLink, fastLink, fastLink), scriptedDeadline/2
		s.play(time.Second, waiting)
		if s.peers[2].dead = hiccups; hiccups {
			span = 2 * time.Second
		}
		s.play(span, func(seat int) *pb.Progress {
			if seat == 2 {
				return waiting(seat)
			}
			return s.holding(seat)
		})
		s.peers[2].dead = false
		if s.play(3*time.Second, s.holding); len(s.outcome.GetMembers()) != 3 || !s.outcome.Members[2].OnDisk {
			t.Errorf("it has a hiccup: %v, and the outcome is %v", hiccups, s.outcome)
		}
	}
}

func TestALatePeerIsTheThirdDiskOfTwoMembers(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.peers[2].idle = true
	if s.play(scriptedHardEnd, s.holding); len(s.outcome.GetMembers()) != 2 || !s.outcome.Dropped[0].OnDisk {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestALeaderThatIsCutOffWithOneMemberCommitsNothingToThatDisk(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(2*time.Second, s.keptBy(0))
	for _, p := range s.peers[1:] {
		p.dead = true
	}
	if s.play(scriptedHardEnd, s.holding); s.outcome.GetAborted() == "" {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestOneOfTwoDoesNotWinADisputeByOutlastingTheOther(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.play(time.Second, waiting)
	s.play(time.Second, s.disputing(0, func(p *pb.Progress) { p.Digest[0]++ }))
	s.peers[1].dead = true
	if s.play(scriptedHardEnd, s.holding); s.outcome.GetAborted() == "" {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAMemberThatWakesWithoutTheResultLetsNoStepOfFourCommitOnOneDisk(t *testing.T) {
	const waking = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	for _, p := range s.peers[1:] {
		p.address = ""
	}
	onlyTheOwnerHolds := func(seat int) *pb.Progress {
		if seat == 0 {
			return s.holding(seat)
		}
		return waiting(seat)
	}
	s.play(scriptedDeadline-4*time.Second, waiting)
	for _, p := range s.peers[1:] {
		p.dead = true
	}
	s.play(6*time.Second, onlyTheOwnerHolds)
	s.peers[waking].dead = false
	if s.play(3*time.Second, onlyTheOwnerHolds); s.outcome != nil {
		t.Fatalf("the outcome is %v", s.outcome)
	}
	s.play(time.Second, s.holding)
	s.checkAllCount()
}

func TestAKeepersSilenceIsNoSignOfASlowDisk(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	onlyTheFirstKeeps := func(seat int) *pb.Progress {
		p := s.holding(seat)
		p.OnDisk = seat == 0
		return p
	}
	s.play(scriptedDeadline-time.Second, waiting)
	s.play(3*paceEvery, onlyTheFirstKeeps)
	for _, p := range s.peers { // a leader that hears nobody takes nobody for lost
		p.dead = true
	}
	if s.play(scriptedHardEnd, onlyTheFirstKeeps); s.outcome.GetDigest() != nil {
		t.Errorf("the outcome is %v", s.outcome)
	}
}
