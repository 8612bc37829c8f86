package conductor_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

// afterAMinute has three peers report from the first of two stages, and any others from the second.
func afterAMinute(controls *pb.Controls, others ...uint64) (*conductor.Conductor, time.Time) {
	now, second := time.Unix(1e9, 0), &pb.Plan_Stage{}
	if others != nil {
		second.Groups = []*pb.Plan_Group{{Peers: others}}
	}
	c := conductor.New(now, conductor.Config{
		Settings:    &pb.Settings{Values: 1000, Stages: 2, GroupMin: 16, GroupMax: 64, DeadlineMs: 120_000},
		ChunkValues: vector.ChunkValues, Epoch: 1, Log: slog.New(slog.DiscardHandler),
		Plans: []*pb.Plan{{Version: 1, FirstStep: 1, Controls: controls, Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: []uint64{1, 2, 3}}}}, second}}},
	})
	for number := range uint64(600) {
		now = now.Add(100 * time.Millisecond)
		for _, id := range append([]uint64{1, 2, 3}, others...) {
			c.Hear(now, conductor.Arrival{ID: id, Name: fmt.Sprint("p", id), Report: &pb.Report{Life: 1, Number: number + 1, Address: "open:7400", Hello: &pb.Hello{}}})
		}
		c.Tick(now)
	}
	return c, now
}

func TestMovesWaitUntilAnEditionHasBegun(t *testing.T) {
	for coming, moves := range map[*pb.Edition]bool{nil: true, {Number: 1}: false} {
		c, now := afterAMinute(nil, 4)
		c.Control(&pb.Controls{Version: 1, Coming: coming})
		survey := c.Survey(now)
		testkit.Check(t, survey.Place())
		if plan := c.Propose(survey); len(plans.PeersIn(plan, 0)) < 3 != moves {
			t.Errorf("while %v is coming, the stages are %v", coming, plan.Stages)
		}
	}
}

func TestAnEmptyStageGetsOnePeerThoughAnEditionIsComing(t *testing.T) {
	c, now := afterAMinute(nil)
	c.Control(&pb.Controls{Version: 1, Coming: &pb.Edition{Number: 1}})
	survey := c.Survey(now)
	testkit.Check(t, survey.Place())
	if plan := c.Propose(survey); len(plans.PeersIn(plan, 0)) != 2 || len(plans.PeersIn(plan, 1)) != 1 {
		t.Errorf("the stages are %v", plan.Stages)
	}
}

func TestAStageSaysForWhoseSettingsItWaits(t *testing.T) {
	tie := []*pb.Recipe_Vote{{Id: 1, Digest: []byte{0xa}}, {Id: 2, Digest: []byte{0xb}}}
	for author, want := range map[uint64]string{0: "(no word from p3; settings 0a from p1; settings 0b from p2)", 2: "the next script that starts at p2"} {
		c, now := afterAMinute(&pb.Controls{Version: 1, Edition: &pb.Edition{Number: 1, Author: author}})
		c.AwaitSettings(map[uint64]conductor.Poll{1: {Stages: []uint32{0}, Votes: tie}})
		if why := c.Glance(now).Stages[0].Awaits; !strings.Contains(why, want) || !strings.Contains(why, "swarmweave set --recipe-from") {
			t.Errorf("it waits, as %q", why)
		}
	}
}

// Newcomers get no seat before their recipe is accepted, so nothing else would end that wait.
func TestAStageWhoseMembersAreAllGoneSaysHowItsEditionGetsSettings(t *testing.T) {
	c, now := afterAMinute(&pb.Controls{Version: 1, Edition: &pb.Edition{Number: 1}})
	c.AwaitSettings(map[uint64]conductor.Poll{1: {Stages: []uint32{1}}})
	if why := c.Glance(now).Stages[1].Awaits; !strings.Contains(why, "(none is here)") || !strings.Contains(why, "swarmweave set --recipe-from") {
		t.Errorf("it waits, as %q", why)
	}
}

func TestAHaltedStepIsOfTheNewEditionThoughThePlanThatResumesBeginsLater(t *testing.T) {
	book := plans.Open([]*pb.Plan{
		{Version: 1, FirstStep: 2, Controls: &pb.Controls{Version: 1, Coming: &pb.Edition{Number: 1}}},
		{Version: 2, FirstStep: 3, Controls: &pb.Controls{Version: 2, Edition: &pb.Edition{Number: 1, FirstStep: 2}}},
	})
	if controls := book.For(0, 2).Controls; controls.Coming != nil || controls.Edition.GetNumber() != 1 {
		t.Errorf("step 2 has %v", controls)
	}
}

func TestAStageSaysWhyNewCodeIsRefused(t *testing.T) {
	c, now := afterAMinute(&pb.Controls{Version: 1, Edition: &pb.Edition{Number: 1}})
	c.AwaitSettings(map[uint64]conductor.Poll{1: {Stages: []uint32{0}}})
	c.Hear(now, conductor.Arrival{ID: 2, Name: "p2", Report: &pb.Report{Life: 1, Number: 999, Leaving: true, Refusal: "overlap is true, not false"}})
	if why := c.Glance(now).Stages[0].Awaits; !strings.Contains(why, "p2 (overlap is true, not false)") || !strings.Contains(why, "swarmweave set --edition") {
		t.Errorf("it waits, as %q", why)
	}
}
