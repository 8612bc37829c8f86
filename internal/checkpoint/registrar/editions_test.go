package registrar_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAHaltWaitsOnlyForACheckpointThatCanBeHad(t *testing.T) {
	for name, c := range map[string]struct {
		before, after func(*swarm)
		needsStep     bool
	}{
		"two agree":    {func(*swarm) {}, func(*swarm) {}, false},
		"two disagree": {func(s *swarm) { s.peers[1].wrong = true }, func(*swarm) {}, true},
		"a sketch rules one out": {
			func(s *swarm) { s.peers[1].lie = func(save *pb.Save) { save.Sketch = sketchOf(2) } },
			func(s *swarm) { s.decide(func(r *pb.Receipt) { r.Aborted, r.Members = "late", nil }) }, true,
		},
		"only a newcomer is left": {func(*swarm) {}, func(s *swarm) { s.peers[0].dead, s.peers[1].dead, _ = true, true, s.join(0) }, true},
		"nobody is left":          {func(*swarm) {}, func(s *swarm) { s.peers[0].dead, s.peers[1].dead = true, true }, false},
	} {
		s := newSwarm(t, 2)
		c.before(s)
		s.train(3)
		c.after(s)
		s.controls = &pb.Controls{Coming: &pb.Edition{Number: 1}}
		if s.pass(2 * time.Minute); s.NeedsAnotherStep(s.now) != c.needsStep {
			t.Errorf("if %s, another step is needed: %v", name, !c.needsStep)
		}
	}
}

func TestAMemberThatIsMovedAmidAChangeStillChecksItsOldStage(t *testing.T) {
	testkit.KnownBug(t, "a-move-leaves-a-changes-checkpoint-unsettled", "3 SINGLE?")
	s := newSwarm(t, 2, 2)
	s.train(3)
	s.controls, s.peers[1].Stage = &pb.Controls{Coming: &pb.Edition{Number: 1}}, 1
	s.pass(2 * time.Minute)
	s.expect("3 TWO_KEYS")
}

func TestAnEditionBeginsAtTheStepOfItsHalt(t *testing.T) {
	testkit.KnownBug(t, "an-edition-begins-later-than-was-printed", "the old edition goes on")
	s := newSwarm(t, 2)
	s.peers[1].wrong = true
	s.train(3)
	s.controls = &pb.Controls{Coming: &pb.Edition{Number: 1}}
	if s.pass(2 * time.Minute); s.NeedsAnotherStep(s.now) {
		t.Error("the old edition goes on")
	}
}
