package coordinator

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/checkpoint/model"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// CheckModel refuses a model that is not its stage's. The first that fits the run becomes the stage's.
func (c *Coordinator) CheckModel(ctx context.Context, theirs *pb.Model) (*pb.ModelReply, error) {
	who, err := c.caller(ctx, identity.Peer)
	if err != nil {
		return nil, err
	}
	theirs.Author = who.Name
	proposal, refusal := theirs, model.Fit(theirs, c.ledger.Settings())
	if refusal != nil {
		proposal = nil
	}
	stages, err := c.ledger.Model(ctx, theirs.Stage, proposal)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if stages != nil {
		refusal = model.Compare(theirs, stages) // it can name the tensor
	}
	if refusal != nil {
		c.log.Warn("refused a model", "why", refusal)
		return nil, status.Error(codes.FailedPrecondition, refusal.Error())
	}
	return &pb.ModelReply{}, nil
}
