package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// No step waits longer for the roster.
const rosterPatience = 250 * time.Millisecond

// caller says who makes a call. It refuses the revoked, and anyone in another role.
func (c *Coordinator) caller(ctx context.Context, roles ...identity.Role) (identity.Party, error) {
	who, _ := control.CallerOf(ctx)
	switch {
	case !slices.Contains(roles, who.Role):
		return who.Party, status.Errorf(codes.PermissionDenied, "a %s may not make this call: it needs the key of a %s of the run", who.Role, roles[0])
	case c.isRevoked(who.ID), c.isOfRevokedPerson(ctx, who.Party):
		return who.Party, control.ErrRevoked
	}
	return who.Party, nil
}

// Enrol trades an invite's ticket for a certificate.
func (c *Coordinator) Enrol(ctx context.Context, request *pb.EnrolRequest) (*pb.EnrolReply, error) {
	who, err := c.client(ctx, identity.Stranger)
	if err != nil {
		return nil, err
	}
	if err := c.awaitTrust(ctx); err != nil {
		return nil, status.Error(codes.Unavailable, "the run enrols nobody while its coordinators cannot tell that their ledger is up to date")
	}
	if c.rollCall.awaitsBans(time.Now()) {
		return nil, status.Error(codes.Unavailable, "the run has just been restored, and enrols nobody for a few seconds, while its peers tell it of any bans")
	}
	ticket, _ := c.authority.Pin().ReadTicket(request.Ticket) // the ledger refuses a false one
	if err := identity.CheckNameFor(ticket.ID, request.Name); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	err = c.ledger.Enrol(ctx, request.Ticket, &pb.Volunteer{Id: identity.IDOf(who.PublicKey), Name: request.Name, Person: request.Person, PublicKey: who.PublicKey})
	if errors.Is(err, records.ErrRefused) {
		c.refusals.Do(func() { c.log.Warn("a newcomer is turned away: see `swarmweave status`", "why", err) })
		return nil, status.Error(codes.PermissionDenied, err.Error())
	} else if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	first, err := c.ledger.Enrolment(ctx, who.ID) // not the request's: a key that asks again keeps its name
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	certificate, err := c.authority.SignPeer(who.PublicKey, first.Name, first.Ticket, first.Serial, personIn(first))
	return &pb.EnrolReply{Certificate: certificate}, err
}

// named gives the seats that the conductor has never heard, or has forgotten, their names from the roster.
// No receipt waits long for that. It changes copies, as the conductor still reads its verdicts.
func (c *Coordinator) named(ctx context.Context, receipts []*pb.Receipt) []*pb.Receipt {
	ctx, cancel := context.WithTimeout(ctx, rosterPatience)
	defer cancel()
	receipts = slices.Clone(receipts)
	for i, receipt := range receipts {
		if slices.ContainsFunc(receipt.Dropped, func(drop *pb.Drop) bool { return drop.Name == "" }) {
			receipts[i] = proto.CloneOf(receipt)
		}
		for _, drop := range receipts[i].Dropped {
			if drop.Name == "" && ctx.Err() == nil {
				enrolled, _ := c.ledger.Enrolment(ctx, drop.Id) // the next receipt tries again
				drop.Name = enrolled.GetName()
			}
		}
	}
	return receipts
}

// Revoke is for those who hold the run's key, and can therefore make a coordinator's certificate. A ledger in doubt takes it too.
func (c *Coordinator) Revoke(ctx context.Context, request *pb.RevokeRequest) (*pb.Volunteer, error) {
	if _, err := c.caller(ctx, identity.Coordinator); err != nil {
		return nil, err
	}
	select {
	case <-c.rollCall.overdue:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if why := c.rollCall.whyRefusing(); why != "" && !c.rollCall.awaitsArchive(request.Peer) { // the original may go on elsewhere
		return nil, status.Error(codes.Unavailable, why)
	}
	revoked, err := c.revoke(ctx, request)
	if err == nil {
		revoked = pb.ShallowCopy(revoked)
		revoked.IsStruck = request.AndItsCredit
	}
	if err == nil && !c.isInDoubt() { // or else no copies are made, and every way back keeps it
		err = c.awaitWitness(ctx)
	}
	return revoked, err
}

func (c *Coordinator) revoke(ctx context.Context, request *pb.RevokeRequest) (*pb.Volunteer, error) {
	if person, err := c.revokePerson(ctx, request); person != nil || err != nil {
		return person, err
	}
	volunteer, err := c.ledger.Volunteer(ctx, request.Peer, c.connected()...)
	if errors.Is(err, records.ErrNoSuchPeer) {
		return nil, status.Error(codes.NotFound, err.Error())
	}
	if err == nil && request.AndItsInvite && volunteer.Ticket != 0 {
		err = c.ledger.WithdrawInviteOf(ctx, volunteer)
	}
	if err == nil {
		err = c.ledger.Revoke(ctx, volunteer.Id)
	}
	if err == nil && request.AndItsCredit {
		err = c.ledger.Strike(ctx, volunteer.Id)
	}
	if err == nil && volunteer.Name != "" && volunteer.PublicKey == nil { // only its session knew of it, and that now ends
		err = c.ledger.Remember(ctx, volunteer)
	}
	return volunteer, err
}

// connected lists those who enrolled as their certificates show them. Those behind a relay come last, as it passes no ticket on.
func (c *Coordinator) connected() []*pb.Volunteer {
	c.mu.Lock()
	defer c.mu.Unlock()
	var all []*pb.Volunteer
	for s := range c.sessions {
		if s.name != identity.ArchiveName || s.ticket != 0 {
			all = append(all, &pb.Volunteer{Id: s.id, Name: s.name, Ticket: s.ticket, Serial: s.serial})
		}
	}
	slices.SortFunc(all, func(a, b *pb.Volunteer) int { return cmp.Compare(b.Ticket, a.Ticket) })
	return all
}

// applyRevocation puts a revoked peer out of this coordinator and its rounds. The next heartbeat tells the other peers.
func (c *Coordinator) applyRevocation(id identity.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Contains(c.revoked, id) {
		return
	}
	c.revoked = append(c.revoked, id)
	c.server.Bar(id)
	for s := range c.sessions {
		if s.id == id || s.ticket == id && id != 0 {
			s.end(control.ErrRevoked)
		}
	}
	if t := c.term.Load(); t != nil {
		t.conductor.Revoke(id)
	}
}

func (c *Coordinator) isRevoked(id identity.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(c.revoked, id)
}
