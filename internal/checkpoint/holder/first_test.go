package holder

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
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
