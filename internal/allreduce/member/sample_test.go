package member_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	guardedChunkValues, guardedChunks = 512, 30
	// The last seat of five gets its first chunks within the attempt.
	newOwner, firstMoved = 4, 28
)

// movedRound has real members average gradients, and returns what they report. The forger, if that is a seat, gives
// out negated results for the chunks that change hands, before anybody else does.
func movedRound(t *testing.T, forger int) []guard.Peer {
	peers, _ := forgedRound(t, firstMoved, func(_ int, f wire.Frame) int {
		if f.Kind != wire.Result || f.Chunk < firstMoved {
			return -1
		}
		for sign := vector.ValueBytes - 1; sign < len(f.Payload); sign += vector.ValueBytes {
			f.Payload[sign] ^= 0x80
		}
		return forger
	})
	return peers
}

// forgedRound shows forge a copy of each frame. It returns the seat that sends that copy first, or -1.
func forgedRound(t *testing.T, firstMoved uint32, forge func(from int, f wire.Frame) int) (peers []guard.Peer, result guard.Result) {
	s := &garbledStage{T: t, now: time.Unix(1e9, 0), schedule: &pb.Schedule{
		Epoch: 1, Serial: 1, Plan: 1, Step: 1, Attempt: 1, Values: guardedChunks * guardedChunkValues, Guarded: true,
		Seats:  []*pb.Seat{{Id: 1}, {Id: 2}, {Id: 3}, {Id: 4}, {Id: 5}},
		Slices: []*pb.Slice{{Owner: 1, To: 10}, {Owner: 2, From: 10, To: 20}, {Owner: 3, From: 20, To: guardedChunks}},
	}}
	for seat := range s.schedule.Seats {
		m := member.New(uint64(seat+1), guardedChunkValues, smallStorage{})
		s.members = append(s.members, m)
		s.follow(m, proto.CloneOf(s.schedule))
		data := noisyGradient(seat)
		m.HandIn(s.now, 1, testkit.Must(m.Inspector().Finish(testkit.Must(m.Inspector().Open(bytes.NewReader(data), int64(len(data)), 1, uint64(100+seat))))))
	}
	var moved vector.Set
	for chunk := int(firstMoved); chunk < guardedChunks; chunk++ {
		moved.Add(chunk)
	}
	s.schedule.Serial, s.schedule.MovedChunks, s.schedule.Slices[2].To = 2, moved.Append(nil), firstMoved
	s.schedule.Slices = append(s.schedule.Slices, &pb.Slice{Owner: newOwner + 1, From: firstMoved, To: guardedChunks})
	for _, m := range s.members {
		s.follow(m, proto.CloneOf(s.schedule))
	}
	s.settle(func(from, to int, f wire.Frame) bool {
		f.Payload = bytes.Clone(f.Payload)
		if forger := forge(from, f); forger >= 0 {
			f.Checksum = vector.Checksum(f.Payload)
			s.members[to].Receive(s.now, uint64(forger+1), f)
		}
		return true
	})
	result = guard.Result{Chunks: guardedChunks, IsLastOwner: func(int) bool { return false }}
	for _, slice := range s.schedule.Slices {
		result.Slices = append(result.Slices, allreduce.Slice{Owner: int(slice.Owner - 1), From: int(slice.From), To: int(slice.To)})
	}
	for seat, m := range s.members {
		p := s.progressOf(m)
		if len(p.Digest) == 0 {
			t.Fatalf("seat %d has no result", seat)
		}
		peers = append(peers, guard.Peer{ID: uint64(seat + 1), IsMember: true, Weight: 1, Norm: 175, Measures: p.Measures, Norms: p.Norms})
		result.Digest = vector.Digest(p.Digest)
	}
	return peers, result
}

// One value of each part changes on its way into the mean.
func TestTheSumsFindASlightErrorOfAnOwnerOfOneChunk(t *testing.T) {
	const chunk = guardedChunks - 1
	for value := -1; value < 12; value++ {
		v := guard.New(1, nil).Review(forgedRound(t, chunk, func(from int, f wire.Frame) int {
			if f.Kind != wire.Part || f.Chunk != chunk || value < 0 {
				return -1
			}
			f.Payload[value*vector.ValueBytes+2] ^= 0x40
			return from
		}))
		if (v.Accused != nil) != (value >= 0) || (v.Accused != nil && *v.Accused != newOwner) {
			t.Errorf("with value %d wrong, the verdict is %+v", value, v)
		}
	}
}

func noisyGradient(seat int) []byte {
	signal, noise := rand.New(rand.NewPCG(0, 1)), rand.New(rand.NewPCG(uint64(seat), 2))
	values := make([]float32, guardedChunks*guardedChunkValues)
	for i := range values {
		values[i] = float32(signal.NormFloat64() + noise.NormFloat64())
	}
	return testkit.Must(binary.Append(nil, binary.LittleEndian, values))
}

func reviewed(step *guard.Step, peers []guard.Peer, digest vector.Digest) guard.Verdict {
	return step.Review(peers, guard.Result{Digest: digest, IsLastOwner: func(int) bool { return false }})
}

func TestFalseMeansInChunksThatChangedHandsAreComputedAgain(t *testing.T) {
	for name, forger := range map[string]int{"from their new owner": newOwner, "from their old one": 2} {
		t.Run(name, func(t *testing.T) {
			step, falseDigest, trueDigest := guard.New(1, nil), vector.Digest{1}, vector.Digest{2}
			if v := reviewed(step, movedRound(t, forger), falseDigest); v.Accused == nil || *v.Accused != newOwner {
				t.Fatalf("the verdict on false means is %+v", v)
			}
			honest := movedRound(t, -1)
			if v := reviewed(step, honest, trueDigest); v.Accused != nil || v.Wild != nil || v.Abort != "" {
				t.Fatalf("the verdict on true means is %+v", v)
			}
			next, _ := step.Close(honest, guard.Outcome{Digest: trueDigest[:]})
			for _, record := range next.Records {
				if record.Alarms > 0 {
					t.Errorf("anybody may have sent those chunks, but this is held against one: %v", record)
				}
			}
		})
	}
}

func TestObjectionsToTrueMeansThatChangedHandsCostOneRetry(t *testing.T) {
	step, peers := guard.New(1, nil), movedRound(t, newOwner)
	if first, second := reviewed(step, peers, vector.Digest{1}), reviewed(step, peers, vector.Digest{1}); first.Accused == nil || second.Accused != nil {
		t.Errorf("the verdicts on the same result are %+v and %+v", first, second)
	}
}
