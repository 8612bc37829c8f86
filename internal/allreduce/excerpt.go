package allreduce

import (
	"errors"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// LargeStage is the most seats that a stage can have, and still tell every peer of every other. In a larger one that
// would cost the square of its size, so a peer gets an excerpt of each schedule: the groups that it is in, owns for or
// mirrors for, and the owners of its own chunks in the other groups.
const LargeStage = 256

// Excerpts makes those of one schedule. All the peers of a group that own and mirror nothing share one.
type Excerpts struct {
	whole          *Schedule
	owned, mirrors map[int][]Slice // by seat
	everybodys     vector.Set      // the seats that every excerpt lists
	made           map[reader]*pb.Schedule
}

type reader struct{ group, owner int }

// NewExcerpts takes a whole schedule.
func NewExcerpts(whole *Schedule) *Excerpts {
	e := &Excerpts{whole: whole, owned: bySeat(whole.Owners), mirrors: bySeat(whole.Mirrors), made: map[reader]*pb.Schedule{}}
	for i, seat := range whole.Seats {
		if seat.Guest || seat.Attends || IsDistrusted(seat) {
			e.everybodys.Add(i)
		}
	}
	return e
}

// IsDistrusted reports whether a peer was put out as broken or hostile, so that nothing that it has passed on may be used.
func IsDistrusted(seat *pb.Seat) bool {
	return seat.Drop.GetReason() == pb.Drop_REASON_REVOKED || seat.Drop.GetReason() == pb.Drop_REASON_BAD_INPUT
}

func bySeat(groups [][]Slice) map[int][]Slice {
	all := map[int][]Slice{}
	for _, slice := range slices.Concat(groups...) {
		all[slice.Owner] = append(all[slice.Owner], slice)
	}
	return all
}

// For returns the excerpt for a seat.
func (e *Excerpts) For(seat int) *pb.Schedule {
	r := reader{e.whole.GroupOf(seat), seat}
	if e.owned[seat] == nil && e.mirrors[seat] == nil {
		r.owner = -1
	}
	if e.made[r] == nil {
		e.made[r] = e.write(r)
	}
	return e.made[r]
}

func (e *Excerpts) write(r reader) *pb.Schedule {
	groups := []uint32{uint32(r.group)}
	for _, slice := range slices.Concat(e.owned[r.owner], e.mirrors[r.owner]) {
		if !slices.Contains(groups, uint32(slice.Group)) {
			groups = append(groups, uint32(slice.Group))
		}
	}
	m, listed := pb.ShallowCopy(e.whole.Schedule), slices.Clone(e.everybodys)
	pick := func(all []*pb.Slice, shared []Slice) (picked []*pb.Slice) {
		for _, slice := range all {
			overlaps := func(own Slice) bool { return own.From < int(slice.To) && int(slice.From) < own.To }
			if slices.Contains(groups, slice.Group) || slices.ContainsFunc(shared, overlaps) {
				picked = append(picked, slice)
				listed.Add(e.whole.seats[slice.Owner])
			}
		}
		return picked
	}
	m.Slices, m.Mirrors = pick(m.Slices, e.owned[r.owner]), pick(m.Mirrors, nil)
	m.Seats, m.Excerpt = nil, &pb.Schedule_Excerpt{Groups: groups, Whole: e.whole.whole}
	for i, seat := range e.whole.Seats {
		if listed.Has(i) || slices.Contains(groups, seat.Group) {
			m.Seats, m.Excerpt.Places = append(m.Seats, seat), append(m.Excerpt.Places, uint32(i))
		}
	}
	return m
}

// unlisted stands for each seat that an excerpt leaves out. It is in no group, and nothing is exchanged with it.
var unlisted = &pb.Seat{Group: mostSeats, Drop: &pb.Drop{Reason: pb.Drop_REASON_SILENT}}

const mostSeats = 1 << 20

// placeSeats puts the seats that a schedule lists in their places.
func placeSeats(m *pb.Schedule) ([]*pb.Seat, error) {
	e := m.Excerpt
	if e == nil {
		return m.Seats, nil
	}
	errBad := errors.New("schedule with a bad excerpt")
	if len(e.Places) != len(m.Seats) || e.Whole.GetSeats() > mostSeats || len(e.Whole.GetMembers()) > int(e.Whole.GetSeats()) {
		return nil, errBad
	}
	seats := slices.Repeat([]*pb.Seat{unlisted}, int(e.Whole.GetSeats()))
	for i, place := range e.Places {
		if int(place) >= len(seats) || seats[place] != unlisted || int(m.Seats[i].GetGroup()) >= len(e.Whole.Members) {
			return nil, errBad
		}
		seats[place] = m.Seats[i]
	}
	return seats, nil
}

// summarize notes what the whole schedule says.
func (s *Schedule) summarize() {
	s.whole = s.Excerpt.GetWhole()
	if s.whole != nil {
		s.Members = append(s.Members, make([][]int, len(s.whole.Members)-len(s.Members))...)
		return
	}
	s.whole = &pb.Schedule_Summary{Seats: uint32(len(s.Seats))}
	var tag Tag
	for _, members := range s.Members {
		s.whole.Members = append(s.whole.Members, uint32(len(members)))
		for _, seat := range members {
			tag.add(uint64(seat))
		}
	}
	s.whole.Membership = tag.Sum()
}

// Listed returns the seats that the schedule says anything of.
func (s *Schedule) Listed() []*pb.Seat { return s.Schedule.Seats }

// Lists reports whether it says anything of a seat.
func (s *Schedule) Lists(seat int) bool { return s.Seats[seat] != unlisted }

func (s *Schedule) listsGroup(group int) bool {
	return s.Excerpt == nil || slices.Contains(s.Excerpt.Groups, uint32(group))
}

// HasMembers is true also of a group that an excerpt leaves out.
func (s *Schedule) HasMembers(group int) bool { return s.whole.Members[group] > 0 }

// CountMembers counts those of the whole stage.
func (s *Schedule) CountMembers() (count int) {
	for _, members := range s.whole.Members {
		count += int(members)
	}
	return count
}

// ExcerptReceipt returns what a receipt says of one group's peers, of that group's slices, and of the keepers.
func ExcerptReceipt(whole *pb.Receipt, group int, isInGroup func(id uint64) bool) *pb.Receipt {
	r := pb.ShallowCopy(whole)
	r.Whole, r.Guard, r.Voters = whole.Totals(), nil, nil
	r.Members = without(r.Members, func(m *pb.Receipt_Member) bool { return !m.OnDisk && !isInGroup(m.Id) })
	r.Dropped = without(r.Dropped, func(d *pb.Drop) bool { return !d.OnDisk && !isInGroup(d.Id) })
	elsewhere := func(slice *pb.Slice) bool { return int(slice.Group) != group }
	r.Slices, r.FirstSlices = without(r.Slices, elsewhere), without(r.FirstSlices, elsewhere)
	return r
}

func without[T any](list []T, unwanted func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), unwanted)
}
