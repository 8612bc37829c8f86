package member_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
)

func TestAStandInIsBelievedOnlyOnceItIsNamed(t *testing.T) {
	const standIn, owner, starved = 0, 1, 3
	s := newGarbledStage(t, &garble.Dice{})
	s.schedule.Seats[starved].Group, s.schedule.Step = 0, 2
	s.announce()
	exchange := func() {
		for range 100 {
			for from, m := range s.members {
				m.Work()
				for _, letter := range m.Letters() {
					s.members[letter.To-1].Receive(s.now, uint64(from+1), letter.Frame)
				}
				for to, other := range s.members {
					if f, ok := m.Next(s.now, uint64(to+1), nil); ok && (from != owner || to != starved) {
						other.Receive(s.now, uint64(from+1), f)
					}
				}
			}
		}
	}
	exchange()
	s.members[standIn].Heed(s.now, &pb.Pace{Flows: []*pb.Pace_Flow{{Seat: starved, StandInFor: []uint32{owner}}}})
	if exchange(); s.members[standIn].Holding() == nil || s.members[starved].Holding() != nil {
		t.Fatal("only the member whose owner is stalled should lack the result")
	}
	s.members[starved].Heed(s.now, &pb.Pace{Flows: []*pb.Pace_Flow{{Seat: standIn, StandsIn: true}}})
	if s.members[starved].Holding() == nil {
		t.Error("the stand-in's chunks did not count")
	}
}
