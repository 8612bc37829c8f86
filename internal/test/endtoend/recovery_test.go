package endtoend_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

// recover waits until the ledger is known to be old.
func (s *swarm) recover(old ledger.Config, request coordinator.RecoverRequest) (back coordinator.Recovered, err error) {
	s.Helper()
	socket := filepath.Join(old.Dir, coordinator.SocketName)
	testkit.Eventually(s, "the ledger called old", func() bool {
		var status coordinator.Status
		return local.GetJSON(s.ctx, socket, "/status", &status) == nil && strings.Contains(status.OutOfDate, "`swarmweave recover` takes back what the")
	})
	return back, local.PostJSON(s.ctx, socket, coordinator.RecoverPath, request, &back)
}

func (s *swarm) wantRecovered(old ledger.Config, request coordinator.RecoverRequest, lastStep uint64, unfinished string) {
	s.Helper()
	back, err := s.recover(old, request)
	if err != nil || !slices.Equal(back.LastSteps, []uint64{lastStep}) || (unfinished == "") != (back.Unfinished == "") || !strings.Contains(back.Unfinished, unfinished) {
		s.Fatalf("recovered %+v, %v; want step %d, and unfinished: %q", back, err, lastStep, unfinished)
	}
	for _, v := range s.volunteers {
		testkit.Eventually(s, v.config.Name+" hears a conductor", func() bool {
			if unfinished != "" {
				return true
			}
			_, err := v.Result(s.ctx, lastStep)
			return !strings.Contains(fmt.Sprint(err), "ledger is older")
		})
	}
}

func (s *swarm) receiptsOf(config ledger.Config) (receipts []trainer.Receipt) {
	testkit.Check(s, local.GetJSON(s.ctx, filepath.Join(config.Dir, coordinator.SocketName), "/receipts", &receipts))
	return receipts
}

// outgrownImage has a run of two go on for two steps and a deal after its ledger was copied. It stops them all.
func outgrownImage(t *testing.T) (s *swarm, old ledger.Config, p past, dealt uint64) {
	s = newRun(t, oneGroup)
	stop, all := s.coordinate(s.founder), s.add(2)
	s.settle()
	p = s.train(past{{}}, forkStep, all)
	stop()
	old, stop = s.copyFounder(), s.coordinate(s.founder)
	dealt = all[0].deal(testkit.Patience)
	p = s.train(p, lostStep, all)
	stop()
	s.stopAll(all)
	return s, old, p, dealt
}

func TestOneWitnessGivesStepsAndAnothersDealBack(t *testing.T) {
	s, old, p, dealt := outgrownImage(t)
	s.coordinate(old)
	s.volunteers = s.volunteers[1:] // the one that was dealt to is gone
	v := s.volunteers[0]
	s.start(v)
	s.wantRecovered(old, coordinator.RecoverRequest{}, lostStep, "1 of the last plan's 2 peers")
	s.wantStandstill(v)
	s.wantRecovered(old, coordinator.RecoverRequest{WithoutAbsent: true}, lostStep, "")
	for i, receipt := range s.receiptsOf(old) {
		if receipt.History != p[i+1].history || len(receipt.Members) != 2 {
			t.Errorf("step %d came back as %+v", i+1, receipt)
		}
	}
	s.wantToCatchUp(v, p)
	if end := v.deal(testkit.Patience); dealt == 0 || end != dealt+10 {
		t.Errorf("a deal of ten ends at %d, after one that ended at %d", end, dealt)
	}
}

func TestADamagedReceiptIsNotTakenBack(t *testing.T) {
	s, old, p, _ := outgrownImage(t)
	liar, honest := s.volunteers[0], s.volunteers[1]
	for _, path := range testkit.Must(filepath.Glob(filepath.Join(liar.config.Dir, "swarmweave-witness", "receipts-*"))) {
		forged := strings.ReplaceAll(string(testkit.Must(os.ReadFile(path))), honest.config.Name, "nobody")
		testkit.Check(t, os.WriteFile(path, []byte(forged), 0o600))
	}
	s.coordinate(old)
	s.start(liar)
	s.wantRecovered(old, coordinator.RecoverRequest{WithoutAbsent: true}, forkStep, "No witness has given back step 3")
	s.start(honest)
	s.wantStandstill(honest)
	s.wantRecovered(old, coordinator.RecoverRequest{}, lostStep, "")
	s.settle()
	s.train(p, lostStep+1, s.volunteers)
}

func TestARecoveryGoesOnThoughNobodyHasTheStepsBetween(t *testing.T) {
	s, old, p, _ := outgrownImage(t)
	stop := s.coordinate(s.founder)
	s.startAll(s.volunteers)
	s.settle()
	for _, v := range s.volunteers {
		s.wantToCatchUp(v, p)
		for _, path := range testkit.Must(filepath.Glob(filepath.Join(v.config.Dir, "swarmweave-witness", "receipts-*"))) {
			testkit.Check(t, os.Remove(path))
		}
	}
	p = s.train(p, lostStep+1, s.volunteers)
	stop()
	s.coordinate(old)
	s.wantRecovered(old, coordinator.RecoverRequest{}, lostStep+1, "")
	if slices.ContainsFunc(s.receiptsOf(old), func(r trainer.Receipt) bool { return r.Step == forkStep+1 }) {
		t.Fatal("a witness still had the step that was to be missing")
	}
	p = s.train(p, lostStep+2, s.volunteers)
	newcomer := s.add(1)[0]
	s.settle()
	s.wantToCatchUp(newcomer, p)
}

func TestARevocationComesBackWithTheSteps(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, all, backup := s.coordinate(s.founder), s.add(3), filepath.Join(s.dir, "backup.zip")
	s.settle()
	testkit.Must(ledger.Backup(s.ctx, s.founder.Dir, backup))
	all[2].stop()
	testkit.Must(coordinator.Revoke(s.ctx, s.token, &pb.RevokeRequest{Peer: all[2].id}))
	s.volunteers = all[:2]
	s.settle()
	p := s.train(past{{}}, lostStep, s.volunteers)
	testkit.Eventually(t, "the revocation copied", func() bool {
		return slices.ContainsFunc(testkit.Must(filepath.Glob(filepath.Join(all[0].config.Dir, "swarmweave-witness", "piece-*"))), func(path string) bool {
			piece, _ := os.ReadFile(path)
			return strings.Contains(string(piece), "revoked/"+all[2].id)
		}) && all[0].termFiled().GetRevoked() == 1
	})
	all[0].stop()
	s.start(all[0])
	s.settle()
	stop()
	restored := s.founder
	restored.Dir += "-restored"
	testkit.Check(t, ledger.Restoration{Recover: true}.Restore(backup, restored.Dir, restored.Address, 0))
	s.coordinate(restored)
	s.wantRecovered(restored, coordinator.RecoverRequest{}, lostStep, "") // it would name a revocation that is lacking
	s.train(p, lostStep+1, s.volunteers)
}

func TestStepsThatWereDecidedTwiceAreNotMixed(t *testing.T) {
	s, old, p, _ := outgrownImage(t)
	forgetful, witness := s.volunteers[0], s.volunteers[1]
	for _, name := range []string{"seen.bin", "state", "results", "swarmweave-witness"} {
		testkit.Check(t, os.RemoveAll(filepath.Join(forgetful.config.Dir, name)))
	}
	old.UpToDate, s.volunteers = true, s.volunteers[:1]
	s.coordinate(old)
	s.start(forgetful)
	testkit.Eventually(t, "a seat", func() bool { status, _ := forgetful.Status(s.ctx); return status.Joined })
	s.wantAverage(s.handIn(forgetful, forkStep+1, gradient(), 1))
	s.start(witness)
	if back, err := s.recover(old, coordinator.RecoverRequest{WithoutAbsent: true}); err == nil || !strings.Contains(err.Error(), "decided twice") {
		t.Fatalf("recovered %+v, %v; want a refusal of the steps up to %s", back, err, p[lostStep].history)
	}
}

func TestAnArchiveGivesBackTheStepThatNoVolunteerHas(t *testing.T) {
	s, archive, _, images := rebootedWithoutTheArchive(t, 3)
	for _, v := range s.volunteers {
		testkit.Check(t, os.RemoveAll(filepath.Join(v.config.Dir, "swarmweave-witness")))
	}
	s.coordinateAll(images)
	s.startAll(append(s.volunteers, archive))
	s.wantStandstill(s.volunteers[0])
	s.wantRecovered(images[2], coordinator.RecoverRequest{}, 2, "")
	s.settle()
	s.wantAverage(s.handInAll(3, s.volunteers)...)
}
