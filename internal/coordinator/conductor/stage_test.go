package conductor

import (
	"log/slog"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// stageOf is a stage at its first step, with one group of peers that have yet to report.
func stageOf(peers uint64) *stage {
	group := &pb.Plan_Group{}
	for id := range peers {
		group.Peers = append(group.Peers, id+1)
	}
	return New(time.Now(), Config{
		Settings: &pb.Settings{Values: 4, Stages: 1, DeadlineMs: 10_000}, ChunkValues: 1, Log: slog.New(slog.DiscardHandler),
		Plans: []*pb.Plan{{Version: 1, FirstStep: 1, Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{group}}}}},
	}).stages[0]
}
