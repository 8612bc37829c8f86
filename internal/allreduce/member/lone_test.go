package member_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// badMemory flips a bit in so many means, after their checksums have been checked.
type badMemory struct {
	smallStorage
	member.PartStore
	flips int
}

func (m *badMemory) NewPartStore() member.PartStore {
	m.PartStore = m.smallStorage.NewPartStore()
	return m
}

func (m *badMemory) Get(key member.Key) ([]byte, bool) {
	data, ok := m.PartStore.Get(key)
	if data = slices.Clone(data); ok && m.flips > 0 {
		data[len(data)-1] ^= 1
		m.flips--
	}
	return data, ok
}

func TestALoneMemberNoticesABitThatFlipsInItsResult(t *testing.T) {
	for _, bits := range []uint32{0, uint32(quantize.FourBits)} {
		var digests [][]byte
		for flips := range 2 {
			now, data := time.Unix(1e9, 0), normalValues(1)
			m := member.New(1, fuzzedChunkValues, &badMemory{flips: flips})
			schedule := &pb.Schedule{Epoch: 1, Plan: 1, Step: 1, Values: quantizedValues, ResultBits: bits, Seats: []*pb.Seat{{Id: 1}}}
			if bits > 0 {
				schedule.Seats[0].Coding = allreduce.Uniform(quantize.Rate(6)).Message()
			}
			schedule.Slices = []*pb.Slice{{Owner: 1, To: uint32(allreduce.LayoutOf(schedule, fuzzedChunkValues).Chunks())}}
			report := &pb.Report{Progress: &pb.Progress{Conflict: true}}
			for attempt := uint32(1); report.Progress.Conflict && attempt <= uint32(1+flips); attempt++ {
				schedule = proto.CloneOf(schedule)
				schedule.Serial, schedule.Attempt = uint64(attempt), attempt
				m.Follow(now, schedule)
				input := testkit.Must(m.Inspector().Open(bytes.NewReader(data), int64(len(data)), 3, 7))
				for m.HandIn(now, 1, testkit.Must(m.Inspector().Finish(input))); m.Work(); {
				}
				m.Report(now, report)
			}
			if digests = append(digests, report.Progress.Digest); report.Progress.Conflict || digests[0] == nil || !bytes.Equal(digests[0], digests[flips]) {
				t.Errorf("with %d bits and %d flips, it reports %v", bits, flips, report.Progress)
			}
		}
	}
}
