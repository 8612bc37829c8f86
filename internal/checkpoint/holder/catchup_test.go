package holder

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

// An unanswered peer reaches everybody and is sent nothing, so it needs no files.
type unanswered struct {
	member.Storage
	Host
}

func (unanswered) NewStash() member.Stash                       { return nil }
func (unanswered) NewResult(uint64, int64) (member.File, error) { return nil, nil }
func (unanswered) CanReach(uint64) bool                         { return true }

func TestAStuckReplayAsksTheWholeStage(t *testing.T) {
	const me, counted, newcomer, values = 1, 2, 3, 1000
	began, m := time.Unix(1e9, 0), member.New(me, 1, unanswered{})
	h := New(began, m, 1, unanswered{})
	m.Follow(began, &pb.Schedule{Serial: 1, Step: 2, Values: values, Seats: []*pb.Seat{{Id: me}, {Id: counted}, {Id: newcomer}}})
	h.Use()
	h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 1}}})
	h.LearnFirst(&pb.FirstWeightsRequest{}, &pb.FirstWeightsReply{Unrecorded: true})
	h.Learn(&pb.Receipt{Step: 1, Values: values, Digest: make([]byte, len(vector.Digest{})), Members: []*pb.Receipt_Member{{Id: counted}}})
	for s := range 6 {
		after := time.Duration(s) * time.Second
		leg := testkit.Must(h.Next(began.Add(after), &pb.Position{}))
		if slices.Contains(leg.Asked, newcomer) != (after > member.StuckAfter+time.Second) {
			t.Errorf("after %v it asks %v", after, leg.Asked)
		}
	}
}
