package coordinator

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/door"
)

const (
	// A byte that is unpacked may be half a tensor, which is a whole struct once it is decoded.
	costOfUnpacking = 8
	costOfTensor    = 16
)

// payToWalk charges a request whose answer goes through all the tensors of the run's recipe, however short it is itself.
func payToWalk(ctx context.Context, kept *pb.Recipe) error {
	cost := 0
	for _, stage := range kept.GetStages() {
		cost += costOfTensor * len(stage.Tensors)
	}
	caller, _ := control.CallerOf(ctx)
	return caller.Pay(ctx, kept, min(cost, door.MostCostBytes))
}

// unpack has a caller pay for the tensors that are not the run's, and unpacks its recipe.
// Large ones take turns, as each holds tens of megabytes until done is called.
func (c *Coordinator) unpack(ctx context.Context, packed *pb.Recipe) (_ *pb.Recipe, done func(), _ error) {
	known, done := c.ledger.LastRecipe(), func() {}
	size, err := recipe.BytesToUnpack(packed, known)
	if err != nil {
		return nil, done, status.Error(codes.FailedPrecondition, err.Error())
	}
	caller, _ := control.CallerOf(ctx)
	cost := min(costOfUnpacking*size, door.MostCostBytes)
	if err := cmp.Or(payToWalk(ctx, known), caller.Pay(ctx, packed, cost)); err != nil {
		return nil, done, err
	}
	if cost == door.MostCostBytes {
		select {
		case c.unpacking <- struct{}{}:
			done = func() { <-c.unpacking }
		case <-ctx.Done():
			return nil, done, status.FromContextError(ctx.Err()).Err()
		}
	}
	unpacked, err := recipe.Unpack(packed, known, door.Shared())
	if err != nil {
		return nil, done, status.Error(codes.FailedPrecondition, err.Error())
	}
	return unpacked, done, nil
}
