package allreduce_test

import (
	"math"
	"reflect"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
)

// twoGroups is a schedule for ten chunks of ten values, the last one short. Peer 3 is dropped.
func twoGroups() *pb.Schedule {
	return &pb.Schedule{
		Epoch: 2, Serial: 5, Plan: 1, Step: 1, Attempt: 1, Values: 95,
		Seats: []*pb.Seat{{Id: 1}, {Id: 2}, {Id: 3, Drop: &pb.Drop{}}, {Id: 4, Group: 1}},
		Slices: []*pb.Slice{
			{Owner: 2, To: 4}, {Owner: 1, From: 4, To: 10},
			{Group: 1, Owner: 4, To: 9}, {Group: 1, Owner: 1, From: 9, To: 10},
		},
	}
}

func readChanged(change func(*pb.Schedule)) (*allreduce.Schedule, error) {
	message := twoGroups()
	change(message)
	return allreduce.Read(message, 10)
}

func TestReadFindsMembersAndOwners(t *testing.T) {
	s, err := allreduce.Read(twoGroups(), 10)
	if err != nil {
		t.Fatal(err)
	}
	if want := [][]int{{0, 1}, {3}}; !reflect.DeepEqual(s.Members, want) {
		t.Errorf("members %v, want %v", s.Members, want)
	}
	for _, c := range []struct{ group, chunk, seat int }{{0, 0, 1}, {0, 3, 1}, {0, 4, 0}, {1, 8, 3}, {1, 9, 0}, {1, 10, -1}} {
		if got := s.Owner(c.group, c.chunk); got != c.seat {
			t.Errorf("%+v: the owner is in seat %d", c, got)
		}
	}
	if _, seated := s.Seat(9); seated {
		t.Error("a stranger has a seat")
	}
}

func TestReadRefusesUnsoundSchedules(t *testing.T) {
	for name, change := range map[string]func(*pb.Schedule){
		"no values":              func(s *pb.Schedule) { s.Values, s.Slices = 0, nil },
		"no serial":              func(s *pb.Schedule) { s.Serial = 0 },
		"too many values":        func(s *pb.Schedule) { s.Values, s.Slices = allreduce.MaxValues+1, nil },
		"a peer seated twice":    func(s *pb.Schedule) { s.Seats[2].Id = 1 },
		"more groups than seats": func(s *pb.Schedule) { s.Seats[2].Group = math.MaxUint32 },
		"a NaN weight":           func(s *pb.Schedule) { s.Seats[0].Weight = math.NaN() },
		"a negative weight":      func(s *pb.Schedule) { s.Seats[0].Weight = -1 },
		"a gap":                  func(s *pb.Schedule) { s.Slices[1].From++ },
		"an overlap":             func(s *pb.Schedule) { s.Slices[1].From-- },
		"a late start":           func(s *pb.Schedule) { s.Slices[0].From++ },
		"an early end":           func(s *pb.Schedule) { s.Slices[1].To-- },
		"a late end":             func(s *pb.Schedule) { s.Slices[1].To++ },
		"an empty slice":         func(s *pb.Schedule) { s.Slices[0].To, s.Slices[1].From = 0, 0 },
		"a dropped owner":        func(s *pb.Schedule) { s.Slices[0].Owner = 3 },
		"an owner with no seat":  func(s *pb.Schedule) { s.Slices[0].Owner = 9 },
		"a slice of no group":    func(s *pb.Schedule) { s.Slices[0].Group = 2 },
	} {
		if _, err := readChanged(change); err == nil {
			t.Errorf("took a schedule with %s", name)
		}
	}
}

func TestOnlyMovedSlicesLeaveTheAttemptTheSame(t *testing.T) {
	first, _ := allreduce.Read(twoGroups(), 10)
	for name, c := range map[string]struct {
		change func(*pb.Schedule)
		same   bool
	}{
		"slices":  {func(s *pb.Schedule) { s.Serial, s.Slices[0].To, s.Slices[1].From = 6, 2, 2 }, true},
		"plan":    {func(s *pb.Schedule) { s.Plan++ }, false},
		"step":    {func(s *pb.Schedule) { s.Step++ }, false},
		"attempt": {func(s *pb.Schedule) { s.Attempt++ }, false},
		"members": {func(s *pb.Schedule) { s.Seats[2].Drop = nil }, false},
	} {
		if second, err := readChanged(c.change); err != nil || first.SameAttempt(second) != c.same {
			t.Errorf("with other %s, SameAttempt is not %v (%v)", name, c.same, err)
		}
	}
}

func TestTheEpochOrdersSchedulesBeforeTheSerial(t *testing.T) {
	ascending := []*pb.Schedule{nil, {Epoch: 1, Serial: 1}, {Epoch: 1, Serial: 9}, {Epoch: 2, Serial: 1}}
	for i, a := range ascending {
		for j, b := range ascending {
			if allreduce.Newer(a, b) != (i > j) {
				t.Errorf("Newer(%v, %v) is wrong", a, b)
			}
		}
	}
}

func TestEverySliceAdvancesEvenly(t *testing.T) {
	const size = 100
	for from := 0; from < 10000; from += 137 {
		early := 0
		for chunk := from; chunk < from+size; chunk++ {
			if allreduce.Turn(chunk) < 0.5 {
				early++
			}
		}
		if early < size/2-4 || early > size/2+4 {
			t.Errorf("half way through the round, %d of the %d chunks from %d are sent", early, size, from)
		}
	}
}

func TestALargeVectorIsSentInRunsThatStillAdvanceEvenly(t *testing.T) {
	const chunks, sliceChunks = 300_000, 30_000
	s, err := readChanged(func(s *pb.Schedule) { s.Values, s.Slices = 10*chunks, nil })
	if err != nil {
		t.Fatal(err)
	}
	order := make([]int, sliceChunks)
	for i := range order {
		order[i] = chunks - 1 - i
	}
	s.SortByTurn(order)
	hops := 0
	for i := 1; i < len(order); i++ {
		if order[i] != order[i-1]+1 {
			hops++
		}
	}
	if middle := s.TurnOf(order[sliceChunks/2]); hops > sliceChunks/64 || math.Abs(middle-0.5) > 0.01 {
		t.Errorf("the slice has %d hops, and is half sent at turn %.3f", hops, middle)
	}
}

func TestATagNamesAllOfAMembership(t *testing.T) {
	tag := func(plan, step uint64, attempt uint32, id, handIn uint64, weight float64) uint64 {
		tag := allreduce.NewTag(plan, step, attempt)
		tag.Member(id, allreduce.Contribution{HandIn: handIn, Weight: weight})
		return tag.Sum()
	}
	seen := map[uint64]bool{0: true}
	for i, sum := range []uint64{
		tag(1, 1, 1, 1, 1, 1), tag(2, 1, 1, 1, 1, 1), tag(1, 2, 1, 1, 1, 1), tag(1, 1, 2, 1, 1, 1),
		tag(1, 1, 1, 2, 1, 1), tag(1, 1, 1, 1, 2, 1), tag(1, 1, 1, 1, 1, 2),
	} {
		if seen[sum] {
			t.Errorf("membership %d has a tag that is taken", i)
		}
		seen[sum] = true
	}
}

func FuzzRead(f *testing.F) {
	garble.Fuzz(f, func(t *testing.T, dice *garble.Dice) {
		s, err := readChanged(func(s *pb.Schedule) {
			for range dice.Roll(5) {
				dice.Message(s)
			}
		})
		if err != nil {
			return
		}
		for group, slices := range s.Owners {
			owned := 0
			for _, slice := range slices {
				if owned += slice.To - slice.From; !s.Works(slice.Owner) || s.Owner(group, slice.From) != slice.Owner {
					t.Fatalf("took the slice %+v", slice)
				}
			}
			if isWhole := s.Excerpt == nil || len(s.Members[group]) > 0; isWhole && owned != 0 && owned != s.Layout.Chunks() {
				t.Fatalf("group %d has owners for %d of %d chunks", group, owned, s.Layout.Chunks())
			}
		}
	})
}
