package holder

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

func sketchOf(value float32) *pb.Sketch {
	return &pb.Sketch{Parts: []*pb.Sketch_Part{{Name: "weights", Tolerance: 1e-3, Values: []float32{value}}}}
}

// save gives the holder a whole snapshot of one value.
func save(h *Holder, step uint64, sketch *pb.Sketch) *Snapshot {
	fingerprint, chunks := vector.NewFingerprint(h.layout(vector.ValueBytes)), vector.Set{}
	fingerprint.Add(0, make([]byte, vector.ValueBytes))
	chunks.Add(0)
	digest := fingerprint.Digest()
	s := h.Hold(&pb.Snapshot{Step: step, SizeBytes: vector.ValueBytes, Digest: digest[:], Sketch: sketch}, nil, fingerprint, chunks)
	h.Add(s)
	return s
}

func TestAStagesOnlyPeerCannotVouchForWhatALoneReplicaContradicts(t *testing.T) {
	for lone, offered := range map[float32]bool{1: true, 2: false} {
		now := time.Unix(1e9, 0)
		h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
		save(h, 2, sketchOf(1))
		save(h, 3, sketchOf(5))
		last := &pb.Receipt{Step: 3, LoneSketch: sketchOf(lone)}
		h.Learn(last)
		census := checkpoint.Take([]checkpoint.Peer{{ID: 1, Standing: h.Standing(now)}}, []*pb.Receipt{last})
		if sources := census.Advise(&pb.Standing{Stuck: true}, &pb.Position{Step: 3}, 1).Sources; (len(sources) > 0) != offered {
			t.Errorf("after a step on the weight %v, a stuck peer is offered %v", lone, sources)
		}
	}
}

func TestASourceIsDoubtedOnlyWhileThereIsAnotherWay(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	h.Loaded(save(h, 2, nil))
	h.replica.doubtSource()
	for _, h.stuck = range []bool{false, true} {
		if shown := h.Standing(now).Saved[0]; checkpoint.IsVouched(shown) != h.stuck {
			t.Errorf("stuck is %v, and it shows %v", h.stuck, shown)
		}
	}
}

func TestATrainerThatHandsNothingInLearnsOfItsDriftFromItsSnapshot(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	h.NoteTrainer(&pb.Position{Step: 17})
	save(h, 16, sketchOf(1.0005))
	h.Learn(&pb.Receipt{Step: 17, Sketch: sketchOf(1)})
	if standing := h.Standing(now); !standing.Drifted || standing.Trainer == nil {
		t.Errorf("its standing is %v", standing)
	}
}
