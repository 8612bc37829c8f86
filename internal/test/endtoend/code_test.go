package endtoend_test

import (
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/internal/volunteer/launcher"
)

// publish makes an edition of code that a key has signed.
func (s *swarm) publish(key *identity.CodeKey, by string) {
	signed := testkit.Must(bundle.Code{Manifest: bundle.Manifest{By: by, Command: []string{"true"}}}.Sign(key))
	socket, digest := filepath.Join(s.founder.Dir, coordinator.SocketName), sha256.Sum256(signed)
	testkit.Eventually(s.T, "the key taken", func() bool {
		return local.PostJSON(s.ctx, socket, coordinator.HandoversPath, key.Handovers, new(any)) == nil
	})
	testkit.Check(s.T, local.PostJSON(s.ctx, socket, coordinator.BundlesPath, signed, new(string)))
	testkit.Check(s.T, local.PostJSON(s.ctx, socket, coordinator.ControlsPath, controls.Change{Edition: &controls.Edition{Code: digest[:]}}, new(uint64)))
}

func TestABackupCannotSignCode(t *testing.T) {
	s := newRun(t, oneGroup)
	testkit.Check(t, os.RemoveAll(s.founder.Dir))
	organisers := s.token.Authority.CodeKey().Next(nil)
	settings := &pb.Settings{Terms: pb.Terms_TERMS_PRODUCTION, Values: values, Stages: 1, GroupMin: 1, GroupMax: oneGroup, DeadlineMs: 60_000}
	testkit.Check(t, ledger.InitAs(s.token.Authority, organisers.Handovers, s.founder.Dir, s.founder.Address, settings))
	stop, backup := s.coordinate(s.founder), filepath.Join(s.dir, "backup.zip")
	prepare := func(name string, invited identity.Pin) error {
		config := s.peerConfig(name)
		volunteer := launcher.Launcher{
			Dir: filepath.Join(config.Dir, "code"), Run: config.Invite.Pin, CodeKey: invited,
			Source: peer.Bundles{Config: config}, OwnPython: "python", Output: io.Discard, Log: s.log,
		}
		return volunteer.Prepare(s.ctx)
	}
	s.publish(organisers, "the organiser")
	testkit.Check(t, prepare("early", organisers.Trust().Key))
	testkit.Must(ledger.Backup(s.ctx, s.founder.Dir, backup))
	stop()

	s.founder.Dir += "-copied"
	testkit.Check(t, ledger.Restore(backup, s.founder.Dir, s.founder.Address, 1))
	s.coordinate(s.founder)
	forged := testkit.Must(ledger.ReadToken(s.founder.Dir)).Authority.CodeKey()
	forged.Handovers = organisers.Handovers
	forged = forged.Next(nil)
	s.publish(forged, "a thief")
	for _, c := range []struct {
		name    string
		invited identity.Pin
	}{{"early", organisers.Trust().Key}, {"early", forged.Trust().Key}, {"early", identity.Pin{}}, {"newcomer", organisers.Trust().Key}} {
		if err := prepare(c.name, c.invited); !errors.Is(err, bundle.ErrRefused) {
			t.Errorf("%s would run what the backup signs (%v)", c.name, err)
		}
	}
}
