package member_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

func TestAPeerAsksTheWayToHoldersOutsideItsStage(t *testing.T) {
	const me, formerMate, formerOwner, mate, owner, stranger = 1, 2, 3, 4, 5, 6
	for address, wayToMate := range map[string]uint64{"": owner, "open:1": mate} {
		m, now := member.New(me, fuzzedChunkValues, smallStorage{}), time.Unix(1e9, 0)
		m.Follow(now, &pb.Schedule{
			Serial: 1, Plan: 2, Step: 2, Values: 20, Seats: []*pb.Seat{{Id: me, Address: address}, {Id: mate}, {Id: owner, Address: "owner:1"}},
			Slices: []*pb.Slice{{Owner: owner, To: (20 + fuzzedChunkValues - 1) / fuzzedChunkValues}},
		})
		m.Decide(&pb.Receipt{
			Step: 1, Values: 20, Digest: make([]byte, len(vector.Digest{})), Members: []*pb.Receipt_Member{{Id: formerMate}, {Id: formerOwner}, {Id: mate}},
		})
		m.Fetch(now, 1)
		report, later := &pb.Report{}, &pb.Report{}
		m.Report(now, report)
		if m.Report(now.Add(time.Minute), later); !slices.Equal(report.Sought, []uint64{formerMate, formerOwner}) || len(later.Sought) > 0 {
			t.Errorf("it seeks %v, and long after the fetch %v", report.Sought, later.Sought)
		}
		m.LearnWays([]*pb.Source_Holder{{Id: formerMate, Relay: &pb.Source_Holder{Id: formerOwner}}, {Id: formerOwner, Address: "former:1"}})
		for holder, want := range map[uint64]uint64{formerMate: formerOwner, formerOwner: formerOwner, mate: wayToMate, owner: owner, stranger: stranger} {
			if got := m.WayTo(holder); got != want {
				t.Errorf("with the address %q, it asks peer %d through %d, want %d", address, holder, got, want)
			}
		}
	}
}

// The relay may have stopped serving the holder's stage by the time of the next fetch.
func TestADetourEndsWithItsFetch(t *testing.T) {
	const me, holder, relay = 1, 2, 3
	m, now := member.New(me, fuzzedChunkValues, smallStorage{}), time.Unix(1e9, 0)
	m.Relay(now, holder, relay)
	m.Report(now, &pb.Report{})
	during := m.WayTo(holder)
	if m.Report(now.Add(time.Minute), &pb.Report{}); during != relay || m.WayTo(holder) != holder {
		t.Errorf("it asks through %d, and a minute later through %d", during, m.WayTo(holder))
	}
}

func TestOneSenderCannotCrowdOthersOutOfARelay(t *testing.T) {
	const me, hog, holder, fetcher, deaf = 1, 2, 3, 4, 5
	m, now := member.New(me, fuzzedChunkValues, smallStorage{}), time.Unix(1e9, 0)
	m.Follow(now, &pb.Schedule{Serial: 1, Plan: 1, Step: 1, Values: 20, Seats: []*pb.Seat{{Id: me}, {Id: hog}, {Id: holder}}})
	send := func(from, to uint64, count int) {
		for range count {
			m.Receive(now, from, wire.Frame{Kind: wire.Kept, Payload: make([]byte, 1<<20), Routing: wire.Routing{From: from, To: to}})
		}
	}
	drain := func(to uint64) (count int) {
		for _, ok := m.NextKept(to, nil); ok; _, ok = m.NextKept(to, nil) {
			count++
		}
		return count
	}
	for range 2 { // what has expired or gone is no longer held against anybody
		send(hog, deaf, 70)
		now = now.Add(time.Minute)
		m.Tick(now)
		send(hog, deaf, 70)
		send(holder, fetcher, 8)
		if hogs, others := drain(deaf), drain(fetcher); hogs < 16 || hogs > 32 || others != 8 {
			t.Fatalf("it held %d MB for one, and %d of 8 for the other", hogs, others)
		}
	}
}
