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

func TestANewcomerIsSurveyedAgainWhenItHasTimedAnotherCoordinator(t *testing.T) {
	now, number := time.Unix(1e9, 0), uint64(0)
	c := conductor.New(now, conductor.Config{
		Settings:    &pb.Settings{Values: 1000, Stages: 1, GroupMin: 16, GroupMax: 64, DeadlineMs: 120_000},
		ChunkValues: vector.ChunkValues, Epoch: 1, Log: slog.New(slog.DiscardHandler),
	})
	isSurveyed := func(landmarksUs map[string]uint32) bool {
		now, number = now.Add(100*time.Millisecond), number+1
		c.Hear(now, conductor.Arrival{ID: 1, Name: "ada", Report: &pb.Report{Life: 1, Number: number, Hello: &pb.Hello{}, LandmarksUs: landmarksUs}})
		survey := c.Survey(now)
		if survey != nil {
			testkit.Check(t, survey.Place())
			if c.Propose(survey) != nil {
				c.PlanStored(now)
			}
		}
		return survey != nil
	}
	one, two := map[string]uint32{"near": 5000}, map[string]uint32{"near": 5000, "far": 150_000}
	if got := [4]bool{isSurveyed(one), isSurveyed(one), isSurveyed(two), isSurveyed(two)}; got != [4]bool{true, false, true, false} {
		t.Errorf("surveyed %v, want only on joining and on the second landmark", got)
	}
}
