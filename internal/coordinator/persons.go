package coordinator

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// revokePerson returns nil if the request is for a machine.
func (c *Coordinator) revokePerson(ctx context.Context, request *pb.RevokeRequest) (*pb.Volunteer, error) {
	roster, err := c.ledger.Roster(ctx)
	if err != nil {
		return nil, err
	}
	person, hasNamesake := identity.PersonID(request.Peer), false
	var machines []identity.ID
	for _, v := range append(roster, c.connected()...) {
		switch {
		case slices.Contains(machines, v.Id):
		case v.Ticket == person:
			machines = append(machines, v.Id)
		case v.Name == request.Peer:
			hasNamesake = true
		}
	}
	switch {
	case request.Person:
	case len(machines) == 0:
		return nil, nil
	case hasNamesake: // which may have chosen its name to have that person banned
		return nil, status.Errorf(codes.NotFound, "%q is a person, and also somebody else's machine: give --person, or the machine's ID from `swarmweave peers`", request.Peer)
	}
	return &pb.Volunteer{Person: identity.TidyName(request.Peer), Ticket: person, Machines: uint32(len(machines))}, c.ledger.RevokePerson(ctx, person, machines)
}

// isOfRevokedPerson also revokes the key of such a caller, so that the peers shut it out too.
func (c *Coordinator) isOfRevokedPerson(ctx context.Context, who identity.Party) bool {
	if who.Ticket == 0 || !c.isRevoked(who.Ticket) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	_ = c.ledger.Revoke(ctx, who.ID) // no coordinator serves it either way
	return true
}
