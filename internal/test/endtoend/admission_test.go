package endtoend_test

import (
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

func scaled(factor float32) []float32 {
	scaled := gradient()
	for i := range scaled {
		scaled[i] *= factor
	}
	return scaled
}

func TestAnAbsurdHandInCostsOnlyThatContribution(t *testing.T) {
	s := newSwarm(t, oneGroup)
	all := s.add(4)
	s.settle()
	for i, c := range []struct {
		culprits      int
		gradient      []float32
		weight        float64
		wrong, remedy string
	}{
		{1, poisoned(7, 3e38), 1, "too large to square", "check its loss"},
		{1, gradient(), 1e15, "its weight of 1e+15 is absurd", "count samples or tokens"},
		{2, scaled(65536), 1, "is absurd beside its stage's usual", "check its loss scaling"},
		{2, poisoned(7, 3e38), 1, "too large to square", "check its loss"}, // three would leave under half of the voters
	} {
		step := uint64(i + 1)
		var absurd []*handIn
		for _, v := range all[:c.culprits] {
			absurd = append(absurd, s.handIn(v, step, c.gradient, c.weight))
		}
		receipt, average := s.wantAverage(s.handInAll(step, all[c.culprits:])...)
		for _, h := range absurd {
			s.wantRefusal(h, trainer.CodeDropped, c.wrong, c.remedy)
			s.wantToFetch(h.by, receipt, average)
		}
	}
	s.wantAverage(s.handInAll(5, all)...)
}

func TestSpikesZerosAndUnequalBatchesCount(t *testing.T) {
	s := newSwarm(t, oneGroup)
	all := s.add(3)
	s.settle()
	for i, factors := range [][3]float32{{0, 0, 1}, {1, 300, 1}, {1, 1e-9, 1e-12}} {
		step := uint64(i + 1)
		s.wantAverage(s.handIn(all[0], step, scaled(factors[0]), 1), s.handIn(all[1], step, scaled(factors[1]), 2), s.handIn(all[2], step, scaled(factors[2]), 8192))
	}
}

// The retry may leave the last two the time to finish, and half of the stage is enough. That cannot last.
func TestStepsAbortIfEveryUplinkMissesTheDeadline(t *testing.T) {
	s := newSwarm(t, oneGroup, func(settings *pb.Settings) { settings.DeadlineMs = 2000 })
	all := s.add(4, func(c *peer.Config) { c.UpLimit = 40e3 }) // a vector takes 5 s
	s.settle()
	for step := uint64(1); step <= 2; step++ {
		// One after another, the last could miss the deadline on a busy machine, and be dropped for that.
		handIns := make([]*handIn, len(all))
		var handing sync.WaitGroup
		for i, v := range all {
			handing.Go(func() { handIns[i] = s.handIn(v, step, gradient(), 1) })
		}
		handing.Wait()
		for _, h := range handIns {
			s.wantRefusal(h, trainer.CodeAborted, "a step needs half", "`swarmweave status` says what would do")
		}
	}
	testkit.Eventually(t, "status say what would do", func() bool {
		var overview observe.Overview
		testkit.Check(t, local.GetJSON(s.ctx, filepath.Join(s.founder.Dir, coordinator.SocketName), page.OverviewPath, &overview))
		return strings.Contains(strings.Join(overview.Health.Concerns, " "), "cannot meet the deadline of 2.0 s. In a new run, --deadline")
	})
}
