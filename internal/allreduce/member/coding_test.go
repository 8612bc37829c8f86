package member_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// quantizedValues are six chunks, of which the last is short.
const quantizedValues = 5*quantize.BlockValues + 50

// newQuantizedStage has a target, and members that have yet to hand in. The codings are by seat.
func newQuantizedStage(t *testing.T, codings ...allreduce.Coding) *garbledStage {
	s := newGarbledStage(t, &garble.Dice{})
	s.schedule.Step, s.schedule.Values, s.schedule.ResultBits = 2, quantizedValues, uint32(quantize.FourBits)
	s.recode(codings...)
	for _, m := range s.members {
		s.follow(m, proto.CloneOf(s.schedule))
		m.Heed(s.now, &pb.Pace{MirrorAll: true})
	}
	return s
}

func (s *garbledStage) recode(codings ...allreduce.Coding) {
	s.schedule.Serial++
	for i, seat := range s.schedule.Seats {
		seat.Coding = codings[i%len(codings)].Message()
	}
}

func normalValues(seed int) []byte {
	random, values := rand.New(rand.NewPCG(uint64(seed), 0)), make([]float32, quantizedValues)
	for i := range values {
		values[i] = float32(random.NormFloat64())
	}
	return testkit.Must(binary.Append(nil, binary.LittleEndian, values))
}

func (s *garbledStage) open(seat int, data []byte, name uint64) member.Input {
	return testkit.Must(s.members[seat].Inspector().Open(bytes.NewReader(data), int64(len(data)), float64(1+seat), name))
}

// handIn gives each of some seats its usual vector.
func (s *garbledStage) handIn(seats ...int) *garbledStage {
	for _, seat := range seats {
		m := s.members[seat]
		m.HandIn(s.now, s.schedule.Step, testkit.Must(m.Inspector().Finish(s.open(seat, normalValues(seat), uint64(100+seat)))))
	}
	return s
}

// wantSameAs checks that every member reports what it does in another stage, in which nothing went wrong.
func (s *garbledStage) wantSameAs(calm *garbledStage) {
	s.Helper()
	calm.settle(all)
	want := calm.progressOf(calm.members[0])
	for seat, m := range s.members {
		if got := s.progressOf(m); len(got.Digest) == 0 || !bytes.Equal(got.Digest, want.Digest) || got.Tag != want.Tag || got.Conflict {
			s.Fatalf("seat %d reports %v, want %v", seat, got, want)
		}
	}
}

// Members hear of new codings at different times, while parts, copies, means and results are on their way.
func TestNothingOutlivesItsCoding(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		codings := []allreduce.Coding{allreduce.Uniform(32), allreduce.Uniform(quantize.MaxRate), allreduce.Uniform(quantize.Rate(3)), allreduce.Uniform(quantize.Rate(2))}
		s := newQuantizedStage(t, codings...)
		if seed%2 == 0 {
			s.delegate(seed)
		}
		s.handIn(0, 1, 2, 3)
		underWay := map[[2]int][]wire.Frame{}
		for range random.IntN(3000) {
			from, to := random.IntN(4), random.IntN(4)
			switch m, way := s.members[from], [2]int{from, to}; random.IntN(100) {
			case 0:
				if next := codings[from].Then(random.Float64(), quantize.Rate(float64(1+random.IntN(7)))); random.IntN(3) == 0 && len(next) <= allreduce.MostRanges {
					codings[from] = next
					s.recode(codings...)
				}
			case 1, 2, 3:
				s.follow(m, proto.CloneOf(s.schedule))
			default:
				s.work(m)
				if f, ok := m.Next(s.now, uint64(to+1), nil); ok {
					underWay[way] = append(underWay[way], f)
				}
				if len(underWay[way]) > 0 && random.IntN(2) == 0 {
					s.deliver(uint64(from+1), uint64(to+1), underWay[way][0])
					underWay[way] = underWay[way][1:]
				}
			}
		}
		for _, m := range s.members {
			s.follow(m, proto.CloneOf(s.schedule))
		}
		for way, frames := range underWay {
			for _, f := range frames {
				s.deliver(uint64(way[0]+1), uint64(way[1]+1), f)
			}
		}
		s.settleWithReminders()
		s.wantSameAs(newQuantizedStage(t, codings...).handIn(0, 1, 2, 3))
	}
}

func (s *garbledStage) settleWithReminders() {
	for range 4 {
		s.settle(all)
		s.now = s.now.Add(5 * time.Second)
		for _, m := range s.members {
			m.Tick(s.now)
		}
	}
}

func TestANewCodingCostsOnlyTheChunksThatItChanges(t *testing.T) {
	fine := allreduce.Uniform(quantize.MaxRate)
	s := newQuantizedStage(t, fine).handIn(0, 1, 2, 3)
	s.settle(func(_, _ int, f wire.Frame) bool { return f.Chunk != 5 }) // so that no result is whole
	s.recode(fine, fine, fine, fine.Then(0.5, quantize.OneBit))
	for _, m := range s.members {
		s.follow(m, proto.CloneOf(s.schedule))
	}
	s.settle(func(from, _ int, f wire.Frame) bool {
		if unchanged := allreduce.Turn(int(f.Chunk)) < 0.5 || (f.Kind == wire.Part && from != 3); unchanged && f.Kind <= wire.Result {
			t.Errorf("seat %d sends chunk %d again, in a frame of kind %d", from, f.Chunk, f.Kind)
		}
		return true
	})
	s.settleWithReminders()
	s.wantSameAs(newQuantizedStage(t, fine, fine, fine, fine.Then(0.5, quantize.OneBit)).handIn(0, 1, 2, 3))
}

func TestAPreviewIsSentButNotReported(t *testing.T) {
	s := newQuantizedStage(t, allreduce.Uniform(quantize.Rate(2))).handIn(1, 2, 3)
	m, report := s.members[0], &pb.Report{}
	input := s.open(0, normalValues(0), 100)
	m.Preview(2, input)
	s.settle(all)
	if m.Report(s.now, report); report.HandIn != nil || len(report.Progress.Digest) == 0 {
		t.Errorf("before its inspection it reports %v", report)
	}
	m.HandIn(s.now, 2, testkit.Must(m.Inspector().Finish(input)))
	m.EndPreview(input)
	s.wantSameAs(newQuantizedStage(t, allreduce.Uniform(quantize.Rate(2))).handIn(0, 1, 2, 3))
}

func TestAPreviewThatFailsLeavesNoTrace(t *testing.T) {
	for name, first := range map[string]struct{ sent, inspected float64 }{"a NaN": {math.NaN(), math.NaN()}, "a change": {1, 2}} {
		s, data := newQuantizedStage(t, allreduce.Uniform(quantize.Rate(2))).handIn(1, 2, 3), normalValues(9)
		binary.LittleEndian.PutUint32(data, math.Float32bits(float32(first.sent)))
		m, input := s.members[0], s.open(0, data, 99)
		m.Preview(2, input)
		s.settle(all)
		binary.LittleEndian.PutUint32(data, math.Float32bits(float32(first.inspected)))
		if _, err := m.Inspector().Finish(input); err == nil {
			t.Fatalf("%s passes", name)
		}
		m.EndPreview(input)

		// The conductor finds that the results have another tag than the hand-ins make, and has the stage try again.
		calm := newQuantizedStage(t, allreduce.Uniform(quantize.Rate(2)))
		for _, stage := range []*garbledStage{s.handIn(0), calm.handIn(0, 1, 2, 3)} {
			stage.schedule.Attempt, stage.schedule.Seats[0].HandIn, stage.schedule.Seats[0].Weight = 2, 100, 1
			stage.recode(allreduce.Uniform(quantize.Rate(2)))
			for _, m := range stage.members {
				stage.follow(m, proto.CloneOf(stage.schedule))
			}
		}
		s.settle(all)
		s.wantSameAs(calm)
	}
}

func TestADecodingIsCheckedBeforeItIsUsed(t *testing.T) {
	s := newQuantizedStage(t, allreduce.Uniform(quantize.Rate(2))).handIn(0, 1, 2, 3)
	s.settle(all)
	result := s.members[0].Holding()
	receipt := &pb.Receipt{Step: 2, Values: quantizedValues, ResultBits: uint32(quantize.FourBits), Digest: s.progressOf(s.members[0]).Digest}
	want := make(smallFile, 4*quantizedValues)
	testkit.Must(result.Reading().Decode(allreduce.LayoutOf(receipt, fuzzedChunkValues), allreduce.ResultCoder(receipt), want))

	decoding := result.TakeDecoding(receipt)
	if !decoding.IsSound() || !bytes.Equal(decoding.File.(smallFile), want) {
		t.Fatal("it is not the result's")
	}
	if decoding.File.(smallFile)[len(want)-1]++; decoding.IsSound() {
		t.Error("damage goes unnoticed")
	}
}

func TestAnEarlyCheckSparesOnlyWhatItHasJustRead(t *testing.T) {
	const chunks = 32
	s := newQuantizedStage(t, allreduce.Uniform(quantize.Rate(2)))
	s.schedule.Step, s.schedule.Values, s.schedule.Slices, s.schedule.Mirrors = 3, chunks*quantize.BlockValues, []*pb.Slice{{Owner: 1, To: chunks}}, nil
	for _, seat := range s.schedule.Seats {
		seat.Group = 0
	}
	for seat, m := range s.members {
		s.follow(m, proto.CloneOf(s.schedule))
		data := bytes.Repeat([]byte{byte(60 + seat)}, 4*chunks*quantize.BlockValues)
		m.HandIn(s.now, 3, testkit.Must(m.Inspector().Finish(s.open(seat, data, uint64(100+seat)))))
	}
	m := s.members[1]
	s.settle(func(_, to int, f wire.Frame) bool { return to != 1 || f.Chunk != 0 })
	check := m.BeginCheck(s.now, 0)
	if check == nil || m.BeginCheck(s.now, 0) != nil || !check.Run() {
		t.Fatal("want one check, which passes")
	}
	s.settleWithReminders()
	if !m.Holding().AwaitsCheck(s.now) {
		t.Error("a second pass would run beside the first")
	}
	s.now = s.now.Add(time.Minute)
	if check.End(s.now, true); m.Holding().AwaitsCheck(s.now) || m.BeginCheck(s.now, 0) != nil {
		t.Error("want no other check yet")
	}

	decoding := m.Holding().TakeDecoding(&pb.Receipt{Step: 3, ResultBits: uint32(quantize.FourBits), Digest: s.progressOf(m).Digest})
	file := decoding.File.(smallFile)
	if file[len(file)-1]++; !decoding.IsStillSound(s.now) || decoding.IsStillSound(s.now.Add(5*time.Minute)) {
		t.Error("want a chunk that was checked spared at first, and read again later")
	}
	if file[0]++; decoding.IsStillSound(s.now) {
		t.Error("a chunk that came after the check is not read")
	}
}

func TestALevelPacesPartsByTheirOwnBitsAndNotByTheFirstOnes(t *testing.T) {
	rate := func(coding allreduce.Coding) (sum float32) {
		s := newQuantizedStage(t, coding).handIn(3)
		s.members[3].Heed(s.now, &pb.Pace{Level: &pb.Pace_Level{UrgentS: 1, RestS: 100}})
		for _, pace := range s.members[3].Paces() {
			for _, flow := range pace.Flows {
				sum += flow.Rate
			}
		}
		return sum
	}
	refined := allreduce.ReadCoding([]*pb.Range{{Bits: uint32(quantize.OneBit)}, {FromTurn: 1, Bits: uint32(quantize.MaxRate)}})
	if got, want := rate(refined), rate(allreduce.Uniform(quantize.MaxRate)); got < 0.9*want {
		t.Errorf("it sends %.0f bytes a second, where nearly all its parts need %.0f", got, want)
	}
}
