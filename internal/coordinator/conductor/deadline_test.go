package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
)

// lacking is the progress of peers that wait for one member's parts.
func lacking(member uint32) func(int) *pb.Progress {
	return func(int) *pb.Progress {
		return &pb.Progress{ResultsMissing: scriptedChunks, Flows: []*pb.Progress_Flow{{Seat: member, PartsMissing: 1}}}
	}
}

func TestAPeerThatFellSilentOnASlowLinkIsProbedWhenItIsBack(t *testing.T) {
	const slow = 3
	s := newScript(t, fastLink, fastLink, fastLink, slowLink/100)
	s.play(time.Second, lacking(slow))
	s.peers[slow].dead = true
	s.play(longestHiccup+time.Second, lacking(slow))
	s.peers[slow].dead = false
	s.play(time.Second, waiting)
	seat := s.seats[slow]
	if seat.isMember() || !slices.ContainsFunc(seat.pace.Flows, (*pb.Pace_Flow).GetFiller) || float64(seat.pace.LeastUp) < s.neededRate(outbound) {
		t.Errorf("it is a member: %v, with the pace %v", seat.isMember(), seat.pace)
	}
}

func TestOwnersHearOfAWeightOfZeroThoughItsUplinkIsStuck(t *testing.T) {
	const helper = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[helper].weightless = true
	s.play(commit.RoundTrips+time.Second, lacking(helper))
	if named := s.schedule.Seats[helper]; named.HandIn == 0 || named.Drop != nil {
		t.Errorf("the schedule has %v", named)
	}
}

func TestAnOwnerThatIsRelievedLosesWhatWaitsInAllItsSockets(t *testing.T) {
	s := newScript(t, fastLink, fastLink, slowLink, slowLink)
	s.play(time.Second, waiting)
	fallen, member := s.seats[0], s.seats[3]
	s.relieve(fallen)
	fallen.traffic = &pb.Traffic{Neighbours: []*pb.Traffic_Neighbour{{Id: member.id, WaitedMs: 5000}}}
	s.play(time.Second, waiting)
	if flushes := func(f *pb.Pace_Flow) bool { return f.Seat == 0 && f.Flush }; member.flowTo(0) != nil || !slices.ContainsFunc(member.pace.Flows, flushes) {
		t.Errorf("a member to which it owes nothing more has the pace %v", member.pace)
	}
}

func TestAMemberThatIsSlowToReachANewConductorKeepsItsPlace(t *testing.T) {
	const slow = 3
	s := newScript(t, fastLink, fastLink, fastLink, slowLink)
	s.play(scriptedDeadline-4*time.Second, lacking(slow))
	s.takeOver()
	s.peers[slow].dead = true
	for range 6 * time.Second / paceEvery {
		s.seats[slow].OverheardAt = s.now
		s.play(paceEvery, func(seat int) *pb.Progress {
			if s.seats[slow].isMember() {
				return lacking(slow)(seat)
			}
			return s.holding(seat)
		})
	}
	s.peers[slow].dead = false
	if s.play(2*time.Second, s.holding); len(s.outcome.GetMembers()) != len(s.peers) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}
