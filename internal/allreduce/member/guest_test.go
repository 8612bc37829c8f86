package member_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

func TestARestartedGuestAsksAtOnceForWhatItsLastLifeWasSent(t *testing.T) {
	const me, sender = 1, 2
	m, now := member.New(me, fuzzedChunkValues, smallStorage{}), time.Unix(1e9, 0)
	m.Serve(now, 0, []*pb.Duty{{Stage: 1, Schedule: &pb.Schedule{
		Serial: 1, Plan: 1, Stage: 1, Step: 1, Values: 20, Seats: []*pb.Seat{{Id: sender}, {Id: me, Address: "open:1", Guest: true}},
		Slices: []*pb.Slice{{Owner: me, To: (20 + fuzzedChunkValues - 1) / fuzzedChunkValues}},
	}}})
	nothing := vector.Set{}.Append(vector.Set{}.Append(nil))
	for _, want := range []int{1, 0} { // or two such peers would answer each other for ever
		m.Receive(now, sender, wire.Frame{Kind: wire.Lost, Plan: 1, Stage: 1, Step: 1, Payload: nothing, Checksum: vector.Checksum(nothing)})
		if letters := m.Letters(); len(letters) != want || (want > 0 && letters[0].Frame.Kind != wire.Lost) {
			t.Fatalf("it answers the news of a broken connection with %v, want %d", letters, want)
		}
	}
}

func TestAGuestHeedsNoPaceForAnotherLeadersScheduleOfTheSameNumber(t *testing.T) {
	for epoch, heeds := range map[uint64]bool{1: true, 2: false} {
		m, now := member.New(1, fuzzedChunkValues, smallStorage{}), time.Unix(1e9, 0)
		m.Serve(now, 1, []*pb.Duty{{Stage: 1, Schedule: &pb.Schedule{
			Epoch: 1, Serial: 4, Plan: 1, Stage: 1, Step: 1, Values: 20, Seats: []*pb.Seat{{Id: 2}, {Id: 1, Address: "open:1", Guest: true}},
			Slices: []*pb.Slice{{Owner: 1, To: (20 + fuzzedChunkValues - 1) / fuzzedChunkValues}},
		}}})
		if m.Serve(now, epoch, []*pb.Duty{{Stage: 1, Pace: &pb.Pace{Serial: 4, Busy: true}}}); m.IsBusy() != heeds {
			t.Errorf("that it heeds a pace of epoch %d is %v", epoch, !heeds)
		}
	}
}
