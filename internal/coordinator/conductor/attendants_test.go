package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
)

// The lone member reaches the new leader first, and has the result on disk.
func TestANewLeaderWaitsForAWitnessThatItHasYetToHear(t *testing.T) {
	for _, bounds := range []*pb.Bounds{nil, {Norm: 10}} {
		s := latePair(t, bounds)
		s.play(scriptedDeadline+time.Second, waiting)
		s.peers[1].dead = true
		s.takeOver()
		if s.play(2*time.Second, s.measuring(1, 1)); s.outcome != nil {
			t.Fatalf("without the witness's word, the outcome is %v", s.outcome)
		}
		s.peers[1].dead = false
		if s.play(time.Second, s.measuring(1, 1)); !s.hasMember(0) || !s.outcome.Dropped[0].OnDisk {
			t.Errorf("the outcome is %v", s.outcome)
		}
	}
}

func TestANewLeaderKeepsAReserveThatItHasYetToHear(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.peers[0].idle, s.peers[1].address, s.peers[2].address = true, "", ""
	s.play(scriptedDeadline+time.Second, waiting)
	s.peers[0].dead = true
	s.takeOver()
	s.play(2*time.Second, waiting)
	s.peers[0].dead = false
	if s.play(2*time.Second, s.holding); len(s.outcome.GetMembers()) != 2 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

// A small result gets there before the conductor's next tick.
func TestAWitnessHasItsSayFromTheMomentThatItIsCalled(t *testing.T) {
	s := latePair(t, nil)
	for s.peers[1].schedule == nil || !s.peers[1].schedule.Seats[1].Attends {
		s.play(paceEvery, waiting)
	}
	var arrivals []Arrival
	for seat, p := range s.peers {
		progress := s.holding(seat)
		progress.Digest[0] = byte(seat)
		arrivals = append(arrivals, Arrival{ID: uint64(seat + 1), Report: p.report(s.now, progress)})
	}
	s.Hear(s.now, arrivals...)
	if receipts := s.Drain().Receipts; len(receipts) > 0 {
		t.Errorf("the witness has another digest, and the outcome is %v", receipts[0])
	}
}

// Only a group with members is sent the result.
func TestAWitnessIsCalledFromTheLoneMembersGroup(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.config.Plans[0].Stages[0].Groups = []*pb.Plan_Group{{Peers: []uint64{1, 2}}, {Peers: []uint64{3, 4}}}
	s.config.LastReceipts = []*pb.Receipt{{Step: 1, Plan: 1, Digest: []byte{1}, Members: []*pb.Receipt_Member{{Id: 4, Weight: 1}}}}
	s.takeOver()
	s.peers[0].idle, s.peers[1].idle, s.peers[2].idle = true, true, true
	if s.play(scriptedDeadline+time.Second, waiting); !s.seats[2].receives() {
		t.Errorf("the only peer that could check the result is not called: %v, %v", s.schedule, s.outcome)
	}
}

func TestEveryExcerptOfAReceiptNamesAnAttendantsCopy(t *testing.T) {
	whole := &pb.Receipt{Dropped: []*pb.Drop{{Id: 1, OnDisk: true}, {Id: 2}}}
	if dropped := allreduce.ExcerptReceipt(whole, 1, func(uint64) bool { return false }).Dropped; len(dropped) != 1 {
		t.Errorf("the excerpt has %v", dropped)
	}
}

// A schedule does not say who has refused an input.
func TestANewLeaderCallsNoPeerWhoseHandInTheLastHasRejected(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.play(time.Second, waiting)
	s.reject(s.now, s.seats[2], "its results kept differing")
	s.play(2*time.Second, waiting)
	s.takeOver()
	if s.play(time.Second, waiting); s.seats[2].isMember() || s.mayAttend(s.now, s.seats[2]) {
		t.Errorf("it may work again, under the schedule %v", s.schedule)
	}
}

func TestAnIdlePeerKeepsTheResultForAMemberThatCannot(t *testing.T) {
	const idle, lost = 3, 2
	for _, dies := range []bool{true, false} {
		s := newScript(t, fastLink, fastLink, fastLink, fastLink)
		s.peers[idle].idle, s.peers[lost].address = true, ""
		s.play(scriptedHardEnd, s.holding)
		s.nextStep()
		s.play(time.Second, waiting)
		s.peers[lost].dead = dies
		s.play(scriptedDeadline, func(seat int) *pb.Progress {
			if seat == idle && !s.seats[idle].attends() {
				return nil
			}
			p := s.holding(seat)
			p.OnDisk, p.DiskFailed = seat != lost, seat == lost
			return p
		})
		if r := s.outcome; len(r.GetMembers()) != 3 || !r.DropOf(idle+1).GetOnDisk() {
			t.Errorf("the member dies: %v, and the outcome is %v", dies, r)
		}
	}
}
