package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

var shared7 = &pb.Host{Kernel: 7, System: 7}

func TestNoStepOfAProductionRunCommitsToOneComputer(t *testing.T) {
	for _, isProduction := range []bool{false, true} {
		s := newScript(t, fastLink, fastLink, fastLink, fastLink)
		if isProduction {
			inProduction(s)
		}
		for _, p := range s.peers {
			p.host = shared7
		}
		if s.play(2*scriptedHardEnd, s.holding); s.hasMember(0) == isProduction {
			t.Errorf("it is in production: %v, and the outcome is %v", isProduction, s.outcome)
		}
	}
}

func TestTheOnlyMemberOnAnotherComputerIsAKeeper(t *testing.T) {
	for apart := range 5 {
		s := inProduction(newScript(t, slices.Repeat([]float32{fastLink}, 5)...))
		for i, p := range s.peers {
			if i != apart {
				p.host = shared7
			}
		}
		s.play(scriptedDeadline, func(i int) *pb.Progress {
			p := s.holding(i)
			p.OnDisk = s.seats[i].keeper
			return p
		})
		if members := s.outcome.GetMembers(); len(members) != 5 || !members[apart].OnDisk {
			t.Errorf("with member %d apart, the outcome is %v", apart, s.outcome)
		}
	}
}

func TestAnArchiveOnTheOnlyMembersComputerIsNoSecondDisk(t *testing.T) {
	s := withArchive(inProduction(newScript(t, fastLink)))
	s.peers[0].host = shared7
	s.spoil = func(r *pb.Report) {
		if r.Host = shared7; s.offer() != nil {
			r.Archive.Deposits = []*pb.Snapshot{s.offer().Snapshot}
		}
	}
	s.compute(time.Second)
	s.play(2*scriptedHardEnd, s.holding)
	s.expectWait("on another")
	s.peers[0].host = nil
	if s.play(3*time.Second, s.holding); !s.outcome.GetDeposited() {
		t.Errorf("once they are apart, the outcome is %v", s.outcome)
	}
}
