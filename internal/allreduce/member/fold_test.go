package member_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	work "github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// newPipelinedStage has members that have yet to hand in.
func newPipelinedStage(t *testing.T, isCoded bool) *garbledStage {
	if isCoded {
		return newQuantizedStage(t, allreduce.Uniform(quantize.Rate(3)))
	}
	s := newGarbledStage(t, &garble.Dice{})
	s.schedule.Step, s.schedule.Values = 2, uint64(s.layout.Values)
	s.followAll()
	return s
}

func (s *garbledStage) followAll() {
	s.schedule.Serial++
	for _, m := range s.members {
		s.follow(m, proto.CloneOf(s.schedule))
		m.Heed(s.now, &pb.Pace{MirrorAll: true})
	}
}

func (s *garbledStage) values(seed int) []byte {
	return normalValues(seed)[:s.schedule.Values*vector.ValueBytes]
}

// contribute reports whether the member has taken it.
func (s *garbledStage) contribute(seat int, serial uint64, data []byte, weight float64, loss float32) bool {
	m, share := s.members[seat], member.Share{Entry: 9, Contribution: work.Contribution{ID: work.ID{Seat: 1 + seat, Serial: serial}, Weight: weight}}
	inspector := m.Inspector().Of(share)
	input := testkit.Must(inspector.Open(bytes.NewReader(data), int64(len(data)), weight, 100*serial+uint64(seat)))
	if weight > 0 {
		input = testkit.Must(inspector.Finish(input))
	}
	input.Loss = &loss
	return m.HandIn(s.now, s.schedule.Step, input)
}

func (s *garbledStage) handInOf(seat int) *pb.HandIn {
	report := &pb.Report{}
	s.members[seat].Report(s.now, report)
	return report.HandIn
}

// replace makes the next schedule name a hand-in.
func (s *garbledStage) replace(seat int, h *pb.HandIn) {
	s.schedule.Serial, s.schedule.Attempt = s.schedule.Serial+1, s.schedule.Attempt+1
	s.schedule.Seats[seat].HandIn, s.schedule.Seats[seat].Weight = h.Id, h.Weight
}

// Members hear of other hand-ins at different times, while parts, copies, means and results are on their way.
func TestAResultHasJustTheContributionsThatTheScheduleNames(t *testing.T) {
	for seed := range uint64(80) {
		random, isCoded := rand.New(rand.NewPCG(seed, 2)), seed%2 == 0
		s, calm := newPipelinedStage(t, isCoded), newPipelinedStage(t, isCoded)
		if seed%4 == 0 {
			s.delegate(seed)
		}
		sums, weights, serials := make([][]float32, 4), make([]float64, 4), make([]uint64, 4)
		named := make([][]float32, 4)
		add := func(seat int) {
			data, weight := s.values(random.IntN(1000)), float64(1+random.IntN(5))
			serials[seat]++
			s.contribute(seat, serials[seat], data, weight, 0)
			mean := vector.Floats(nil, data)
			for i, was := range sums[seat] {
				mean[i] = float32((float64(weights[seat]*float64(was)) + float64(weight*float64(mean[i]))) / (weights[seat] + weight))
			}
			sums[seat], weights[seat] = mean, weights[seat]+weight
		}
		for seat := range 3 {
			add(seat)
			named[seat], s.schedule.Seats[seat].Weight = sums[seat], weights[seat]
		}
		s.replace(3, &pb.HandIn{Id: allreduce.NoData})
		underWay := map[[2]int][]wire.Frame{}
		for range random.IntN(2000) {
			from, to := random.IntN(4), random.IntN(4)
			switch m, way := s.members[from], [2]int{from, to}; random.IntN(300) {
			case 0:
				add(from)
				named[from] = sums[from]
				s.replace(from, s.handInOf(from))
			case 1: // it is voided before the leader has taken it
				if s.schedule.Seats[from].HandIn != 0 {
					add(from)
				}
			case 2:
				if from > 0 {
					s.replace(from, &pb.HandIn{Id: allreduce.NoData})
				}
			case 3, 4, 5, 6, 7, 8:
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
		s.followAll()
		for way, frames := range underWay {
			for _, f := range frames {
				s.deliver(uint64(way[0]+1), uint64(way[1]+1), f)
			}
		}
		s.settle(all)
		for seat, given := range s.schedule.Seats {
			calm.contribute(seat, 1, quantize.BytesOf(named[seat]), given.Weight, 0)
		}
		calm.settle(all)
		want, tag := calm.progressOf(calm.members[0]).Digest, s.progressOf(s.members[0]).Tag
		for seat, m := range s.members {
			if got := s.progressOf(m); len(want) == 0 || !bytes.Equal(got.Digest, want) || got.Tag != tag || got.Conflict {
				t.Fatalf("seed %d: seat %d reports %v, want the digest %x", seed, seat, got, want)
			}
		}
	}
}

func TestAHandInNamesAllThatIsFoldedIntoIt(t *testing.T) {
	s := newPipelinedStage(t, false)
	s.contribute(0, 1, s.values(1), 3, 2)
	s.contribute(0, 2, s.values(2), 1, 6)
	folded := s.handInOf(0)
	if s.contribute(0, 2, s.values(3), 1, 0) {
		t.Error("a serial was taken twice")
	}
	s.contribute(0, 3, nil, 0, 100)
	if h := s.handInOf(0); h.Id != folded.Id || h.Weight != 4 || h.GetLoss() != 3 || h.Entry != 9 || len(h.Contributions) != 3 {
		t.Errorf("it reports %v", h)
	}
}

func TestNothingIsFoldedIntoAnInputThatHasChanged(t *testing.T) {
	s := newPipelinedStage(t, false)
	first := s.values(1)
	s.contribute(0, 1, first, 1, 0)
	first[0]++
	inspector := s.members[0].Inspector().Of(member.Share{Entry: 9, Contribution: work.Contribution{ID: work.ID{Seat: 1, Serial: 2}, Weight: 1}})
	if _, err := inspector.Finish(testkit.Must(inspector.Open(bytes.NewReader(s.values(2)), int64(len(first)), 1, 5))); err == nil {
		t.Error("the second contribution passed")
	}
}

func TestOwnersMakeNoMeansWhileMoreIsAwaited(t *testing.T) {
	s := newPipelinedStage(t, false)
	s.schedule.AwaitsMore = true
	s.followAll()
	for seat := range s.members {
		s.contribute(seat, 1, s.values(seat), 1, 0)
	}
	s.settle(func(from, _ int, f wire.Frame) bool {
		if f.Kind == wire.Mean || f.Kind == wire.Result {
			t.Fatalf("seat %d sends %v", from, f)
		}
		return true
	})
	s.schedule.AwaitsMore = false
	s.followAll()
	if s.settle(all); len(s.progressOf(s.members[3]).Digest) == 0 {
		t.Error("there is no result once all are in")
	}
}
