package allreduce_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// groupsOfTen is a schedule for ten chunks, of which each group's first two seats own five.
func groupsOfTen(groups int) *pb.Schedule {
	s := &pb.Schedule{Serial: 1, Values: 100}
	for i := range 10 * groups {
		group, place := uint32(i/10), uint32(i%10)
		if s.Seats = append(s.Seats, &pb.Seat{Id: uint64(1000 + i), Group: group}); place < 2 {
			s.Slices = append(s.Slices, &pb.Slice{Group: group, Owner: uint64(1000 + i), From: 5 * place, To: 5*place + 5})
		}
	}
	return s
}

func excerptOf(whole *pb.Schedule, seat int) *allreduce.Schedule {
	excerpts := allreduce.NewExcerpts(testkit.Must(allreduce.Read(whole, 10)))
	return testkit.Must(allreduce.Read(excerpts.For(seat), 10))
}

func TestAMembersExcerptGrowsByAboutAByteAGroup(t *testing.T) {
	size := func(groups int) int { return proto.Size(excerptOf(groupsOfTen(groups), 15).Schedule) }
	if few, many := size(20), size(100); many > few+90 {
		t.Errorf("it has %d bytes with 20 groups, and %d with 100", few, many)
	}
}

func TestAnOwnersExcerptHasItsGroupAndItsCoOwners(t *testing.T) {
	s := excerptOf(groupsOfTen(3), 11)
	if len(s.Listed()) != 12 || len(s.Members[1]) != 10 || s.Members[0] != nil || !s.HasMembers(0) || s.CountMembers() != 30 {
		t.Errorf("it lists %d seats, and the members %v", len(s.Listed()), s.Members)
	}
	if owners := []int{s.Owner(0, 7), s.Owner(2, 7), s.Owner(1, 2), s.Owner(0, 2)}; !slices.Equal(owners, []int{1, 21, 10, -1}) {
		t.Errorf("the owners are %v", owners)
	}
}

func TestAnExcerptTellsOfADropThatItDoesNotList(t *testing.T) {
	whole := groupsOfTen(3)
	before := excerptOf(whole, 15)
	if !before.SameAttempt(testkit.Must(allreduce.Read(whole, 10))) {
		t.Error("it is not of its own schedule's attempt")
	}
	whole.Seats[25].Drop = &pb.Drop{}
	if before.SameAttempt(excerptOf(whole, 15)) {
		t.Error("another membership passes for the same attempt")
	}
}

func TestReadRefusesUnsoundExcerpts(t *testing.T) {
	for name, change := range map[string]func(*pb.Schedule){
		"a seat without a place": func(s *pb.Schedule) { s.Excerpt.Places = s.Excerpt.Places[1:] },
		"two seats in one place": func(s *pb.Schedule) { s.Excerpt.Places[1] = s.Excerpt.Places[0] },
		"a place beyond the end": func(s *pb.Schedule) { s.Excerpt.Places[0] = 30 },
		"no summary":             func(s *pb.Schedule) { s.Excerpt.Whole = nil },
		"too few groups":         func(s *pb.Schedule) { s.Excerpt.Whole.Members = []uint32{10} },
		"a gap in its own group": func(s *pb.Schedule) { s.Slices = s.Slices[1:] },
	} {
		message := proto.CloneOf(excerptOf(groupsOfTen(3), 15).Schedule)
		change(message)
		if _, err := allreduce.Read(message, 10); err == nil {
			t.Errorf("%s: it is read", name)
		}
	}
}

func TestAReceiptsExcerptKeepsTheTotalsAndTheKeepers(t *testing.T) {
	whole := &pb.Receipt{
		Members: []*pb.Receipt_Member{{Id: 1, Weight: 1}, {Id: 2, Weight: 2, Group: 1}, {Id: 3, Weight: 4, Group: 1, OnDisk: true}},
		Dropped: []*pb.Drop{{Id: 4}, {Id: 5}},
	}
	r := allreduce.ExcerptReceipt(whole, 0, func(id uint64) bool { return id == 1 || id == 4 })
	if len(r.Members) != 2 || len(r.Dropped) != 1 || !proto.Equal(r.Totals(), whole.Totals()) || len(whole.Members) != 3 {
		t.Errorf("the excerpt is %v", r)
	}
}
