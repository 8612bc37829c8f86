package endtoend_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

func TestANewcomerCountsInALaggingStageFromItsNextStep(t *testing.T) {
	s := newSwarm(t, oneGroup, func(settings *pb.Settings) { settings.Stages = 2 })
	s.add(3)
	var ahead, lagging []*volunteer
	testkit.Eventually(t, "a stage of two, and one of one", func() bool {
		ahead, lagging = nil, nil
		plans := map[uint64]bool{}
		for _, v := range s.volunteers {
			status, err := v.Status(s.ctx)
			if v.id = status.ID; err != nil || !status.Ready {
				return false
			}
			if plans[status.Plan] = true; status.StagePeers == 2 {
				ahead = append(ahead, v)
			} else {
				lagging = append(lagging, v)
			}
		}
		return len(plans) == 1 && len(ahead) == 2
	})
	for step := uint64(1); step <= 24; step++ {
		s.wantAverage(s.handInAll(step, ahead)...)
	}
	newcomer := s.add(1)[0]
	var plans []trainer.Plan
	testkit.Eventually(t, "a plan for the newcomer", func() bool {
		err := local.GetJSON(s.ctx, s.adminSocket(), "/plans", &plans)
		return err == nil && len(slices.Concat(slices.Concat(plans[len(plans)-1].Stages...)...)) == len(s.volunteers)
	})
	testkit.Eventually(t, "the newcomer seated", func() bool {
		status, err := newcomer.Status(s.ctx)
		newcomer.id = status.ID
		return err == nil && status.Joined && status.Step == 1
	})
	for step := uint64(1); step <= 2; step++ {
		s.wantAverage(s.handInAll(step, append([]*volunteer{newcomer}, lagging...))...)
	}

	// It asks with the stage that it is in by then, which a plan may have changed.
	conn := testkit.Must(control.Dial(s.founder.Address, testkit.Must(identity.Load(newcomer.config.Dir)).DialCoordinator()))
	defer conn.Close()
	for stage := range uint32(2) {
		receipt := testkit.Must(pb.NewCoordinatorClient(conn).Outcome(s.ctx, &pb.OutcomeRequest{Stage: stage, Step: 2}))
		if !slices.ContainsFunc(plans, func(p trainer.Plan) bool {
			return p.Version == receipt.Plan && slices.Contains(slices.Concat(p.Stages[receipt.Stage]...), newcomer.id)
		}) {
			t.Errorf("the receipt is of plan %d, which does not place the newcomer", receipt.Plan)
		}
		if !slices.ContainsFunc(receipt.Members, func(m *pb.Receipt_Member) bool { return identity.FormatID(m.Id) == newcomer.id }) {
			t.Errorf("from stage %d it is shown %v, though it counted in that step", stage, receipt)
		}
	}
}
