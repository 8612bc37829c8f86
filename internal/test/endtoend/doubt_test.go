package endtoend_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/local"
)

func (s *swarm) setFactor(at ledger.Config, factor float64) error {
	var from uint64
	return local.PostJSON(s.ctx, filepath.Join(at.Dir, coordinator.SocketName), coordinator.ControlsPath, controls.Change{LearningRateFactor: &factor}, &from)
}

// The backup names no peer, and the service's variables still have a word that was used on the lost disk.
func TestARestoredLedgerOnlyListensUntilItIsRecovered(t *testing.T) {
	s := newRun(t, oneGroup)
	backup := filepath.Join(s.dir, "backup.zip")
	testkit.Must(ledger.Backup(s.ctx, s.founder.Dir, backup))
	stop, all := s.coordinate(s.founder), s.add(2)
	s.settle()
	p := s.train(past{{}}, lostStep, all)
	stop()
	s.stopAll(all)

	restored := s.founder
	restored.Dir, restored.Force = restored.Dir+"-restored", true
	testkit.Check(t, ledger.Restoration{Recover: true}.Restore(backup, restored.Dir, restored.Address, 0))
	s.coordinate(restored)
	s.add(1)
	if back, err := s.recover(restored, coordinator.RecoverRequest{}); err != nil || !strings.Contains(back.Unfinished, "No peer or archive has called") {
		t.Fatalf("with only a newcomer, it has recovered %+v, %v", back, err)
	}
	s.wantAdvice(s.setFactor(restored, 0.5), "nothing was changed", "swarmweave recover")
	testkit.Must(coordinator.Revoke(s.ctx, s.token, &pb.RevokeRequest{Peer: "00000000000000ff"}))
	if named := testkit.Must(peer.Bundles{Config: all[0].config}.Which(s.ctx)); !named.IsInDoubt {
		t.Error("it has named the run's code")
	}

	s.volunteers = all
	s.startAll(all)
	s.wantStandstill(all[0])
	s.wantStandstill(all[1])
	s.wantRecovered(restored, coordinator.RecoverRequest{}, lostStep, "")
	for i, receipt := range s.receiptsOf(restored) {
		if receipt.History != p[i+1].history {
			t.Errorf("step %d came back as %+v", i+1, receipt)
		}
	}
}

// No step, plan or deal follows the last change, and its witness is stopped as soon as it is confirmed.
func TestAConfirmedChangeOutlivesTheDisk(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, all := s.coordinate(s.founder), s.add(1)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	testkit.Check(t, s.setFactor(s.founder, 0.5))
	old := s.founder
	old.Dir += "-old"
	backup := filepath.Join(s.dir, "backup.zip")
	testkit.Must(ledger.Backup(s.ctx, s.founder.Dir, backup))
	handovers := s.token.Authority.CodeKey().Next(nil).Handovers
	testkit.Check(t, local.PostJSON(s.ctx, s.adminSocket(), coordinator.HandoversPath, handovers, new(any)))
	s.stopAll(all)
	stop()

	testkit.Check(t, os.RemoveAll(s.founder.Dir))
	testkit.Check(t, ledger.Restoration{Recover: true}.Restore(backup, old.Dir, old.Address, 0))
	s.coordinate(old)
	s.startAll(all)
	s.wantStandstill(all[0])
	s.wantRecovered(old, coordinator.RecoverRequest{}, 1, "")
	if named := testkit.Must(peer.Bundles{Config: all[0].config}.Which(s.ctx)); len(named.Handovers) != 1 || named.IsInDoubt {
		t.Errorf("the replaced key for code is back: %v", named)
	}
}

func TestOneVolunteerOfAPipelineGivesEveryStagesLastStepBack(t *testing.T) {
	s := newRun(t, oneGroup, twoStages)
	backup := filepath.Join(s.dir, "backup.zip")
	testkit.Must(ledger.Backup(s.ctx, s.founder.Dir, backup))
	stop := s.coordinate(s.founder)
	s.addStages()
	s.trainAll()()
	stop()
	s.stopAll(s.volunteers)

	restored := s.founder
	restored.Dir += "-restored"
	testkit.Check(t, ledger.Restoration{Recover: true}.Restore(backup, restored.Dir, restored.Address, 0))
	s.coordinate(restored)
	s.volunteers = s.volunteers[:1]
	s.startAll(s.volunteers)
	s.wantStandstill(s.volunteers[0])
	if back, err := s.recover(restored, coordinator.RecoverRequest{WithoutAbsent: true}); err != nil || !slices.Equal(back.LastSteps, []uint64{1, 1}) {
		t.Errorf("recovered %+v, %v", back, err)
	}
}
