package coordinator

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Outcome reads a step's receipt for the stage in which the step's plan put the caller.
func (c *Coordinator) Outcome(ctx context.Context, request *pb.OutcomeRequest) (*pb.Receipt, error) {
	who, err := c.clientOrExport(ctx, identity.Peer)
	if err != nil {
		return nil, err
	}
	var stage uint32
	var receipt *pb.Receipt
	if err = c.trace(ctx, request.Seen, c.believe(request.Testimonies)); err == nil {
		stage, err = c.stageOf(ctx, who.ID, request)
	}
	if err == nil && request.Last {
		receipt, err = c.ledger.LastReceipt(ctx, stage)
	} else if err == nil {
		receipt, err = c.ledger.Receipt(ctx, stage, request.Step)
	}
	switch {
	case errors.Is(err, history.ErrLost):
		return nil, status.Error(codes.DataLoss, "the ledger has lost a step that this peer has seen: restart the peer")
	case errors.Is(err, records.ErrPruned):
		return nil, status.Errorf(codes.OutOfRange, "step %d is too long ago for its receipt to be kept: carry on from a newer step", request.Step)
	case errors.Is(err, records.ErrUndecided):
		return nil, status.Error(codes.NotFound, err.Error())
	case err != nil:
		return nil, status.Error(codes.Unavailable, status.Convert(err).Message())
	}
	c.sealReceipt(receipt)
	return receipt, nil
}

func (c *Coordinator) stageOf(ctx context.Context, id uint64, request *pb.OutcomeRequest) (uint32, error) {
	if request.Exact {
		return request.Stage, nil
	}
	stage, isSeated, err := c.ledger.StageOf(ctx, id, request.Step)
	if isSeated {
		return stage, nil
	}
	return request.Stage, err
}
