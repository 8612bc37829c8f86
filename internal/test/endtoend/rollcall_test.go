package endtoend_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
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
func TestAPartingPeerWaitsOutARollCallForTheArchive(t *testing.T) {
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

	s.coordinate(s.founder)
	testkit.Eventually(t, "it serve again", func() bool { return s.countLines("msg=serving") == 2 })
	time.Sleep(time.Second) // Its line is up again, even if the restart was slow.
	ada.stop()
	if s.countLines("the archive has not taken") > 0 {
		t.Fatal("it has left with the only copy of its state")
	}
	s.awaitArchived(archive, "checkpoints", 2)
}
