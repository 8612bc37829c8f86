package member_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A crew runs the members' jobs side by side, and ends them late and in any order.
type crew struct {
	random  *rand.Rand
	running []runningJob
	jobs    int
}

type runningJob struct {
	*member.Job
	done *sync.WaitGroup
}

// delegate begins the step anew, with members that have jobs.
func (s *garbledStage) delegate(seed uint64) *garbledStage {
	s.crew = &crew{random: rand.New(rand.NewPCG(seed, 3))}
	for i, m := range s.members {
		s.members[i] = member.New(m.ID(), fuzzedChunkValues, smallStorage{})
		s.members[i].Delegate(member.Delegation{})
	}
	s.followAll()
	return s
}

// work lets a member get on a little.
func (s *garbledStage) work(m *member.Member) {
	m.Work()
	if s.crew == nil {
		return
	}
	if job := (runningJob{new(member.Job), new(sync.WaitGroup)}); m.HasJob() && m.Take(job.Job) {
		job.done.Go(job.Run)
		s.crew.running, s.crew.jobs = append(s.crew.running, job), s.crew.jobs+1
	}
	if i := s.crew.random.IntN(8); i < len(s.crew.running) {
		job := s.crew.running[i]
		s.crew.running = slices.Delete(s.crew.running, i, i+1)
		job.done.Wait()
		job.End()
	}
}

func TestJobsChangeNothingThatAMemberReportsOrDecodes(t *testing.T) {
	for seed := range uint64(6) {
		play := func(delegates bool) (progress []*pb.Progress, decoded [][]byte) {
			s := newQuantizedStage(t, allreduce.Uniform(quantize.Rate(3)), allreduce.Uniform(quantize.Lossless))
			if delegates {
				s.delegate(seed)
			}
			s.schedule.Attempt, s.schedule.ResultBits, s.schedule.Bounds = 2, uint32(quantize.Rate(4)), &pb.Bounds{Norm: float64(seed % 2 * 1000)}
			for _, m := range s.members {
				m.DecodeLate(seed%3 == 0)
			}
			s.followAll()
			s.handIn(0, 1, 2, 3).settleWithReminders()
			if delegates && s.crew.jobs == 0 {
				t.Fatal("there was no job")
			}
			for _, m := range s.members {
				p, plain := s.progressOf(m), []byte(nil)
				receipt := &pb.Receipt{Step: s.schedule.Step, ResultBits: s.schedule.ResultBits, Digest: p.Digest}
				if d := m.Holding().TakeDecoding(receipt); d != nil && d.IsSound() {
					plain = d.File.(smallFile)
				} else if seed%3 != 0 {
					t.Fatalf("seed %d: no sound decoding", seed)
				}
				p.MeansError, p.MeansChunks = 0, nil // of two co-owners, one may be sent the result before the means
				progress, decoded = append(progress, p), append(decoded, plain)
			}
			return progress, decoded
		}
		want, wantDecoded := play(false)
		got, gotDecoded := play(true)
		for seat := range got {
			if !proto.Equal(got[seat], want[seat]) || !bytes.Equal(gotDecoded[seat], wantDecoded[seat]) {
				t.Errorf("seed %d: seat %d reports %v, want %v", seed, seat, got[seat], want[seat])
			}
		}
	}
}

func TestAJobNoticesAnInputThatHasChanged(t *testing.T) {
	for seat := range 3 { // the last of them sends no part, as it owns all of its group's chunks
		s := newQuantizedStage(t, allreduce.Uniform(quantize.Rate(3))).delegate(1)
		s.schedule.Mirrors = nil
		s.followAll()
		data := normalValues(seat)
		s.contribute(seat, 1, data, 1, 0)
		data[len(data)-1]++
		if s.handIn(0, 1, 2, 3).settleWithReminders(); s.handInOf(seat).Refused == "" {
			t.Errorf("seat %d reports %v", seat, s.handInOf(seat))
		}
	}
}
