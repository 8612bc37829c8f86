package conductor_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

// Nobody sends anything, so each rehearsal takes 2.5 s, with 1 s before it and 1.5 s after the last.
func TestALargePipelineIsReadyAfterOneRehearsalOfAllItsStages(t *testing.T) {
	const peers, stages = 160, 8
	began := time.Unix(1e9, 0)
	c := conductor.New(began, conductor.Config{
		Settings:    &pb.Settings{Values: 1000, Stages: stages, GroupMin: 16, GroupMax: 64, DeadlineMs: 120_000, Pipeline: &pb.Pipeline{Microbatches: 100}},
		ChunkValues: vector.ChunkValues, Epoch: 1, Log: slog.New(slog.DiscardHandler),
	})
	plans := 0
	for number := range uint64(28) {
		now := began.Add(time.Duration(number) * 250 * time.Millisecond)
		for i := range uint64(peers) {
			report := &pb.Report{Life: 1, Number: number + 1, Address: "open:7400", Hello: &pb.Hello{}, HasTrainer: true}
			if number > 0 { // unlike computers call for a second plan
				report.Work = &pb.WorkReport{ComputeS: 0.1 + float32(i%stages)}
			}
			c.Hear(now, conductor.Arrival{ID: i + 1, Report: report})
		}
		c.Tick(now)
		if survey := c.Survey(now); survey != nil {
			testkit.Check(t, survey.Place())
			if c.Propose(survey) != nil {
				plans++
				c.PlanStored(now)
			}
		}
		for _, d := range c.Drain().Orders {
			if d.Order.GetPace().GetReady() {
				if plans != 2 {
					t.Errorf("it is ready after %d plans", plans)
				}
				return
			}
		}
	}
	t.Errorf("it is not ready after 7 s, and %d plans", plans)
}
