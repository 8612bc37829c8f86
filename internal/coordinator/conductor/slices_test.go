package conductor

import (
	"log/slog"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAGroupWhoseOnlyMemberComesLateHasFirstSlices(t *testing.T) {
	now := time.Now()
	plan := &pb.Plan{Version: 1, FirstStep: 1, Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: []uint64{1, 2}}, {Peers: []uint64{3}}}}}}
	s := New(now, Config{
		Settings: &pb.Settings{Values: 4, Stages: 1, DeadlineMs: 1000}, ChunkValues: 1, Plans: []*pb.Plan{plan}, Log: slog.New(slog.DiscardHandler),
	}).stages[0]
	s.slices = []allreduce.Slice{{Owner: 0, To: 4}}
	s.start(now, now)
	s.setLayout(now, allreduce.Overlay([]allreduce.Slice{{Owner: 1, To: 4}, {Group: 1, Owner: 1, To: 4}}, nil))
	if first := s.receipt(now).FirstSlices; len(first) != 2 || first[0].Owner != 1 || first[1].Group != 1 {
		t.Errorf("the first slices are %v", first)
	}
}
