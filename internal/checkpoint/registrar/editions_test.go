package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAnEditionBeginsOnASettledCheckpointOrWaits(t *testing.T) {
	nothing := func(*swarm) {}
	for name, c := range map[string]struct {
		members       []int
		before, after func(*swarm)
		records       []string
	}{
		"two agree":               {[]int{2}, nothing, nothing, []string{"3 TWO_KEYS"}},
		"one is alone":            {[]int{1}, nothing, nothing, []string{"3 SINGLE?", "3 SINGLE"}},
		"one has rested":          {[]int{1}, nothing, func(s *swarm) { s.pass(time.Minute); s.expect("3 SINGLE?") }, []string{"3 SINGLE?", "3 SINGLE"}},
		"one stage of two is one": {[]int{2, 1}, nothing, nothing, []string{"3 SINGLE?", "3 SINGLE"}},
		"one of two has died":     {[]int{2}, nothing, func(s *swarm) { s.peers[1].dead = true }, []string{"3 SINGLE?", "3 SINGLE"}},
		"a second has come":       {[]int{1}, nothing, func(s *swarm) { s.pass(time.Minute); s.join(0) }, []string{"3 SINGLE?", "3 TWO_KEYS"}},
		"one cannot replay":       {[]int{1}, func(s *swarm) { s.peers[0].CannotReplay = true }, nothing, []string{"3 ONCE?"}},
		"two disagree":            {[]int{2}, func(s *swarm) { s.peers[1].wrong = true }, nothing, nil},
		"only a newcomer is left": {[]int{2}, nothing, func(s *swarm) { s.peers[0].dead, s.peers[1].dead, _ = true, true, s.join(0) }, nil},
		"a mover stands in": {[]int{2, 1}, nothing, func(s *swarm) {
			s.peers[2].dead, s.peers[1].Stage = true, 1
			s.peers[1].Standing = &pb.Standing{Computes: true, Trainer: &pb.Position{Stage: 1, Step: 3}}
		}, []string{"3 SINGLE?", "3 SINGLE"}},
		"nobody is left": {[]int{2}, nothing, func(s *swarm) { s.peers[0].dead, s.peers[1].dead, s.config.Last[0].Stateful = true, true, true }, nil},
		"nobody is left, and none had saved": {[]int{2}, nothing, func(s *swarm) {
			s.peers[0].dead, s.peers[1].dead, s.config.Last[0].StateNamed = true, true, true
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, c.members...)
			c.before(s)
			s.train(3)
			c.after(s)
			s.controls, s.view.AtBoundary = &pb.Controls{Coming: &pb.Edition{Number: 1}}, true
			s.pass(2 * time.Minute)
			if s.expect(c.records...); s.IsAtCheckpoint() != (c.records != nil) {
				t.Errorf("the edition may begin: %v", s.IsAtCheckpoint())
			}
		})
	}
}

func TestAHaltEndsOnceOneOfTwoThatDisagreeIsRevoked(t *testing.T) {
	s := newSwarm(t, 2)
	s.peers[1].wrong = true
	s.train(3)
	s.controls, s.view.AtBoundary = &pb.Controls{Coming: &pb.Edition{Number: 1}}, true
	s.pass(2 * time.Minute)
	s.peers[1].dead = true
	s.Revoke(2)
	if s.pass(2 * time.Minute); !s.IsAtCheckpoint() || s.newest().Step != 3 || !s.newest().Settled {
		t.Errorf("the ledger has %v", s.written)
	}
}

func TestAHaltAsksNoStageForAFileOnWhichTwoHaveAgreed(t *testing.T) {
	s := newSwarm(t, 2, 1)
	s.peers[2].CannotReplay = true
	s.train(3)
	s.pass(time.Minute)
	s.peers[0].Computes, s.peers[1].Computes, s.peers[0].Saves, s.peers[1].Saves, s.peers[2].CannotReplay = false, false, nil, nil, false
	s.controls, s.view.AtBoundary = &pb.Controls{Coming: &pb.Edition{Number: 1}}, true
	s.pass(2 * time.Minute)
	s.expect("3 ONCE?", "3 SINGLE?", "3 SINGLE")
}

func TestAHaltSettlesNoStateThatOneWhoHasFallenSilentHadDisputed(t *testing.T) {
	s := newSwarm(t, 2)
	s.peers[1].wrong = true
	s.train(3)
	s.controls, s.view.AtBoundary = &pb.Controls{Coming: &pb.Edition{Number: 1}}, true
	s.pass(time.Minute)
	s.peers[1].dead = true
	if s.pass(5 * time.Minute); s.IsAtCheckpoint() || !slices.Contains(s.Glance(0).Disagreeing, "peer-2") {
		t.Errorf("the ledger has %v, and it shows %v", s.written, s.Glance(0))
	}
	s.Revoke(2)
	if s.pass(time.Second); !s.IsAtCheckpoint() {
		t.Errorf("after its revocation the ledger has %v", s.written)
	}
}

func TestOnlyInATrialDoesOnePeerSufficeAtAHaltAndOnlyAMemberOfTheLastStep(t *testing.T) {
	s := newSwarm(t, 2, 1)
	s.train(3)
	const member, mover, newcomer = 3, 1, 9
	for _, c := range []struct {
		id                 uint64
		inTrial, otherwise bool
	}{{member, true, false}, {mover, true, false}, {newcomer, false, false}} {
		for isProduction, want := range map[bool]bool{false: c.inTrial, true: c.otherwise} {
			s.view.IsProduction = isProduction
			if s.pass(time.Second); s.SufficesAtHalt(1, c.id) != want {
				t.Errorf("%v suffices: %v, in production: %v", c.id, !want, isProduction)
			}
		}
	}
}
