package holder

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// No trainer can replay from its own first weights, so only being stuck gets it a snapshot that nothing vouches for.
func TestAPeerThatFindsNoStateSaysThatItIsStuck(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
	h.Use()
	h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 3}}})
	reply := &pb.FirstWeightsReply{First: &pb.FirstWeights{Snapshot: &pb.Snapshot{Digest: []byte("ada's")}, Author: "ada", Fixed: true}}
	h.LearnFirst(&pb.FirstWeightsRequest{}, reply)
	if leg, _ := h.Next(now, nil); leg.Move != Ask || h.Standing(now).Stuck {
		t.Fatalf("it gives up at once, with the move %d", leg.Move)
	}
	now = now.Add(lostAfter)
	if leg, _ := h.Next(now, nil); leg.Move != Initialise || !h.Standing(now).Stuck {
		t.Fatalf("it goes on waiting, with the move %d", leg.Move)
	}
	h.LearnFirst(h.Offer(&pb.Snapshot{Digest: []byte("its own")}), reply)
	if _, err := h.Next(now, nil); !strings.Contains(fmt.Sprint(err), "first weights of stage 0, which ada made") {
		t.Errorf("its trainer is told %v", err)
	}
	if _, err := h.Next(now, &pb.Position{Step: 2}); err != nil || h.Standing(now).Stuck {
		t.Errorf("it is still stuck with a state (%v)", err)
	}
}

// A peer began to fetch first weights whose maker then fell silent, and its own took their place. Then the old fetch ends.
func TestALateFetchDoesNotReplaceTheFirstWeights(t *testing.T) {
	for _, heard := range []string{"that its own are fixed", "that its own are taken", "nothing"} {
		now := time.Unix(1e9, 0)
		h := New(now, member.New(1, 1, unanswered{}), 1, unanswered{})
		whole := func(value byte) *Snapshot {
			fingerprint, chunks := vector.NewFingerprint(h.layout(vector.ValueBytes)), vector.Set{}
			fingerprint.Add(0, []byte{value, 0, 0, 0})
			chunks.Add(0)
			digest := fingerprint.Digest()
			return h.Hold(&pb.Snapshot{SizeBytes: vector.ValueBytes, Digest: digest[:]}, noFile{}, fingerprint, chunks)
		}
		own := whole(1)
		h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 1}, ResultBytes: vector.ValueBytes}}) // step 1 has aborted
		if heard != "nothing" {
			h.LearnFirst(h.Offer(own.Snapshot), &pb.FirstWeightsReply{First: &pb.FirstWeights{Snapshot: own.Snapshot, Fixed: strings.HasSuffix(heard, "fixed")}})
		}
		h.Add(own)
		h.fetching = whole(2)
		if leg, _ := h.Next(now, &pb.Position{}); leg.Move == Seal {
			h.Add(leg.Snapshot)
		}
		if !slices.ContainsFunc(h.Standing(now).Saved, func(s *pb.Snapshot) bool { return checkpoint.Same(s, own.Snapshot) }) {
			t.Errorf("a peer that has heard %s deletes the only copy of the first weights", heard)
		}
	}
}

// Those that it knows of may have given way while it was away, and then no way from the first weights is open to it.
func TestAReturnerAsksForTheFirstWeightsAgainBeforeItTakesOneReplicasWord(t *testing.T) {
	now := time.Unix(1e9, 0)
	h := New(now, member.New(1, 1, unanswered{}), 1, &register{})
	reply := &pb.FirstWeightsReply{First: &pb.FirstWeights{Snapshot: &pb.Snapshot{Digest: []byte("gave way")}}}
	h.Use()
	h.LearnFirst(&pb.FirstWeightsRequest{}, reply)
	word := &pb.Snapshot{Step: 3, SizeBytes: vector.ValueBytes, Digest: make([]byte, len(vector.Digest{}))}
	h.Heed(&pb.Order{Advice: &pb.Advice{Goal: &pb.Position{Step: 3}, Sketched: true, Sources: []*pb.Source{{Snapshot: word}}}})
	for _, want := range []Move{Ask, Fetch} {
		leg, _ := h.Next(now, nil)
		if leg.Move != want {
			t.Fatalf("its move is %d, want %d", leg.Move, want)
		}
		h.LearnFirst(&pb.FirstWeightsRequest{}, reply)
	}
}
