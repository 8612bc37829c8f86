package endtoend_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// A peer of the last stage is revoked after its round, and before the first stage hands in at all.
func TestAPeerThatIsRevokedWhileItsStageWaitsForTheOthersDoesNotCount(t *testing.T) {
	s := newSwarm(t, oneGroup, func(s *pb.Settings) {
		s.Stages, s.Pipeline = 2, &pb.Pipeline{Microbatches: 30, ActivationBytes: 100, EqualMicrobatches: true}
	})
	for range 6 { // a revoked peer exits with an error
		v := &volunteer{config: s.peerConfig(string(rune('a' + len(s.volunteers))))}
		v.Socket, s.volunteers = v.config.Dir+"/"+trainer.SocketName, append(s.volunteers, v)
		s.background(func(ctx context.Context) error { _ = peer.Run(ctx, v.config); return nil })
	}
	testkit.Eventually(s, "three peers in each stage", func() bool {
		return !slices.ContainsFunc(s.volunteers, func(v *volunteer) bool {
			status, err := v.Status(s.ctx)
			v.id = status.ID
			return err != nil || status.StagePeers != 3 || !status.Ready
		})
	})
	var trainers sync.WaitGroup
	weights, stages := make([]float64, 6), [2][]int{}
	for i, v := range s.volunteers {
		trainers.Go(func() {
			tally := testkit.Must(v.Pipeline(s.ctx, 1, func(string, trainer.Task, []byte) []byte { time.Sleep(20 * time.Millisecond); return nil }))
			weights[i] = float64(tally.Finished)
		})
	}
	trainers.Wait()
	for i, v := range s.volunteers {
		stage := testkit.Must(v.Status(s.ctx)).Stage
		stages[stage] = append(stages[stage], i)
	}
	slices.SortFunc(stages[1], func(a, b int) int { return int(weights[b] - weights[a]) })
	handIns := map[int]*handIn{}
	hand := func(some []int) {
		for _, i := range some {
			if handIns[i] == nil {
				handIns[i] = s.handIn(s.volunteers[i], 1, gradient(), weights[i])
			}
		}
	}
	rogue := s.volunteers[stages[1][0]]
	hand(stages[1])
	testkit.Eventually(s, "the whole result", func() bool { return testkit.Must(rogue.Status(s.ctx)).Progress == 1 })
	time.Sleep(time.Second) // it is synced
	testkit.Must(coordinator.Revoke(s.ctx, s.token, &pb.RevokeRequest{Peer: rogue.config.Name}))
	time.Sleep(2 * time.Second)
	hand(slices.Concat(stages[:]...))

	honest := handIns[stages[1][1]]
	<-honest.answered
	isRogue := func(drop trainer.Drop) bool { return drop.ID == rogue.id && drop.Reason == "revoked" }
	if receipt := honest.reply.Receipt; honest.err == nil || receipt == nil || receipt.Aborted == "" || !slices.ContainsFunc(receipt.Dropped, isRogue) {
		t.Errorf("the step must abort without the revoked peer's microbatches, and ends with %v: %+v", honest.err, honest.reply.Receipt)
	}
}
