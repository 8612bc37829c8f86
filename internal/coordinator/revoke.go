package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Revoke asks the coordinators that a token names, one after the other, to put a peer out of the run.
func Revoke(ctx context.Context, token identity.Token, request *pb.RevokeRequest) (*pb.Volunteer, error) {
	credentials, err := token.Authority.NewCoordinator()
	if err != nil {
		return nil, err
	}
	return firstToConfirm(token.Coordinators, request, func(address string, patience time.Duration) (*pb.Volunteer, error) {
		return revokeAt(ctx, address, patience, credentials, request)
	})
}

var errNotStruck = errors.New("it has revoked that, but its release strikes no credit: upgrade it, and repeat this")

func firstToConfirm(addresses []string, request *pb.RevokeRequest, ask func(string, time.Duration) (*pb.Volunteer, error)) (*pb.Volunteer, error) {
	var errs []error
	for i, address := range addresses {
		patience := ledgerTimeout
		if i == len(addresses)-1 {
			patience += longestRollCall + witnessPatience
		}
		revoked, err := ask(address, patience)
		if err == nil && request.AndItsCredit && !revoked.IsStruck {
			err = errNotStruck
		}
		if err == nil {
			return revoked, nil
		}
		if s := status.Convert(err); s.Code() == codes.NotFound {
			return nil, errors.New(s.Message())
		}
		errs = append(errs, fmt.Errorf("%s: %w", address, err))
	}
	return nil, fmt.Errorf("no coordinator confirmed it: check that most of them are up, and try again\n%w", errors.Join(errs...))
}

func revokeAt(ctx context.Context, address string, patience time.Duration, as *identity.Credentials, request *pb.RevokeRequest) (*pb.Volunteer, error) {
	conn, err := control.Dial(address, as.DialCoordinator())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return pb.NewCoordinatorClient(conn).Revoke(ctx, request)
}
