package station

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAThirdStepBeginsOnTheNewestState(t *testing.T) {
	for name, c := range map[string]struct {
		step      uint64
		hasWorked bool
		want      Fault
	}{"a third": {3, false, Outdated}, "a third that has begun": {3, true, ""}, "a second": {2, false, ""}} {
		w, s, order := alone(t)
		order.Steps[0].Key.Step = c.step
		d := s.Sit(w.now, c.step, Sitter{State: &pb.Position{}})
		if c.hasWorked {
			s.Steer(w.now, 1, order)
		}
		w.decided = 1
		s.Steer(w.now, 1, order)
		if fault, task := d.Fault(), d.Task(); fault != c.want || (task == nil) != (c.want != "") {
			t.Errorf("%s has the fault %q and the task %v", name, fault, task)
		}
		if isTold := s.Report(w.now).Asks[0].Outdated; isTold != (c.want != "") {
			t.Errorf("%s is reported as outdated: %v", name, isTold)
		}
	}
}
