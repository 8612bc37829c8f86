package peer

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/commonweal/swarmweave/internal/pb"
)

type farCoordinator struct {
	pb.CoordinatorClient
	roundTrip time.Duration
}

func (c farCoordinator) Outcome(ctx context.Context, _ *pb.OutcomeRequest, _ ...grpc.CallOption) (*pb.Receipt, error) {
	sleep(ctx, c.roundTrip)
	return &pb.Receipt{}, ctx.Err()
}

func (c farCoordinator) ReadCheckpoints(ctx context.Context, _ *pb.CheckpointsRequest, _ ...grpc.CallOption) (*pb.Checkpoints, error) {
	sleep(ctx, c.roundTrip)
	return &pb.Checkpoints{}, ctx.Err()
}

func TestAModelOfManyStagesIsJudgedUnlessTheCoordinatorIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, roundTrip := range []time.Duration{time.Second, time.Minute} {
			_, err := judgeWith(t.Context(), farCoordinator{roundTrip: roundTrip}, nil, slices.Repeat([]*pb.Snapshot{{}}, 32))
			if (err == nil) != (roundTrip == time.Second) {
				t.Errorf("with answers after %v: %v", roundTrip, err)
			}
		}
	})
}
