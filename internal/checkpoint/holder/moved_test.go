package holder

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

// testRollbackBesideAMovedPeer has stage 0 of three lose step 3. Stages 1 and 2 have states of step 1, and one of them
// has its result of step 2 too. The only other result is stage 1's of step 2, with a peer that has moved to stage 2.
func testRollbackBesideAMovedPeer(t *testing.T, giveResult func(*Holder, vector.Fingerprint)) {
	for _, c := range []struct {
		whole uint32
		want  uint64
	}{{2, 2}, {1, 1}} {
		now, host := time.Unix(1e9, 0), &register{}
		h := New(now, member.New(1, 1, host), 1, host)
		fingerprint := vector.NewFingerprint(h.layout(vector.ValueBytes))
		fingerprint.Add(0, make([]byte, vector.ValueBytes))
		h.Use()
		giveResult(h, fingerprint)
		h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Stage: 2, Step: 3}, Stalled: true}})

		standings := []*pb.Standing{
			{Trainer: &pb.Position{Step: 2}, Stuck: true, Spans: []*pb.Span{{FromStep: 1, ToStep: 2}}},
			{Spans: []*pb.Span{{Stage: 1, FromStep: 1, ToStep: 1}}},
			{Spans: []*pb.Span{{Stage: 2, FromStep: 1, ToStep: 1}}},
		}
		standings[c.whole].Spans[0].ToStep = 2
		peers := []checkpoint.Peer{{ID: 1, Stage: 2, Standing: h.Standing(now)}}
		var last []*pb.Receipt
		for stage, standing := range standings {
			peers = append(peers, checkpoint.Peer{ID: uint64(stage + 2), Stage: stage, Standing: standing})
			last = append(last, &pb.Receipt{Stage: uint32(stage), Step: 3})
		}
		census, losses := checkpoint.Take(peers, last), checkpoint.Losses{Pipelined: true}
		losses.Watch(now, census, &checkpoint.Archives{}, nil, time.Second)
		for _, at := range losses.Unread() {
			losses.Learn(&pb.Receipt{Stage: at.Stage, Step: at.Step}, nil)
		}
		losses.Watch(now.Add(time.Minute), census, &checkpoint.Archives{}, nil, time.Second)
		if to := losses.Glance()[0].Waiver.GetToStep(); to != c.want {
			t.Errorf("the rollback on offer is to step %d, and the last that every stage can make is %d", to, c.want)
		}
	}
}

func TestAResultThatAPeerReplayedBeforeItMovedCountsForItsOwnStage(t *testing.T) {
	testRollbackBesideAMovedPeer(t, func(h *Holder, fingerprint vector.Fingerprint) {
		digest := fingerprint.Digest()
		var whole vector.Set
		whole.Add(0)
		arrived := h.member.AddCopy(2, digest, noFile{}, h.layout(vector.ValueBytes), fingerprint, whole)
		arrived.Receipt = testkit.Must(h.copyOf(&pb.Receipt{Stage: 1, Step: 2, Values: 1, Digest: digest[:]})).Receipt
		h.replay.replayed = append(h.replay.replayed, arrived)
	})
}

func TestAResultThatAMovedPeerHasFromBeforeARestartCountsForItsOwnStage(t *testing.T) {
	testkit.KnownBug(t, "a-restarted-peer-mislabels-its-results", "the rollback on offer is to step")
	testRollbackBesideAMovedPeer(t, func(h *Holder, fingerprint vector.Fingerprint) {
		h.member.Restore(2, noFile{}, h.layout(vector.ValueBytes), fingerprint)
	})
}
