package allreduce

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// MaxValues bounds a vector at 64 GB.
const MaxValues = 1 << 34

// fewestRuns are enough turns for a small slice to advance evenly.
const fewestRuns = 4096

// A Slice is the chunks [From, To) that the peer in seat Owner reduces for a group.
type Slice struct {
	Group, Owner int
	From, To     int
}

// A Schedule is a checked pb.Schedule, with the look-ups that a round needs.
type Schedule struct {
	*pb.Schedule
	// Seats has every seat in its place, also those of which an excerpt says nothing.
	Seats  []*pb.Seat
	Layout vector.Layout
	// Moved has the chunks that have changed hands in this attempt.
	Moved vector.Set
	// Members lists each group's member seats, in the order in which they are summed. An excerpt has only some groups'.
	Members [][]int
	// Receivers has those, and the seats that attend in a group which has some.
	Receivers [][]int
	// Owners lists each group's slices in order. A group has none if nobody can aggregate.
	Owners [][]Slice
	// Mirrors lists each group's mirrored chunks in order, with the mirror as their Owner.
	Mirrors [][]Slice
	// Codings is by seat. Without a target they are nil.
	Codings   []Coding
	whole     *pb.Schedule_Summary
	linked    bool
	seats     map[uint64]int
	runChunks int
}

// A Sized is a run's settings, a schedule or a receipt.
type Sized interface {
	GetValues() uint64
}

// LayoutOf lays out a vector as it travels, in chunks as large as those of chunkValues float32 values.
// With a target it is the result's layout, and for the settings that of the coarsest result.
func LayoutOf(message Sized, chunkValues int) vector.Layout {
	plain := vector.Layout{Values: int(message.GetValues()), ChunkValues: chunkValues}
	if coded, ok := message.(Coded); ok {
		coder := ResultCoder(coded)
		if plain.Exact = coder.Exact; coded.GetResultBits() > 0 && coder.Bits.Valid() {
			return plain.Quantized(coder.Bits)
		}
	}
	if settings, ok := message.(*pb.Settings); ok && IsLossy(settings) {
		return plain.Quantized(LeastResultBits)
	}
	return plain
}

// SnapshotOf names a result as archives do, but without its history.
func SnapshotOf(r *pb.Receipt, chunkValues int) *pb.Snapshot {
	layout := LayoutOf(r, chunkValues)
	result := &pb.Snapshot{Stage: r.Stage, Step: r.Step, Digest: r.Digest, SizeBytes: uint64(layout.Bytes()), ResultBits: uint32(layout.Bits)}
	if layout.Bits.IsRate() {
		result.Exact = r.Exact
	}
	return result
}

// LayoutOfFile lays out a state, or a result that is so named. Its bits must be valid, or 0.
func LayoutOfFile(file *pb.Snapshot, chunkValues int) vector.Layout {
	return vector.LayoutOfBytes(int64(file.SizeBytes), chunkValues, quantize.Bits(file.ResultBits), ReadSpan(file.Exact))
}

// Read checks a schedule. In each group the slices, if any, must cover the vector exactly.
func Read(message *pb.Schedule, chunkValues int) (*Schedule, error) {
	if message.Values == 0 || message.Values > MaxValues {
		return nil, fmt.Errorf("schedule for %d values", message.Values)
	}
	if message.Exact.GetTo() > message.Values {
		return nil, fmt.Errorf("schedule whose exact values end at %d of %d", message.Exact.To, message.Values)
	}
	if message.Serial == 0 {
		return nil, errors.New("schedule without a serial") // it would match a pace that is missing
	}
	s := &Schedule{
		Schedule: message,
		Layout:   LayoutOf(message, chunkValues),
		seats:    make(map[uint64]int, len(message.Seats)),
	}
	s.runChunks = max(1, s.Layout.Chunks()/fewestRuns)
	s.Moved, _, _ = vector.ParseSet(message.MovedChunks)
	err := s.readSeats()
	if err == nil {
		err = s.readCodings()
	}
	if err != nil {
		return nil, err
	}
	if s.Owners, err = s.readSlices(message.Slices); err != nil {
		return nil, err
	}
	if s.Mirrors, err = s.readSlices(message.Mirrors); err != nil {
		return nil, err
	}
	for group, owners := range s.Owners {
		if len(owners) > 0 && s.listsGroup(group) && !Covers(owners, s.Layout.Chunks()) {
			return nil, errors.New("schedule whose slices have a gap or an overlap")
		}
	}
	return s, nil
}

func (s *Schedule) readSeats() (err error) {
	if s.Seats, err = placeSeats(s.Schedule); err != nil {
		return err
	}
	for i, seat := range s.Seats {
		if !s.Lists(i) {
			continue
		}
		if _, twice := s.seats[seat.GetId()]; twice || int(seat.GetGroup()) >= len(s.Seats) || !vector.ValidWeight(seat.GetWeight()) {
			return fmt.Errorf("schedule with a bad seat %d", i)
		}
		s.seats[seat.Id] = i
		for len(s.Members) <= int(seat.Group) {
			s.Members = append(s.Members, nil)
		}
		if s.IsMember(i) && s.listsGroup(int(seat.Group)) {
			s.Members[seat.Group] = append(s.Members[seat.Group], i)
		}
	}
	s.summarize()
	s.Receivers = slices.Clone(s.Members)
	for i, seat := range s.Seats {
		if seat.Attends && !s.IsMember(i) && len(s.Members[seat.Group]) > 0 {
			s.Receivers[seat.Group] = append(slices.Clip(s.Receivers[seat.Group]), i)
		}
	}
	s.linked = len(without(s.whole.Members, func(count uint32) bool { return count == 0 })) > 1
	return nil
}

func (s *Schedule) readCodings() error {
	if s.ResultBits != uint32(s.Layout.Bits) || s.ResultBits != 0 && !s.Layout.Bits.CanEncode() {
		return fmt.Errorf("schedule for a result of %d bits", s.ResultBits)
	}
	s.Codings = make([]Coding, len(s.Seats))
	for i, seat := range s.Seats {
		if !s.Lists(i) {
			continue
		}
		s.Codings[i] = ReadCoding(seat.Coding)
		if (s.Codings[i] != nil) != (s.ResultBits > 0 && !seat.Guest) || !s.Codings[i].canEncode() {
			return fmt.Errorf("schedule with a bad coding for seat %d", i)
		}
	}
	if s.Excerpt == nil {
		s.tagCodings()
	}
	return nil
}

// readSlices sorts slices into their groups, in each of which they must be in order.
func (s *Schedule) readSlices(messages []*pb.Slice) ([][]Slice, error) {
	groups, ends := make([][]Slice, len(s.Members)), make([]uint32, len(s.Members))
	for _, m := range messages {
		owner, seated := s.seats[m.GetOwner()]
		if !seated || !s.Works(owner) || int(m.Group) >= len(groups) || m.From < ends[m.Group] || m.From >= m.To || int(m.To) > s.Layout.Chunks() {
			return nil, fmt.Errorf("schedule with a bad slice %v", m)
		}
		groups[m.Group], ends[m.Group] = append(groups[m.Group], Slice{int(m.Group), owner, int(m.From), int(m.To)}), m.To
	}
	return groups, nil
}

// Covers reports whether the slices, in their order, hold each chunk exactly once.
func Covers(slices []Slice, chunks int) bool {
	next := 0
	for _, slice := range slices {
		if slice.From != next {
			return false
		}
		next = slice.To
	}
	return next == chunks
}

// LargestOwner returns the seat that has a group's largest slice, if it has any. Every member of the group has dialled it.
func LargestOwner(slices []Slice, group int) (seat int, ok bool) {
	largest := 0
	for _, slice := range slices {
		if slice.Group == group && slice.Chunks() > largest {
			seat, largest = slice.Owner, slice.Chunks()
		}
	}
	return seat, largest > 0
}

// Seat finds a peer.
func (s *Schedule) Seat(id uint64) (seat int, ok bool) {
	seat, ok = s.seats[id]
	return seat, ok
}

// IsMember reports whether the seat is in this attempt.
func (s *Schedule) IsMember(seat int) bool { return s.Seats[seat].Drop == nil && !s.Seats[seat].Guest }

// IsAlone reports whether the seat is the attempt's only member.
func (s *Schedule) IsAlone(seat int) bool {
	return !s.linked && s.IsMember(seat) && len(s.Members[s.GroupOf(seat)]) == 1
}

// Works reports whether the seat is a member, a guest that may own, or attends.
func (s *Schedule) Works(seat int) bool { return s.Seats[seat].Drop == nil || s.Seats[seat].Attends }

// Placed counts the seats that the plan has filled. The guests' follow them.
func (s *Schedule) Placed() int {
	if first := slices.IndexFunc(s.Seats, (*pb.Seat).GetGuest); first >= 0 {
		return first
	}
	return len(s.Seats)
}

// GroupOf returns a seat's group.
func (s *Schedule) GroupOf(seat int) int { return int(s.Seats[seat].Group) }

// Owner returns the seat that reduces a chunk for a group, or -1.
func (s *Schedule) Owner(group, chunk int) int {
	owners := s.Owners[group]
	if i := sort.Search(len(owners), func(i int) bool { return owners[i].To > chunk }); i < len(owners) && owners[i].From <= chunk {
		return owners[i].Owner
	}
	return -1
}

// SameAttempt reports whether results made under one schedule are good under the other.
func (s *Schedule) SameAttempt(other *Schedule) bool {
	return s.Plan == other.Plan && s.Step == other.Step && s.Attempt == other.Attempt && s.ResultBits == other.ResultBits &&
		s.whole.Membership == other.whole.Membership
}

// Voids reports whether the schedule asks anew for the very average of the last attempt, whose result was disputed.
func (s *Schedule) Voids(last *Schedule) bool {
	return s.Attempt == last.Attempt+1 && s.CodingsTag() == last.CodingsTag() && s.whole.Membership == last.whole.Membership
}

// Newer reports whether a supersedes b. The step counts before the serial, since a peer that changes
// stage may find that its next step's schedule was issued before its last step's.
func Newer(a, b *pb.Schedule) bool {
	return cmp.Or(
		cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetStep(), b.GetStep()), cmp.Compare(a.GetSerial(), b.GetSerial()),
	) > 0
}

// Turn says how far into a round, from 0 to 1, everybody sends a chunk. The order hops evenly over the
// vector, so every slice advances at one rate and linked groups, though cut differently, finish each
// chunk at the same moment.
func Turn(chunk int) float64 {
	const goldenRatio = 2654435769 // of 1<<32
	return float64(uint32(chunk)*goldenRatio) / (1 << 32)
}

// TurnOf is a chunk's turn. In a large vector a run of chunks shares one, since disks are slow to hop.
func (s *Schedule) TurnOf(chunk int) float64 { return Turn(chunk / s.runChunks) }

// SortByTurn puts chunks in the order in which they are sent.
func (s *Schedule) SortByTurn(chunks []int) {
	slices.SortFunc(chunks, func(a, b int) int { return cmp.Or(cmp.Compare(s.TurnOf(a), s.TurnOf(b)), a-b) })
}
