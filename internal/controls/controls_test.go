package controls_test

import (
	"math"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAChangeKeepsWhatItDoesNotName(t *testing.T) {
	settings, plan := &pb.Settings{DeadlineMs: 1000}, &pb.Plan{}
	if controls.Halts(nil) || controls.Deadline(settings, nil) != time.Second {
		t.Error("a run without controls is not as it was created")
	}
	for _, change := range []controls.Change{{Deadline: new(time.Minute)}, {State: pb.Controls_STATE_PAUSED.Enum()}, {LearningRateFactor: new(0.5)}} {
		next := change.After(plan.Controls)
		if !controls.Lacks(plan, next) {
			t.Errorf("%v would not lead to a plan", next)
		}
		plan.Controls = next
	}
	if !controls.Halts(plan) || controls.Deadline(settings, plan) != time.Minute || plan.Controls.LearningRateFactor != 0.5 {
		t.Errorf("the changes add up to %v", plan.Controls)
	}
}

func TestWhatNoRunCouldFollowIsRefused(t *testing.T) {
	for i, change := range []controls.Change{
		{}, {Deadline: new(time.Microsecond)}, {Deadline: new(-time.Second)}, {Deadline: new(50 * 24 * time.Hour)},
		{LearningRateFactor: new(0.0)}, {LearningRateFactor: new(math.NaN())}, {LearningRateFactor: new(math.Inf(1))},
	} {
		if change.Check() == nil {
			t.Errorf("change %d was accepted", i)
		}
	}
}

func TestEachHarmPausesARunOnce(t *testing.T) {
	harm := controls.Change{Harm: &pb.Harm{Step: 7}}
	paused := harm.After(&pb.Controls{Waivers: []*pb.Waiver{{ToStep: 1}}})
	if !controls.Halt(paused) || !paused.IsHarmUnanswered || len(paused.Waivers) != 1 {
		t.Errorf("it leaves %v", paused)
	}
	resumed := controls.Change{State: pb.Controls_STATE_RUNNING.Enum()}.After(paused)
	if again := harm.After(resumed); controls.Halt(again) || again.IsHarmUnanswered {
		t.Errorf("after a resume it leaves %v", again)
	}
	if stopped := harm.After(&pb.Controls{State: pb.Controls_STATE_STOPPED}); stopped.State != pb.Controls_STATE_STOPPED {
		t.Errorf("a stopped run becomes %v", stopped)
	}
}
