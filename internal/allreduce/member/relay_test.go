package member_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAPeerBehindNATFindsARelayAlsoToItsFormerStage(t *testing.T) {
	m, now := member.New(1, fuzzedChunkValues, smallStorage{}), time.Unix(1e9, 0)
	follow := func(stage uint32, mate, owner uint64) {
		t.Helper()
		chunks := uint32((20 + fuzzedChunkValues - 1) / fuzzedChunkValues)
		if !m.Follow(now, &pb.Schedule{
			Serial: uint64(stage + 1), Plan: uint64(stage + 1), Stage: stage, Step: uint64(stage + 1), Values: 20,
			Seats: []*pb.Seat{{Id: 1}, {Id: mate}, {Id: owner, Address: "owner:1"}}, Slices: []*pb.Slice{{Owner: owner, To: chunks}},
		}) {
			t.Fatal("it refuses the schedule")
		}
	}
	follow(0, 2, 3)
	follow(1, 4, 5)
	for holder, want := range map[uint64]uint64{2: 3, 3: 3, 4: 5, 5: 5, 6: 6} {
		if got := m.WayTo(holder); got != want {
			t.Errorf("it asks peer %d through %d, want %d", holder, got, want)
		}
	}
}
