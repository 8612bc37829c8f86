package outside_test

import (
	"bytes"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

func TestAVolunteersLentDiskKeepsALoneMembersSteps(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.join("ada", 1)
	s.startPeer((*exec.Cmd).Start, "cai-disk", 0, "--port=0")
	s.wantCommit(ada)
	s.saveState(ada)
	s.awaitStatus("export would be of step 1.")
	for range 3 {
		ada.State = &trainer.State{Step: s.step}
		s.wantCommit(ada)
	}
	killAll(ada.process)
	ben := s.join("ben", 2)
	time.Sleep(8 * time.Second) // for the conductor to stop counting on her word
	for began := time.Now(); ; {
		reply, err := ben.CatchUp(s.ctx)
		if reply.State != nil {
			ben.State, ben.History = &trainer.State{Step: reply.State.Step}, reply.History
		} else if reply.Receipt != nil {
			ben.State, ben.History = &trainer.State{Step: reply.Receipt.Step}, reply.Receipt.History
		}
		if reply.Current && ben.State.Step == s.step {
			return
		}
		if time.Since(began) > 25*time.Second {
			t.Fatalf("the newcomer is at %v: %v", ben.State, err)
		}
	}
}

func TestALenderCannotGiveJoinersAStateOfItsOwn(t *testing.T) {
	t.Parallel()
	s := newQuietSiege(t)
	ada := s.join("ada", 1)
	s.wantCommit(ada)
	s.saveState(ada)
	ada.State = &trainer.State{Step: s.step}
	receipt := s.wantCommit(ada)
	forged := madeUp(9)
	forged.Step, forged.History, forged.Agreed, forged.Twice = s.step, testkit.Must(strconv.ParseUint(receipt.History, 16, 64)), true, true
	s.play(s.enrol("mallory-disk"), func(report *pb.Report, _ *pb.Schedule) {
		report.Address = "127.0.0.1:1"
		report.Archive = &pb.ArchiveReport{Stages: []*pb.Standing{{Trainer: &pb.Position{Step: forged.Step}, Saved: []*pb.Snapshot{forged}}}}
	})
	time.Sleep(3 * time.Second)
	order := s.seat("ben").await(t, "an offer", func(order *pb.Order) bool { return len(order.Advice.GetSources()) > 0 })
	if bytes.Equal(order.Advice.Sources[0].Snapshot.Digest, forged.Digest) {
		t.Error("a joiner is offered the lender's made-up state, though the member answers")
	}
}
