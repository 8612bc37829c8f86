package outside_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestASaverThatAnswersNoProbeDoesNotKeepAJoinerOutForGood(t *testing.T) {
	testkit.KnownBug(t, "a-mute-saver-leaves-a-dispute-open", "the joiner still waits")
	const giver, honest, mute, joiner, seed = 1, 2, 3, 4, 77
	at := &pb.Position{Step: 10}
	sketch := func(value float32) *pb.Sketch {
		return &pb.Sketch{Parts: []*pb.Sketch_Part{{Tolerance: 0.01, Values: []float32{value}}}}
	}
	saver := func(id uint64) checkpoint.Peer {
		saved := []*pb.Snapshot{{Step: at.Step, Digest: []byte{byte(id)}, SizeBytes: 300}}
		return checkpoint.Peer{ID: id, Address: "somewhere", CountedIn: at, Standing: &pb.Standing{Trainer: at, Saved: saved}}
	}
	other := saver(honest)
	other.Standing.Answers = []*pb.Probe{{Snapshot: other.Standing.Saved[0], Seed: seed, Sketch: sketch(2)}}
	fetched := saver(giver).Standing.Saved[0]
	fetched.GivenBy = giver
	probe := &pb.Probe{Snapshot: fetched, Seed: seed, Sketch: sketch(1), AgeMs: uint64(time.Hour.Milliseconds())}
	peers := []checkpoint.Peer{saver(giver), other, saver(mute), {ID: joiner, Address: "somewhere", Standing: &pb.Standing{Probe: probe}}}
	if _, findings := checkpoint.Take(peers, []*pb.Receipt{{Step: at.Step, Sketched: true}}).Probes(joiner); len(findings) == 0 {
		t.Error("after an hour, the joiner still waits")
	}
}
