package conductor

import (
	"log/slog"
	"testing"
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

func TestAPeerCountsAsJustMovedBeforeItSaysThatItHasItsNewState(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.peers[0].standing, s.peers[1].standing = &pb.Standing{Trainer: &pb.Position{}}, &pb.Standing{Trainer: &pb.Position{Stage: 1}}
	s.play(time.Second, waiting)
	survey := &Survey{}
	for i, seat := range s.seats {
		if survey.add(s.now, seat.volunteer, figures{}, s.estimator, 0); survey.swarm.Peers[i].JustMoved != (i == 1) {
			t.Errorf("with the state %v, the planner is shown %+v", seat.last.Standing.Trainer, survey.swarm.Peers[i])
		}
	}
}
