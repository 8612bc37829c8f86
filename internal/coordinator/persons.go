package coordinator

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// personIn is whose voice an enrolled key shares, or 0.
func personIn(enrolled *pb.Volunteer) identity.ID {
	if enrolled.GetPerson() == "" {
		return 0
	}
	return enrolled.Ticket
}

// personBehind is likewise a caller's. The roster forgets, so it is asked only as an older release's certificate does not say.
func (c *Coordinator) personBehind(ctx context.Context, who identity.Party) identity.ID {
	if who.Person != 0 || who.Ticket == 0 {
		return who.Person
	}
	ctx, cancel := context.WithTimeout(ctx, rosterPatience)
	defer cancel()
	enrolled, _ := c.ledger.EnrolmentAtHand(ctx, who.ID) // without it, the key has a voice of its own for this session
	return personIn(enrolled)
}

// revokePerson returns nil if the request is for a machine.
func (c *Coordinator) revokePerson(ctx context.Context, request *pb.RevokeRequest) (*pb.Volunteer, error) {
	roster, err := c.ledger.Roster(ctx)
	if err != nil {
		return nil, err
	}
	person := identity.PersonID(request.Peer)
	var machines []identity.ID
	for _, v := range append(roster, c.connected()...) {
		if v.Ticket == person && !slices.Contains(machines, v.Id) {
			machines = append(machines, v.Id)
		}
	}
	switch {
	case request.Person:
	case len(machines) == 0:
		return nil, nil
	default: // a machine may have chosen a name that looks like this one, to have the person banned
		return nil, status.Errorf(codes.NotFound, "%q is a person: give --person to ban them for good, or one machine's ID from `swarmweave peers`", request.Peer)
	}
	err = c.ledger.RevokePerson(ctx, person, machines)
	if err == nil && request.AndItsCredit {
		err = c.ledger.Strike(ctx, append(machines, person)...)
	}
	return &pb.Volunteer{Person: identity.TidyName(request.Peer), Ticket: person, Machines: uint32(len(machines))}, err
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
