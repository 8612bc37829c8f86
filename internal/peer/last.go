package peer

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// LastReceipts asks the ledger for each stage's last receipt, with the key in a peer's folder. The peer need not run.
func LastReceipts(ctx context.Context, dir string, stages int) ([]*pb.Receipt, error) {
	credentials, err := identity.Load(dir)
	if err != nil {
		return nil, err
	}
	err = errors.New("the folder names no coordinator")
	for _, address := range savedCoordinators(dir) {
		var last []*pb.Receipt
		if last, err = askLast(ctx, address, credentials, stages); err == nil {
			return last, nil
		}
	}
	return nil, err
}

func askLast(ctx context.Context, address string, credentials *identity.Credentials, stages int) ([]*pb.Receipt, error) {
	conn, err := control.Dial(address, credentials.DialCoordinator())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	last := make([]*pb.Receipt, stages)
	for stage := range last {
		last[stage], err = pb.NewCoordinatorClient(conn).Outcome(ctx, &pb.OutcomeRequest{Stage: uint32(stage), Exact: true, Last: true})
		if err != nil && status.Code(err) != codes.NotFound { // or else the stage has decided no step
			return nil, err
		}
	}
	return last, nil
}
