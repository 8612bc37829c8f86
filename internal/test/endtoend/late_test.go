package endtoend_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

func TestARecoveryWaitsForATrialsArchiveAndTakesItsReceiptsLater(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, archive, all := s.coordinate(s.founder), s.addArchive(), s.add(1)
	commit := func(step uint64) {
		s.wantAverage(s.handInAll(step, all)...)
		testkit.Eventually(t, "the step on the archive's disk", func() bool {
			return slices.ContainsFunc(archive.filed().Steps, func(filed *pb.Testimony) bool { return filed.Mark.Step == step })
		})
	}
	s.settle()
	commit(1)
	backup := filepath.Join(s.dir, "backup.zip")
	testkit.Must(ledger.Backup(s.ctx, s.founder.Dir, backup))
	commit(2)
	commit(3)
	for _, path := range testkit.Must(filepath.Glob(filepath.Join(all[0].config.Dir, "swarmweave-witness", "receipts-*"))) {
		testkit.Check(t, os.Remove(path))
	}
	all[0].stop()
	s.start(all[0])
	s.settle()
	commit(4)
	s.stopAll(append(all, archive))
	stop()

	restored := s.founder
	restored.Dir += "-restored"
	testkit.Check(t, ledger.Restoration{Recover: true}.Restore(backup, restored.Dir, restored.Address, 0))
	s.coordinate(restored)
	s.startAll(all)
	s.wantStandstill(all[0])
	s.wantRecovered(restored, coordinator.RecoverRequest{}, 4, "and 1 archives, which have not called")
	s.wantRecovered(restored, coordinator.RecoverRequest{WithoutAbsent: true}, 4, "")
	hasStep2 := func() bool {
		return slices.ContainsFunc(s.receiptsOf(restored), func(r trainer.Receipt) bool { return r.Step == 2 })
	}
	if hasStep2() {
		t.Fatal("the volunteer still had the step that was to be missing")
	}
	s.start(archive)
	testkit.Eventually(t, "the archive's receipt of step 2", hasStep2)
}

func TestIdleVolunteersCopyThatAnArchiveHasJoined(t *testing.T) {
	s := newRun(t, oneGroup)
	s.coordinate(s.founder)
	all := s.add(1)
	s.settle()
	testkit.Check(t, s.setFactor(s.founder, 0.5))
	time.Sleep(3 * time.Second) // until no news is left to make it copy
	s.addArchive()
	joined := time.Now()
	testkit.Eventually(t, "the archive in the volunteer's copy", func() bool {
		if time.Since(joined) > 45*time.Second {
			t.Fatal("nobody has asked the volunteer, which by itself copies once a minute")
		}
		var sealed pb.SealedInventory
		var inventory pb.Inventory
		data, _ := os.ReadFile(filepath.Join(all[0].config.Dir, "swarmweave-witness", "inventory"))
		return proto.Unmarshal(data, &sealed) == nil &&
			proto.Unmarshal(sealed.Inventory, &inventory) == nil && len(inventory.Credence.GetArchives()) == 1
	})
}

func TestAForceThatWasUsedGivesNothingUpOnAnEarlierImage(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, all := s.coordinate(s.founder), s.add(1)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	stop()
	image := s.copyFounder()
	s.founder.Force, image.Force = true, true
	stop = s.coordinate(s.founder)
	s.settle()
	s.wantAverage(s.handInAll(2, all)...)
	testkit.Check(t, s.setFactor(s.founder, 0.5)) // so the peer has copied the pardon
	stop()
	s.stopAll(all)
	s.startAll(all)

	stop = s.coordinate(image)
	s.wantStandstill(all[0])
	if s.countLines("the run has been forced or restored since") != 1 {
		t.Error("the log must say why the word is ignored")
	}

	stop() // The organiser means it after all.
	testkit.Check(t, os.Remove(filepath.Join(image.Dir, "used-word")))
	s.coordinate(image)
	testkit.Eventually(t, "the second force", func() bool { return s.countLines("--force gives up every step") == 2 })
}
