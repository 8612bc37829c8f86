package conductor_test

import (
	"log/slog"
	"slices"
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

func TestANewcomerTakesThePlaceOfAPeerThatHasLeft(t *testing.T) {
	for leaver := range uint64(4) {
		now := time.Unix(1e9, 0)
		pair := func(ids ...uint64) *pb.Plan_Stage { return &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: ids}}} }
		c := conductor.New(now, conductor.Config{
			Settings:    &pb.Settings{Values: 1000, Stages: 2, GroupMin: 16, GroupMax: 64, DeadlineMs: 120_000},
			ChunkValues: vector.ChunkValues, Epoch: 1, Log: slog.New(slog.DiscardHandler),
			Plans: []*pb.Plan{{Version: 1, FirstStep: 1, Stages: []*pb.Plan_Stage{pair(1, 2), pair(3, 4)}}},
		})
		for number := range uint64(50) {
			now = now.Add(100 * time.Millisecond)
			for i := range uint64(5) {
				report := &pb.Report{Life: 1, Number: number + 1, Address: "open:7400", Hello: &pb.Hello{}, Leaving: i == leaver}
				c.Hear(now, conductor.Arrival{ID: i + 1, Report: report})
			}
			c.Tick(now)
		}
		survey := c.Survey(now)
		testkit.Check(t, survey.Place())
		plan := c.Propose(survey)
		if peers := plan.Stages[leaver/2].Groups[0].Peers; !slices.Contains(peers, 5) || slices.Contains(peers, leaver+1) {
			t.Errorf("after %d has left and 5 has come, the stages are %v", leaver+1, plan.Stages)
		}
	}
}

func TestAPeerOwnsNothingInAStageThatItDoesNotFollowYet(t *testing.T) {
	const mover, stayer = 2, 3
	for _, behind := range []uint64{1, 20} {
		now := time.Unix(1e9, 0)
		stage := func(ids ...uint64) *pb.Plan_Stage { return &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: ids}}} }
		c := conductor.New(now, conductor.Config{
			Settings:    &pb.Settings{Values: 100 * vector.ChunkValues, Stages: 2, GroupMin: 16, GroupMax: 64, DeadlineMs: 120_000},
			ChunkValues: vector.ChunkValues, Epoch: 1, Log: slog.New(slog.DiscardHandler),
			Plans: []*pb.Plan{
				{Version: 1, FirstStep: 1, Stages: []*pb.Plan_Stage{stage(1, mover), stage(stayer, 4)}},
				{Version: 2, FirstStep: 50, Stages: []*pb.Plan_Stage{stage(1), stage(mover, stayer, 4)}},
			},
			LastReceipts: []*pb.Receipt{{Step: 49 - behind}, {Stage: 1, Step: 49}},
		})
		var schedule *pb.Schedule
		for number := range uint64(20) {
			now = now.Add(100 * time.Millisecond)
			for i := range uint64(4) {
				c.Hear(now, conductor.Arrival{ID: i + 1, Report: &pb.Report{Life: 1, Number: number + 1, Address: "open:7400", Hello: &pb.Hello{}, HasTrainer: true}})
			}
			c.Tick(now)
			for _, d := range c.Drain().Orders {
				if d.To == stayer && d.Order.Schedule != nil {
					schedule = d.Order.Schedule
				}
			}
		}
		if len(schedule.GetSlices()) == 0 || slices.ContainsFunc(schedule.Slices, func(s *pb.Slice) bool { return s.Owner == mover }) {
			t.Fatalf("%d steps behind: the slices are %v", behind, schedule.GetSlices())
		}
		if isAwaited := schedule.Seats[0].Drop == nil; isAwaited != (behind == 1) {
			t.Errorf("%d steps behind: its seat is %v", behind, schedule.Seats[0])
		}
	}
}
