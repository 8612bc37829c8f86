package endtoend_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

var (
	pause  = controls.Change{State: pb.Controls_STATE_PAUSED.Enum()}
	resume = controls.Change{State: pb.Controls_STATE_RUNNING.Enum()}
	stop   = controls.Change{State: pb.Controls_STATE_STOPPED.Enum()}
)

func (s *swarm) adminSocket() string { return filepath.Join(s.founder.Dir, coordinator.SocketName) }

func (s *swarm) wantChangeFrom(step uint64, change controls.Change) {
	s.Helper()
	var from uint64
	testkit.Eventually(s, "the change stored", func() bool {
		return local.PostJSON(s.ctx, s.adminSocket(), coordinator.ControlsPath, change, &from) == nil
	})
	if from != step {
		s.Fatalf("the change holds from step %d, want %d", from, step)
	}
}

func (s *swarm) awaitOverview(what string, holds func(observe.Overview) bool) {
	s.Helper()
	testkit.Eventually(s, what, func() bool {
		var overview observe.Overview
		return local.GetJSON(s.ctx, s.adminSocket(), page.OverviewPath, &overview) == nil && overview.InTouch && holds(overview)
	})
}

func (s *swarm) awaitVerdict(verdict string) {
	s.Helper()
	s.awaitOverview("the run "+verdict, func(o observe.Overview) bool { return o.Health.Verdict == verdict })
}

func TestAPauseLetsTheOpenRoundEndAndOutlastsItsCoordinator(t *testing.T) {
	s := newRun(t, oneGroup)
	stopCoordinator := s.coordinate(s.founder)
	all := s.add(3)
	s.settle()
	open := s.handInAll(1, all[:2])
	s.awaitOverview("step 1 begin", func(o observe.Overview) bool { return o.Stages[0].Phase == "averaging" })
	s.wantChangeFrom(2, pause)
	s.wantAverage(append(open, s.handIn(all[2], 1, gradient(), 1))...)

	held := s.handInAll(2, all)
	s.awaitVerdict(observe.Paused)
	stopCoordinator()
	s.coordinate(s.founder)
	s.awaitVerdict(observe.Paused)
	s.wantChangeFrom(2, controls.Change{LearningRateFactor: new(0.5)})
	select {
	case <-held[0].answered:
		t.Fatalf("a paused step ended: %+v, %v", held[0].reply, held[0].err)
	case <-time.After(2 * time.Second):
	}
	s.wantChangeFrom(2, resume)
	if receipt, _ := s.wantAverage(held...); receipt.LearningRateFactor != 0.5 || open[0].reply.Receipt.LearningRateFactor != 1 {
		t.Errorf("the factors are %v and %v", open[0].reply.Receipt.LearningRateFactor, receipt.LearningRateFactor)
	}
}

func TestAShorterDeadlineHoldsFromTheNextStep(t *testing.T) {
	s := newSwarm(t, oneGroup, func(settings *pb.Settings) { settings.DeadlineMs = uint32(time.Hour.Milliseconds()) })
	all := s.add(3)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	s.wantChangeFrom(2, controls.Change{Deadline: new(8 * time.Second)})
	if receipt, _ := s.wantAverage(s.handInAll(2, all[1:])...); receipt.Dropped[0].Reason != "no_hand_in" {
		t.Errorf("dropped %+v", receipt.Dropped)
	}
	s.awaitOverview("the new deadline", func(o observe.Overview) bool { return o.DeadlineS == 8 })
}

func TestARunThatIsStoppedBeforeItHasPeersTakesNoStep(t *testing.T) {
	s := newSwarm(t, oneGroup)
	s.wantChangeFrom(0, stop)
	v := s.add(1)[0]
	s.settle()
	s.wantRefusal(s.handIn(v, 1, gradient(), 1), trainer.CodeStopped, "ended the run after step 0", "nothing left to train")
	s.awaitVerdict(observe.Stopped)
}
