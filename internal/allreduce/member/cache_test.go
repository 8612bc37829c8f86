package member_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
)

func TestAResultOutlivesAMoveToAStageThatIsAhead(t *testing.T) {
	s := newGarbledStage(t, &garble.Dice{})
	for s.exchange() {
		continue
	}
	m := s.members[0]
	s.decide(m)
	for _, next := range []struct {
		step uint64
		kept bool
	}{{step: 10, kept: true}, {step: 11, kept: false}} {
		s.schedule.Step = next.step
		s.announce()
		if o := m.Outcome(1); (o != nil && o.Result() != nil) != next.kept {
			t.Errorf("in step %d: want the result of step 1 kept: %v", next.step, next.kept)
		}
	}
}

func TestAResultThatATrainerIsGivenOutlivesABurstOfSchedules(t *testing.T) {
	s := newGarbledStage(t, &garble.Dice{})
	for s.exchange() {
		continue
	}
	m := s.members[0]
	s.decide(m)
	m.Lend(s.now, m.Outcome(1).Result())
	for s.schedule.Step = 2; s.schedule.Step <= 6; s.schedule.Step++ {
		s.announce()
	}
	if o := m.Outcome(1); o == nil || o.Result() == nil {
		t.Fatal("it is deleted before the trainer can open it")
	}
	m.Tick(s.now.Add(time.Minute))
	if s.announce(); m.Outcome(1) != nil {
		t.Error("it stays for a trainer that has gone")
	}
}

func TestAResultIsKeptForAMemberThatIsAwayForLong(t *testing.T) {
	testkit.KnownBug(t, "missed-commit-is-lost", "can never get its bytes")
	s := newGarbledStage(t, &garble.Dice{})
	for s.exchange() {
		continue
	}
	keeper := s.members[0] // the others never hear of the commit
	keeper.Holding().EndSync(true)
	s.decide(keeper)
	for s.schedule.Step = 2; s.schedule.Step <= 110; s.schedule.Step++ {
		s.announce()
	}
	if o := keeper.Outcome(1); o == nil || o.Result() == nil {
		t.Error("a member that comes back after 110 steps can never get its bytes")
	}
}
