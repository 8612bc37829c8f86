package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Four fast peers own the vector, and have room for mirrors.
var mixedLinks = []float32{fastLink, fastLink, fastLink, fastLink, slowLink, slowLink}

func TestADeadOwnersChunksGoToItsMirrorsAndItStaysInTheAverage(t *testing.T) {
	s := newScript(t, mixedLinks...)
	s.play(2*time.Second, waiting)
	before, dead := allreduce.Overlay(s.slices, s.mirrors), s.slices[0].Owner
	s.peers[dead].dead = true
	s.play(commit.SilentAfter+time.Second, waiting)
	for _, piece := range before {
		if owner := s.ownerOf(piece.From); piece.Owner == dead && owner != piece.Mirror {
			t.Errorf("%v went to seat %d", piece, owner)
		}
	}
	s.play(time.Second, s.holding)
	s.checkAllCount()
}

func (s *script) ownerOf(chunk int) int {
	return s.slices[slices.IndexFunc(s.slices, func(slice allreduce.Slice) bool { return chunk < slice.To })].Owner
}

func TestASlowDownloadCostsNoMembership(t *testing.T) {
	const slow = 5
	s := newScript(t, mixedLinks...)
	s.play(time.Second, waiting)
	s.play(scriptedDeadline/2, func(seat int) *pb.Progress {
		if seat == slow {
			return waiting(seat)
		}
		return s.holding(seat)
	})
	if s.checkAllCount(); !s.outcome.Members[slow].Unconfirmed {
		t.Error("the receipt says that the slow peer has the result")
	}
}

func TestASlowOwnerLosesItsSlicesAndNotItsPlace(t *testing.T) {
	const slow = 0
	for name, progress := range map[string]func(seat int) *pb.Progress{
		"its results do not arrive": func(int) *pb.Progress { return waitingFor(slow) },
		"parts do not reach it": func(seat int) *pb.Progress {
			p := waitingFor(slow)
			if seat == slow {
				p.Flows = []*pb.Progress_Flow{{Seat: 1, PartsMissing: 1}, {Seat: 2, PartsMissing: 1}, {Seat: 3, PartsMissing: 1}}
			}
			return p
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, fastLink, fastLink, fastLink, fastLink)
			s.play(scriptedDeadline+2*time.Second, progress)
			if owners := s.owners(); len(owners) == 0 || slices.Contains(owners, slow) {
				t.Errorf("the owners are %v", owners)
			}
			s.play(time.Second, s.holding)
			s.checkAllCount()
		})
	}
}

func TestADeadMemberWhosePartsHaveArrivedIsNotForecastToBeLost(t *testing.T) {
	const dead = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[dead].address = ""
	s.play(time.Second, func(seat int) *pb.Progress {
		p := waiting(seat)
		if seat == dead {
			p.Flows = []*pb.Progress_Flow{{Seat: 0, PartsUnsent: 1}}
		}
		return p
	})
	s.peers[dead].dead = true
	s.play(5*time.Second, waiting)
	if lost := s.outlook.Lost; !s.seats[dead].isMember() || len(lost) > 0 {
		t.Errorf("it is dropped for %v, and %v are forecast to be lost", s.seats[dead].drop, lost)
	}
}

func TestTheOnlyOwnerKeepsItsSlicesHoweverSlow(t *testing.T) {
	const only = 0
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	for _, p := range s.peers[only+1:] {
		p.address = ""
	}
	s.play(time.Second, waiting)
	s.play(scriptedDeadline+5*time.Second, func(seat int) *pb.Progress {
		if seat == only {
			return s.holding(seat)
		}
		return waitingFor(only)
	})
	s.play(time.Second, s.holding)
	s.checkAllCount()
}

func TestTheOnlyOwnersSlowUplinkCostsItsPartnerNoStep(t *testing.T) {
	const only = 0
	s := newScript(t, slowLink, fastLink)
	s.peers[only+1].address = ""
	s.play(time.Second, waiting)
	s.play(scriptedDeadline+5*time.Second, func(seat int) *pb.Progress {
		if seat == only {
			return s.holding(seat)
		}
		return waitingFor(only)
	})
	s.play(time.Second, s.holding)
	s.checkAllCount()
}

// A stand-in lists the chunks of each seat that it is given, so a long list would exhaust an honest peer's memory.
func TestAReportThatRepeatsASeatIsNotPassedOn(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(time.Second, func(int) *pb.Progress {
		return &pb.Progress{ResultsMissing: 1, Flows: slices.Repeat(waitingFor(1).Flows, 1000)}
	})
	s.seats[0].progress = s.holding(0)
	s.seats[2].trafficAt, s.seats[2].traffic = s.now, &pb.Traffic{}
	s.setPace(s.now.Add(-pacer.StandInAfter))
	s.setPace(s.now)
	if !slices.ContainsFunc(s.seats[0].pace.Flows, func(f *pb.Pace_Flow) bool { return f.Seat == 2 && len(f.StandInFor) == 1 }) {
		t.Errorf("the holder's pace is %v", s.seats[0].pace)
	}
}

// disputing is the progress of peers that hold the result, but for one that contradicts them.
func (s *script) disputing(odd int, contradict func(*pb.Progress)) func(int) *pb.Progress {
	return func(seat int) *pb.Progress {
		p := s.holding(seat)
		if seat == odd {
			contradict(p)
		}
		return p
	}
}

var contradictions = map[string]func(*pb.Progress){
	"digest":   func(p *pb.Progress) { p.Digest[0]++ },
	"tag":      func(p *pb.Progress) { p.Tag++ },
	"conflict": func(p *pb.Progress) { p.Conflict = true },
}

func TestAPeerThatAloneDisputesTheResultIsDropped(t *testing.T) {
	for name, contradict := range contradictions {
		for _, odd := range []int{0, 2} {
			s := newScript(t, fastLink, fastLink, fastLink)
			for step, mostAttempts := range []uint32{5, 2} { // it is known in the second
				s.play(time.Second, waiting)
				if s.play(scriptedHardEnd, s.disputing(odd, contradict)); len(s.outcome.GetMembers()) != 2 || s.hasMember(odd) || s.outcome.Attempt > mostAttempts {
					t.Fatalf("seat %d reports another %s in step %d, and the outcome is %v", odd, name, step+1, s.outcome)
				}
				s.Stored(s.now, s.outcome)
				s.outcome = nil
			}
		}
	}
}

func TestADisputeThatPassesCostsNobodyItsPlace(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.play(time.Second, waiting)
	s.play(paceEvery, s.disputing(0, func(p *pb.Progress) { p.Digest[0]++ }))
	if s.play(scriptedDeadline, s.holding); len(s.outcome.GetMembers()) != 3 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAKeeperWhoseDiskHangsHoldsASmallStageUpOnce(t *testing.T) {
	for _, peers := range []int{2, 3} {
		s := newScript(t, slices.Repeat([]float32{fastLink}, peers)...)
		for _, within := range []time.Duration{scriptedDeadline + 2*time.Second, scriptedDeadline / 4} { // it is known in the second step
			s.play(time.Second, waiting)
			s.play(within, s.keptBy(1, 2))
			if r := s.outcome; len(r.GetMembers()) != peers || r.Members[0].OnDisk {
				t.Fatalf("after %v, the outcome is %v", within, r)
			}
			s.Stored(s.now, s.outcome)
			s.outcome = nil
		}
	}
}

func TestNobodyIsDroppedWhileAllDisksAreSlow(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.play(time.Second, waiting)
	s.play(scriptedDeadline+5*time.Second, s.keptBy())
	s.play(time.Second, s.holding)
	s.checkAllCount()
}
