package endtoend_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func TestBansOutliveARestore(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, backup, witness := s.coordinate(s.founder), filepath.Join(s.dir, "backup.zip"), s.add(1)[0]
	s.settle()
	testkit.Must(ledger.Backup(s.ctx, s.founder.Dir, backup))
	banned := s.peerConfig("banned")
	testkit.Check(t, os.MkdirAll(banned.Dir, 0o700))
	testkit.Must(peer.Enrol(s.ctx, banned))
	testkit.Must(coordinator.Revoke(s.ctx, s.token, &pb.RevokeRequest{Peer: "banned", AndItsInvite: true}))
	testkit.Eventually(t, "both bans on the peer's disk", func() bool { // They are two writes, and it may look between them.
		var kept pb.Bans
		data, _ := os.ReadFile(filepath.Join(witness.config.Dir, "bans.bin"))
		return proto.Unmarshal(data, &kept) == nil && len(kept.Revoked) == 1 && len(kept.Withdrawn) == 1
	})
	stop()
	witness.stop()

	s.founder.Dir += "-restored"
	testkit.Check(t, ledger.Restore(backup, s.founder.Dir, s.founder.Address, 1))
	s.coordinate(s.founder)
	s.start(witness)
	keys := 0
	testkit.Eventually(t, "the invite refused", func() bool {
		time.Sleep(time.Second / 2)
		keys++
		again := banned
		again.Dir, again.Name = t.TempDir(), fmt.Sprint("again-", keys)
		_, err := peer.Enrol(s.ctx, again)
		return err != nil && strings.Contains(err.Error(), "withdrawn")
	})
	if err := peer.Run(s.ctx, banned); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("the revoked peer ended with %v", err)
	}
}

func TestAPeerThatEnrolledAfterTheBackupIsRevokedByName(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, backup := s.coordinate(s.founder), filepath.Join(s.dir, "backup.zip")
	s.add(1)
	s.settle()
	testkit.Must(ledger.Backup(s.ctx, s.founder.Dir, backup))
	late := s.add(1)[0]
	s.settle()
	stop()
	s.founder.Dir += "-restored"
	testkit.Check(t, ledger.Restore(backup, s.founder.Dir, s.founder.Address, 1))
	s.coordinate(s.founder)
	late.isToBeRevoked.Store(true)
	testkit.Eventually(t, "it revoked", func() bool {
		_, err := coordinator.Revoke(s.ctx, s.token, &pb.RevokeRequest{Peer: late.config.Name})
		return err == nil
	})
}

func TestAKeyThatReturnsAfterARestoreSpendsItsInviteAgain(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, backup := s.coordinate(s.founder), filepath.Join(s.dir, "backup.zip")
	s.add(1)
	s.settle()
	testkit.Must(ledger.Backup(s.ctx, s.founder.Dir, backup))
	twice := s.token.Authority.SignTicketWithID(identity.PersonID("Zoë"), time.Time{}, 2)
	late := s.add(1, func(c *peer.Config) { c.Invite.Ticket, c.Invite.Person = twice, "Zoë" })[0]
	s.settle()
	stop()
	s.founder.Dir += "-restored"
	testkit.Check(t, ledger.Restoration{KeepInvites: true}.Restore(backup, s.founder.Dir, s.founder.Address, 1))
	s.coordinate(s.founder)
	for bans := 1; bans <= 2; bans++ { // each shows that it has called, and two calls must count once
		testkit.Eventually(t, "a ban on its disk", func() bool {
			_, _ = coordinator.Revoke(s.ctx, s.token, &pb.RevokeRequest{Peer: fmt.Sprintf("%016x", bans)}) // it may not serve yet
			var kept pb.Bans
			data, _ := os.ReadFile(filepath.Join(late.config.Dir, "bans.bin"))
			return proto.Unmarshal(data, &kept) == nil && len(kept.Revoked) == bans
		})
	}
	for _, name := range []string{"second", "third"} {
		next := late.config
		next.Dir, next.Name = t.TempDir(), name
		if _, err := peer.Enrol(s.ctx, next); strings.Contains(fmt.Sprint(err), "uses are spent") != (name == "third") {
			t.Errorf("the %s key gets %v", name, err)
		}
	}
	late.isToBeRevoked.Store(true)
	if known := testkit.Must(coordinator.Revoke(s.ctx, s.token, &pb.RevokeRequest{Peer: late.config.Name})); known.Person != "Zoë" {
		t.Errorf("the machine is now that of %q", known.Person)
	}
}

func TestABannedMachineCannotReturnWithANewKey(t *testing.T) {
	testkit.KnownBug(t, "one-invite-makes-many-keys", "it is back")
	s := newSwarm(t, oneGroup)
	config := s.peerConfig("banned")
	config.Dir = t.TempDir()
	testkit.Must(peer.Enrol(s.ctx, config))
	testkit.Must(coordinator.Revoke(s.ctx, s.token, &pb.RevokeRequest{Peer: "banned"}))
	config.Dir = t.TempDir()
	if enrolled, _ := peer.Enrol(s.ctx, config); enrolled != nil {
		t.Error("it is back")
	}
}

func TestASpentInviteStaysSpentAfterARestore(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, backup := s.coordinate(s.founder), filepath.Join(s.dir, "backup.zip")
	s.add(1)
	s.settle()
	testkit.Must(ledger.Backup(s.ctx, s.founder.Dir, backup))
	once := s.peerConfig("first")
	once.Dir, once.Invite.Ticket = t.TempDir(), s.token.Authority.SignTicket(time.Time{}, 1)
	testkit.Must(peer.Enrol(s.ctx, once))
	stop()
	s.founder.Dir += "-restored"
	testkit.Check(t, ledger.Restore(backup, s.founder.Dir, s.founder.Address, 1))
	s.coordinate(s.founder)
	once.Dir, once.Name = t.TempDir(), "second"
	if enrolled, _ := peer.Enrol(s.ctx, once); enrolled != nil {
		t.Error("the spent invite enrols another key")
	}
	once.Dir, once.Invite.Ticket = t.TempDir(), s.token.Authority.SignTicket(time.Time{}, 1)
	testkit.Must(peer.Enrol(s.ctx, once))
}

func TestAWithdrawnInviteDoesNotOutrunThePeersThatKnowOfIt(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, backup, witness := s.coordinate(s.founder), filepath.Join(s.dir, "backup.zip"), s.add(1)[0]
	s.settle()
	testkit.Must(ledger.Backup(s.ctx, s.founder.Dir, backup))
	banned := s.peerConfig("banned")
	banned.Dir, banned.Invite.Ticket = t.TempDir(), s.token.Authority.SignTicket(time.Time{}, 0)
	testkit.Must(peer.Enrol(s.ctx, banned))
	testkit.Must(coordinator.Revoke(s.ctx, s.token, &pb.RevokeRequest{Peer: "banned", AndItsInvite: true}))
	testkit.Eventually(t, "the withdrawal on the peer's disk", func() bool {
		var kept pb.Bans
		data, _ := os.ReadFile(filepath.Join(witness.config.Dir, "bans.bin"))
		return proto.Unmarshal(data, &kept) == nil && len(kept.Withdrawn) == 1
	})
	stop()
	s.founder.Dir += "-restored"
	testkit.Check(t, ledger.Restore(backup, s.founder.Dir, s.founder.Address, 1))
	s.coordinate(s.founder)
	banned.Dir = t.TempDir()
	if _, err := peer.Enrol(s.ctx, banned); !strings.Contains(fmt.Sprint(err), "withdrawn") {
		t.Errorf("its first try gives %v", err)
	}
	honest := s.peerConfig("honest")
	honest.Dir = t.TempDir()
	testkit.Must(peer.Enrol(s.ctx, honest))
}
