package endtoend_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/local"
)

// No peer will ever answer the roll, and an export has only a peer's key.
func TestAnExportIsAnsweredAfterARestartOfARunThatAllHaveLeft(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, all := s.coordinate(s.founder), s.add(1)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	stop()
	s.stopAll(all)
	s.coordinate(s.founder)
	testkit.Eventually(t, "the ledger's verdict", func() bool {
		verdict, err := peer.Judge(s.ctx, all[0].config.Dir, []*pb.Snapshot{{}})
		return err == nil && verdict.Last[0].GetStep() == 1
	})
}

// A peer of the plan is gone, so no conductor speaks for 10 s.
func TestAPartingPeerWaitsOutARollCallForTheArchive(t *testing.T) { partInARollCall(t, false) }

func TestAPeerThatHasRestartedWaitsOutARollCallForTheArchive(t *testing.T) { partInARollCall(t, true) }

func partInARollCall(t *testing.T, restarts bool) {
	s := newRun(t, oneGroup)
	stop, archive, ada := s.coordinate(s.founder), s.addArchive(), s.add(1)[0]
	s.settle()
	p, weights := past{{}}, filepath.Join(s.dir, "weights")
	train := func(step uint64) {
		h := s.handIn(ada, step, gradient(), 1)
		s.wantCommit([]*handIn{h})
		p = append(p, p[step-1].after(h.reply))
	}
	save := func(step uint64) {
		testkit.Check(t, os.WriteFile(weights, p[step].weights, 0o600))
		testkit.Check(t, ada.holding(step, p[step].history).Save(s.ctx, weights))
	}
	train(1)
	save(1)
	s.awaitArchived(archive, "checkpoints", 1)
	train(2)
	gone := s.add(1)[0]
	s.settle()
	stop()
	gone.stop()
	save(2)
	gaveUp := 0
	if restarts {
		ada.stop() // With no coordinator, it gives up.
		gaveUp = s.countLines("the archive has not taken")
	}

	s.coordinate(s.founder)
	testkit.Eventually(t, "it serve again", func() bool { return s.countLines("msg=serving") == 2 })
	if restarts {
		s.start(ada)
		testkit.Eventually(t, "its socket", func() bool { _, err := ada.Status(s.ctx); return err == nil })
	}
	time.Sleep(time.Second) // Its line is up again, even if the restart was slow.
	ada.stop()
	if s.countLines("the archive has not taken") > gaveUp {
		t.Fatal("it has left with the only copy of its state")
	}
	s.awaitArchived(archive, "checkpoints", 2)
}

func TestAnExportTakesNoVerdictFromALedgerThatItsFolderProvesOld(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, all := s.coordinate(s.founder), s.add(1)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	stop()
	old := s.copyFounder()
	stop = s.coordinate(s.founder)
	s.wantAverage(s.handInAll(2, all)...)
	stop()
	s.stopAll(all)
	s.coordinate(old)
	testkit.Eventually(t, "the ledger called old", func() bool {
		verdict, err := peer.Judge(s.ctx, all[0].config.Dir, []*pb.Snapshot{{}})
		if err == nil {
			t.Fatal("it is told that the last step is ", verdict.Last[0].GetStep())
		}
		return strings.Contains(err.Error(), "ledger is older")
	})
}

func TestACoordinatorStaysReadyWhileNoPeerAnswersItsRoll(t *testing.T) {
	s := newRun(t, oneGroup)
	s.founder.MemoryDir = t.TempDir()
	stop, all := s.coordinate(s.founder), s.add(1)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	stop()
	s.stopAll(all)
	s.coordinate(s.founder)
	conducts := func(o observe.Overview) bool { return o.Coordinators[0].State == observe.Conducting }
	s.awaitOverview("it ready", conducts)
	time.Sleep(12 * time.Second) // A glance counts for less long.
	s.awaitOverview("it still ready", conducts)
}

func TestACopyThatWaitsForItsPeersIsNotReady(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, all := s.coordinate(s.founder), s.add(1)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	stop()
	s.stopAll(all)
	s.founder = s.copyFoundersFiles()
	s.coordinate(s.founder)
	var o observe.Overview
	testkit.Eventually(t, "the run stalled", func() bool {
		return local.GetJSON(s.ctx, s.adminSocket(), page.OverviewPath, &o) == nil && s.countLines("files are a copy") > 0 &&
			strings.Contains(strings.Join(o.Health.Concerns, " "), "files are a copy")
	})
	if o.InTouch || o.Coordinators[0].State != observe.StandingBy {
		t.Errorf("it is %s, and in touch: %v", o.Coordinators[0].State, o.InTouch)
	}
}

func TestALeaderThatHasLostItsFollowersShowsThemAsMissing(t *testing.T) {
	s := newRun(t, oneGroup, func(settings *pb.Settings) { settings.Coordinators = 3 })
	all, stops := []ledger.Config{s.founder}, []func(){s.coordinate(s.founder)}
	for i := 1; i < 3; i++ {
		all = append(all, ledger.Config{Dir: fmt.Sprint(s.founder.Dir, i), Address: testkit.CoordinatorAddress(t), JoinToken: s.token.Encode(), Log: s.log})
		stops = append(stops, s.coordinate(all[i]))
	}
	s.awaitOverview("all up", func(o observe.Overview) bool {
		return s.countLines("msg=serving") == 3 && len(o.Coordinators) == 3 &&
			!slices.ContainsFunc(o.Coordinators, func(c observe.Coordinator) bool { return c.State == observe.Missing })
	})
	stops[1]()
	stops[2]()
	var o observe.Overview
	testkit.Eventually(t, "no conductor", func() bool {
		return local.GetJSON(s.ctx, s.adminSocket(), page.OverviewPath, &o) == nil && !o.InTouch
	})
	for _, c := range o.Coordinators {
		if (c.State == observe.Missing) == (c.Address == s.founder.Address) {
			t.Errorf("%s is %s, and only %s runs", c.Address, c.State, s.founder.Address)
		}
	}
}

// They have their votes, and get no further.
func TestFollowersThatAreSlowToStartCostNoLeaderItsLead(t *testing.T) {
	s := newRun(t, oneGroup, func(settings *pb.Settings) { settings.Coordinators = 3 })
	s.coordinate(s.founder)
	for i := range 2 {
		config := ledger.Config{Dir: fmt.Sprint(s.founder.Dir, i), Address: testkit.CoordinatorAddress(t), JoinToken: s.token.Encode(), Log: s.log}
		s.background(func(ctx context.Context) error {
			if opened, err := ledger.Open(ctx, config); err == nil { // or else the test has ended
				<-ctx.Done()
				opened.Close()
			}
			return nil
		})
	}
	testkit.Eventually(t, "the founder serving", func() bool { return s.countLines("msg=serving") > 0 })
	if time.Sleep(7 * time.Second); s.countLines("passing the lead on") > 0 {
		t.Error("it has passed the lead on")
	}
}
