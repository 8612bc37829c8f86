package member_test

import (
	"bytes"
	"errors"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/partstore"
	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

const fuzzedChunkValues = 4

// smallStorage has the real part store, and room for small results.
type smallStorage struct{}

func (smallStorage) NewPartStore() member.PartStore { return partstore.New("", math.MaxInt64) }

func (smallStorage) NewScratch(sizeBytes int64) (member.File, error) {
	if sizeBytes > 1<<20 {
		return nil, errors.New("no room")
	}
	return make(smallFile, sizeBytes), nil
}

func (s smallStorage) NewFile(_ uint64, layout vector.Layout) (member.File, error) {
	return s.NewScratch(layout.Bytes())
}

type smallFile []byte

func (f smallFile) ReadAt(b []byte, offset int64) (int, error)  { return copy(b, f[offset:]), nil }
func (f smallFile) WriteAt(b []byte, offset int64) (int, error) { return copy(f[offset:], b), nil }
func (smallFile) Remove()                                       {}

// A garbledStage is four real members in two linked groups. Member i has the ID i+1.
type garbledStage struct {
	*testing.T
	dice     *garble.Dice
	now      time.Time
	members  []*member.Member
	layout   vector.Layout
	schedule *pb.Schedule
	crew     *crew // or nil
	lacksOne bool  // the last member confirms no result
}

func newGarbledStage(t *testing.T, dice *garble.Dice) *garbledStage {
	layout := vector.Layout{ChunkValues: fuzzedChunkValues}
	layout.Values = layout.ChunkValues*11/2 - 1
	s := &garbledStage{layout: layout, T: t, dice: dice, now: time.Unix(1e9, 0), schedule: &pb.Schedule{
		Epoch: 1, Serial: 1, Plan: 1, Step: 1, Attempt: 1, Values: uint64(layout.Values),
		Seats:   []*pb.Seat{{Id: 1}, {Id: 2}, {Id: 3, Group: 1}, {Id: 4, Group: 1}},
		Slices:  []*pb.Slice{{Owner: 1, To: 2}, {Owner: 2, From: 2, To: 6}, {Group: 1, Owner: 3, To: 6}},
		Mirrors: []*pb.Slice{{Owner: 2, To: 1}, {Owner: 3, From: 1, To: 5}, {Group: 1, Owner: 1, From: 3, To: 6}},
	}}
	for _, seat := range s.schedule.Seats {
		s.members = append(s.members, member.New(seat.Id, fuzzedChunkValues, smallStorage{}))
	}
	s.announce()
	return s
}

// announce gives all members the next schedule, and their trainers' hand-ins. The last has weight 0.
func (s *garbledStage) announce() {
	s.schedule.Serial++
	for i, m := range s.members {
		s.follow(m, proto.CloneOf(s.schedule))
		data := bytes.Repeat([]byte{byte(i + 1)}, int(s.layout.Plain().Bytes()))
		// A member that follows a garbled schedule may find the length wrong.
		input, err := m.Inspector().Open(bytes.NewReader(data), int64(len(data)), float64(3-i), uint64(100+i))
		if err == nil && input.Weight > 0 {
			input, err = m.Inspector().Finish(input)
		}
		if err == nil {
			m.HandIn(s.now, s.schedule.Step, input)
		}
	}
}

func (s *garbledStage) follow(m *member.Member, schedule *pb.Schedule) {
	before := m.Schedule()
	if m.Follow(s.now, schedule) && before != nil && (!allreduce.Newer(schedule, before.Schedule) || schedule.Plan < before.Plan) {
		s.Fatalf("went back from %v to %v", before, schedule)
	}
}

// pace has a member copy parts and stand in, in a way that may make no sense.
func (s *garbledStage) pace(m *member.Member) {
	var mirrored vector.Set
	mirrored.Add(s.dice.Roll(len(s.members)))
	pace := &pb.Pace{MirroredSeats: mirrored.Append(nil), MirrorAll: s.dice.Rarely(2), Flows: []*pb.Pace_Flow{
		{Seat: uint32(s.dice.Roll(len(s.members))), StandInFor: []uint32{uint32(s.dice.Roll(len(s.members)))}, StandsIn: s.dice.Rarely(2)},
	}}
	for s.dice.Rarely(2) {
		s.dice.Message(pace)
	}
	m.Heed(s.now, pace)
}

// exchange lets each member work and send a little, and reports whether any had something to do.
func (s *garbledStage) exchange() (busy bool) {
	s.now = s.now.Add(10 * time.Millisecond)
	for i, m := range s.members {
		busy = m.Work() || busy
		letters := m.Letters()
		for _, seat := range s.schedule.Seats {
			if f, ok := m.Next(s.now, seat.Id, nil); ok {
				letters = append(letters, member.Letter{To: seat.Id, Frame: f})
			}
			if f, ok := m.NextKept(seat.Id, nil); ok {
				letters = append(letters, member.Letter{To: seat.Id, Frame: f})
			}
		}
		for _, letter := range letters {
			busy = true
			if s.dice.Rarely(4) {
				s.deliver(uint64(i+1), letter.To, s.dice.Frame(letter.Frame))
			}
			if !s.dice.Rarely(32) {
				s.deliver(uint64(i+1), letter.To, letter.Frame)
			}
		}
		m.Report(s.now, &pb.Report{})
	}
	return busy
}

func (s *garbledStage) deliver(from, to uint64, f wire.Frame) {
	if to-1 < uint64(len(s.members)) {
		s.members[to-1].Receive(s.now, from, f)
	}
}

// decide commits whatever one member holds, and has the others fetch it.
func (s *garbledStage) decide(holder *member.Member) {
	report := &pb.Report{}
	holder.Report(s.now, report)
	receipt := &pb.Receipt{
		Step: s.schedule.Step, Values: s.schedule.Values, Slices: s.schedule.Slices,
		Digest: report.Progress.GetDigest(), Tag: report.Progress.GetTag(),
		Members: []*pb.Receipt_Member{{Id: 1}, {Id: 2}, {Id: 3}, {Id: 4, Unconfirmed: s.lacksOne}},
	}
	for _, m := range s.members {
		told := proto.CloneOf(receipt)
		if s.dice.Rarely(4) {
			s.dice.Message(told)
		}
		m.Decide(told)
		m.Fetch(s.now, told.Step)
	}
	s.schedule.Step++
	s.announce()
}

// FuzzMember garbles frames, schedules, paces and receipts. Members may come to disagree, but none may crash or go back.
func FuzzMember(f *testing.F) {
	garble.Fuzz(f, func(t *testing.T, dice *garble.Dice) {
		s := newGarbledStage(t, dice)
		for !dice.Spent() {
			switch m := garble.Pick(dice, s.members...); dice.Roll(16) {
			case 1:
				schedule := proto.CloneOf(s.schedule)
				schedule.Serial++
				dice.Message(schedule)
				s.follow(m, schedule)
			case 2:
				s.schedule.Attempt++
				s.announce()
			case 3:
				s.now = s.now.Add(time.Second)
				m.Tick(s.now)
				m.Lost(dice.Uint(1))
			case 4:
				s.decide(m)
			case 5, 6:
				s.pace(m)
			case 7: // one slice passes to another peer, which may have been its mirror
				garble.Pick(dice, s.schedule.Slices...).Owner = m.ID()
				s.announce()
			}
			s.exchange()
		}
		for turn := 0; s.exchange(); turn++ {
			if turn > 1000 {
				t.Fatal("the members never stop sending")
			}
		}
	})
}

func TestTheFuzzedStageAgreesWhenNothingIsGarbled(t *testing.T) {
	s := newGarbledStage(t, &garble.Dice{})
	for s.exchange() {
		continue
	}
	s.decide(s.members[0])
	for i, m := range s.members {
		if m.Outcome(1).Result() == nil {
			t.Errorf("member %d lacks the result", i)
		}
	}
}

// Each of these pairs once left a chunk of the wrong size in the part store, and crashed the owner that read it.
func TestAWeightlessFrameCannotSmuggleInAChunk(t *testing.T) {
	for _, kind := range []wire.Kind{wire.Part, wire.Mean} {
		for _, payload := range [][]byte{nil, make([]byte, 20000)} {
			for _, name := range []uint64{0, 7} {
				s := newGarbledStage(t, &garble.Dice{})
				s.deliver(2, 1, wire.Frame{Kind: kind, Plan: 1, Step: 1, Attempt: 1, Group: 1, Name: name, Payload: payload, Checksum: vector.Checksum(payload)})
				for s.exchange() {
					continue
				}
			}
		}
	}
}
