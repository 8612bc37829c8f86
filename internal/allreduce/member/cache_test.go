package member_test

import (
	"testing"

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
