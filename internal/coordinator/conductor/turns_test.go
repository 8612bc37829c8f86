package conductor_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestACrowdsStagesArePacedInTurn(t *testing.T) {
	const stages, seats = 8, 256 // Each could have more flows than a tick paces. With one owner, few are real.
	plan := &pb.Plan{Version: 1, FirstStep: 1}
	for stage := range uint64(stages) {
		group := &pb.Plan_Group{}
		for seat := range uint64(seats) {
			group.Peers = append(group.Peers, 1+stage*seats+seat)
		}
		plan.Stages = append(plan.Stages, &pb.Plan_Stage{Groups: []*pb.Plan_Group{group}})
	}
	now := time.Unix(1e6, 0)
	c := conductor.New(now, conductor.Config{
		Settings:    &pb.Settings{Values: 1000, Stages: stages, GroupMin: 1, GroupMax: seats, DeadlineMs: 60_000},
		ChunkValues: 10, Epoch: 1, Plans: []*pb.Plan{plan}, Log: slog.New(slog.DiscardHandler),
	})
	paces := map[uint64]map[*pb.Pace]bool{} // by each stage's owner
	for tick := range uint64(1 + 2*stages) {
		var arrivals []conductor.Arrival
		for id := uint64(1); id <= stages*seats; id++ {
			report := &pb.Report{Life: 1, Number: tick + 1, Hello: &pb.Hello{}, Step: 1, HandIn: &pb.HandIn{Id: id + 1, Weight: 1}}
			if id%seats == 1 {
				report.Address = "open"
			}
			arrivals = append(arrivals, conductor.Arrival{ID: id, Report: report})
		}
		now = now.Add(conductor.TickEvery)
		c.Hear(now, arrivals...)
		c.Tick(now)
		for _, dispatch := range c.Drain().Orders {
			if pace := dispatch.Order.Pace; dispatch.To%seats == 1 && pace.GetCrowded() {
				if paces[dispatch.To] == nil {
					paces[dispatch.To] = map[*pb.Pace]bool{}
				}
				paces[dispatch.To][pace] = true
			}
		}
	}
	for stage := range uint64(stages) {
		// All are paced when they begin. Then a turn takes eight ticks, where five would be usual.
		if got := len(paces[1+stage*seats]); got < 2 || got > 3 {
			t.Errorf("stage %d was paced %d times", stage, got)
		}
	}
}
