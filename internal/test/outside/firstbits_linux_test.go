package outside_test

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
)

// No disk makes a file for bits that no code has, and each peer that tried would take its own for full.
func TestFirstWeightsThatAreCutLikeAResultAreRefused(t *testing.T) {
	s := newQuietSiege(t)
	mallory, offer := s.play(s.enrol("mallory"), func(*pb.Report, *pb.Schedule) {}), &pb.Snapshot{Digest: make([]byte, 32), SizeBytes: 1, ResultBits: 99}
	if _, err := mallory.AgreeOnFirstWeights(s.ctx, &pb.FirstWeightsRequest{Offer: offer}); status.Code(err) != codes.InvalidArgument {
		t.Errorf("the answer is %v", err)
	}
}
