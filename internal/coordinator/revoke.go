package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/control"
	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
)

var errRevoked = status.Error(codes.PermissionDenied, "it was revoked; ask the run's organiser why")

// Revoke asks the coordinators that a token names, one after the other, to put a peer out of the run.
func Revoke(ctx context.Context, token identity.Token, request *pb.RevokeRequest) (*pb.Volunteer, error) {
	credentials, err := token.Authority.NewCoordinator()
	if err != nil {
		return nil, err
	}
	var errs []error
	for _, address := range token.Coordinators {
		revoked, err := revokeAt(ctx, address, credentials, request)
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

func revokeAt(ctx context.Context, address string, as *identity.Credentials, request *pb.RevokeRequest) (*pb.Volunteer, error) {
	conn, err := control.Dial(address, as.DialCoordinator(), func(net.Conn, time.Duration) {})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	return pb.NewCoordinatorClient(conn).Revoke(ctx, request)
}

// Revoke is for those who hold the run's key, and can therefore make a coordinator's certificate.
func (c *Coordinator) Revoke(ctx context.Context, request *pb.RevokeRequest) (*pb.Volunteer, error) {
	if _, _, err := c.caller(ctx, identity.Coordinator); err != nil {
		return nil, err
	}
	volunteer, err := c.ledger.Volunteer(ctx, request.Peer)
	if errors.Is(err, ledger.ErrNoSuchPeer) {
		return nil, status.Error(codes.NotFound, err.Error())
	}
	if err == nil && request.AndItsInvite && volunteer.Name != "" {
		err = c.ledger.Withdraw(ctx, volunteer.Ticket)
	}
	if err == nil {
		err = c.ledger.Revoke(ctx, volunteer.Id)
	}
	return volunteer, err
}

// bar puts a revoked peer out of this coordinator and its rounds. The next beat tells the other peers.
func (c *Coordinator) bar(id identity.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Contains(c.revoked, id) {
		return
	}
	c.revoked = append(c.revoked, id)
	for a := range c.attendees {
		if a.id == id {
			a.end(errRevoked)
		}
	}
	if c.term != nil {
		c.term.conductor.Revoke(id)
	}
}

func (c *Coordinator) isRevoked(id identity.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(c.revoked, id)
}
