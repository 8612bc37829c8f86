package endtoend_test

import (
	"os"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func TestANoiseOrATargetHoldsFromOneStep(t *testing.T) {
	s := newSwarm(t, oneGroup, func(s *pb.Settings) { s.Noise = 0.2 })
	all := s.add(3)
	s.settle()
	for i, c := range []struct {
		change      controls.Change
		least, most float64
	}{
		{controls.Change{Noise: new(0.05)}, 0.05 / 4, 0.05},
		{controls.Change{Target: new(time.Minute)}, 0, 1e-3},
		{controls.Change{Noise: new(0.2)}, 0.05, 0.2},
	} {
		step := uint64(i + 1)
		s.wantChangeFrom(step, c.change)
		var handIns []*handIn
		for i, v := range all {
			handIns = append(handIns, s.handIn(v, step, rows(0, 10*step+uint64(i)), 1))
		}
		s.wantCommit(handIns)
		if got := errorOf(handIns); !(got >= c.least && got <= c.most) {
			t.Errorf("step %d has an error of %.3g", step, got)
		}
	}
}

func TestAPeerThatIsTooOldEndsAndSaysWhatToInstall(t *testing.T) {
	s := newRun(t, oneGroup)
	book := testkit.Must(ledger.Open(s.ctx, s.founder)) // as a coordinator of that release would have left it
	testkit.Must(book.ChangeControls(s.ctx, controls.Change{LeastVersion: new("999.0.0")}.After))
	book.Close()
	s.coordinate(s.founder)
	s.wantAdvice(peer.Run(s.ctx, s.peerConfig("old")), "asks for 999.0.0 or newer", "install that")
}

func TestAPersonsBanReachesAMachineThatTheRosterLacks(t *testing.T) {
	s := newSwarm(t, oneGroup)
	away, person := s.peerConfig("away"), identity.PersonID("Ada")
	testkit.Check(t, os.MkdirAll(away.Dir, 0o700))
	key := testkit.Must(identity.LoadOrCreate(away.Dir, away.Invite.Pin))
	enrolled := testkit.Must(key.Enrolled(testkit.Must(s.token.Authority.SignPeer(key.PublicKey, away.Name, person, person, 0))))
	testkit.Check(t, enrolled.Save(away.Dir))

	claimant := s.peerConfig("claimant")
	claimant.Invite.Person = "Ada"
	s.wantAdvice(peer.Run(s.ctx, claimant), "refuses", "not made out to that person")

	if revoked := testkit.Must(coordinator.Revoke(s.ctx, s.token, &pb.RevokeRequest{Peer: "Ada", Person: true})); revoked.Machines != 0 {
		t.Errorf("the roster has %d of her machines", revoked.Machines)
	}
	s.wantAdvice(peer.Run(s.ctx, away), "revoked", "organiser")
}
