package member_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// oneBadRead flips a bit in one read of a part or a mean, after its checksum has been checked.
type oneBadRead struct {
	smallStorage
	member.PartStore
	readsLeft int
}

func (m *oneBadRead) NewPartStore() member.PartStore {
	m.PartStore = m.smallStorage.NewPartStore()
	return m
}

func (m *oneBadRead) Get(key member.Key) ([]byte, bool) {
	data, ok := m.PartStore.Get(key)
	if m.readsLeft--; ok && m.readsLeft == 0 {
		data = slices.Clone(data)
		data[len(data)-1] ^= 1
	}
	return data, ok
}

// agreedDigest plays a round of four, in which the first has such memory, and retries as a conductor would. Any whole result of a
// single group must be the one that they come to agree on, as the owner may die before it can report a conflict.
func agreedDigest(t *testing.T, bits, groups uint32, delegates bool, memory *oneBadRead) []byte {
	const chunkValues = 256
	schedule := &pb.Schedule{Epoch: 1, Plan: 1, Step: 1, Values: quantizedValues, ResultBits: bits}
	s := &garbledStage{T: t, now: time.Unix(1e9, 0), schedule: schedule}
	for seat, storage := range []member.Storage{memory, smallStorage{}, smallStorage{}, smallStorage{}} {
		schedule.Seats = append(schedule.Seats, &pb.Seat{Id: uint64(seat + 1), Group: uint32(seat) % groups})
		if s.members = append(s.members, member.New(uint64(seat+1), chunkValues, storage)); bits > 0 {
			schedule.Seats[seat].Coding = allreduce.Uniform(quantize.Rate(6)).Message()
		}
	}
	for group := range groups {
		schedule.Slices = append(schedule.Slices, &pb.Slice{Group: group, Owner: uint64(group + 1), To: uint32(allreduce.LayoutOf(schedule, chunkValues).Chunks())})
	}
	if delegates {
		s.crew = &crew{random: rand.New(rand.NewPCG(1, 1))}
		for _, m := range s.members {
			m.Delegate(member.Delegation{})
		}
	}
	var digests [][]byte
	for range 2 {
		schedule.Serial, schedule.Attempt = schedule.Serial+1, schedule.Attempt+1
		for seat, m := range s.members {
			s.follow(m, proto.CloneOf(schedule))
			s.handIn(seat)
		}
		for range 4 {
			s.settle(all)
		}
		if groups > 1 {
			digests = nil
		}
		hasConflict := false
		for _, m := range s.members {
			progress := s.progressOf(m)
			if hasConflict = hasConflict || progress.Conflict; progress.Digest != nil {
				digests = append(digests, progress.Digest)
			}
		}
		if digests = slices.CompactFunc(digests, bytes.Equal); !hasConflict && len(digests) == 1 {
			return digests[0]
		}
	}
	t.Fatalf("with %d bits and %d groups, two attempts give the digests %x", bits, groups, digests)
	return nil
}

func TestNoBitThatFlipsInAnOwnersMemoryChangesTheResult(t *testing.T) {
	for i, bits := range []uint32{0, uint32(quantize.FourBits), uint32(quantize.FourBits)} {
		delegates := i == 2
		for _, groups := range []uint32{1, 2} {
			sound := &oneBadRead{}
			want := agreedDigest(t, bits, groups, delegates, sound)
			if sound.readsLeft == 0 {
				t.Fatal("the owner reads nothing")
			}
			for read := range -sound.readsLeft {
				if got := agreedDigest(t, bits, groups, delegates, &oneBadRead{readsLeft: read + 1}); !bytes.Equal(got, want) {
					t.Errorf("with %d bits and %d groups, all agree on a wrong result after a flip in read %d", bits, groups, read)
				}
			}
		}
	}
}
