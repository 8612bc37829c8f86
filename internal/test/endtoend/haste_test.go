package endtoend_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/trainer"
)

func TestAKeyThatHasHadStepsAbortedIsToldToWaitAndTheOthersCommit(t *testing.T) {
	s := newSwarm(t, oneGroup, func(settings *pb.Settings) { settings.DeadlineMs = 3000 })
	all := s.add(2)
	hasty, slow := all[0], all[1]
	s.settle()
	for step := uint64(1); step < 8; step++ {
		early := s.handIn(hasty, step, nil, 0)
		if <-early.answered; early.reply.Receipt != nil {
			s.wantRefusal(s.handIn(slow, step, gradient(), 1), trainer.CodeAborted, "every weight was 0", "later steps wait")
			continue
		}
		s.wantRefusal(early, trainer.CodeUnavailable, "may not be first", "hand it in again")
		late := s.handIn(slow, step, gradient(), 1)
		s.wantAverage(late, s.handIn(hasty, step, nil, 0))
		return
	}
	t.Error("every step is aborted")
}
