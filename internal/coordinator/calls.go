package coordinator

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/control"
	"github.com/commonweal/swarmweave/internal/history"
	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
)

const dialBackTimeout = 2500 * time.Millisecond

// caller says who makes a call, and from where. It refuses anyone in another role.
func (c *Coordinator) caller(ctx context.Context, roles ...identity.Role) (identity.Party, net.Addr, error) {
	who, from := control.CallerOf(ctx)
	switch {
	case !slices.Contains(roles, who.Role):
		return who.Party, from, status.Errorf(codes.PermissionDenied, "a %s may not make this call: it needs the key of a %s of the run", who.Role, roles[0])
	case c.isRevoked(who.ID):
		return who.Party, from, errRevoked
	}
	return who.Party, from, nil
}

func (c *Coordinator) attendeeOf(ctx context.Context) (*attendee, error) {
	who, _, err := c.caller(ctx, identity.Peer, identity.Coordinator)
	if err != nil {
		return nil, err
	}
	a := &attendee{id: who.ID, name: who.Name, relayed: who.Role == identity.Coordinator, orders: control.NewMailbox(mergeOrders)}
	if a.relayed {
		ids, names := metadata.ValueFromIncomingContext(ctx, peerIDHeader), metadata.ValueFromIncomingContext(ctx, peerNameHeader)
		if len(ids) != 1 || len(names) != 1 {
			return nil, status.Error(codes.InvalidArgument, "a relay must name its peer")
		}
		a.name = names[0]
		a.id, err = strconv.ParseUint(ids[0], 16, 64)
	}
	return a, err
}

// Enrol trades an invite's ticket for a certificate.
func (c *Coordinator) Enrol(ctx context.Context, request *pb.EnrolRequest) (*pb.EnrolReply, error) {
	who, _, err := c.caller(ctx, identity.Stranger)
	if err != nil {
		return nil, err
	}
	if err := identity.CheckName(request.Name); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	err = c.ledger.Enrol(ctx, request.Ticket, &pb.Volunteer{Id: identity.IDOf(who.PublicKey), Name: request.Name, PublicKey: who.PublicKey})
	if errors.Is(err, ledger.ErrRefused) {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	} else if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	certificate, err := c.authority.SignPeer(who.PublicKey, request.Name)
	return &pb.EnrolReply{Certificate: certificate}, err
}

// DialBack tries the caller's port at the address that it calls from, and nowhere else.
func (c *Coordinator) DialBack(ctx context.Context, request *pb.DialBackRequest) (*pb.DialBackReply, error) {
	who, from, err := c.caller(ctx, identity.Peer)
	if err != nil {
		return nil, err
	}
	return c.dialBack(ctx, who.ID, from, request, new(net.Dialer).DialContext)
}

type dialer func(ctx context.Context, network, address string) (net.Conn, error)

func (c *Coordinator) dialBack(ctx context.Context, id identity.ID, from net.Addr, request *pb.DialBackRequest, dial dialer) (*pb.DialBackReply, error) {
	if request.Port == 0 || request.Port > math.MaxUint16 {
		return nil, status.Errorf(codes.InvalidArgument, "%d is not a port", request.Port)
	}
	host, _, _ := net.SplitHostPort(from.String())
	address := net.JoinHostPort(host, strconv.Itoa(int(request.Port)))
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	reply := &pb.DialBackReply{}
	if conn, err := dial(ctx, "tcp", address); err == nil {
		defer conn.Close()
		if tls.Client(conn, c.credentials.DialPeer(id)).HandshakeContext(ctx) == nil {
			reply.Address = address
		}
	}
	return reply, nil
}

// Outcome reads a step's receipt for the stage in which the step's plan put the caller.
func (c *Coordinator) Outcome(ctx context.Context, request *pb.OutcomeRequest) (*pb.Receipt, error) {
	who, _, err := c.caller(ctx, identity.Peer)
	if err != nil {
		return nil, err
	}
	var stage uint32
	var receipt *pb.Receipt
	if err = c.trace(ctx, request.Seen); err == nil {
		stage, err = c.stageOf(ctx, who.ID, request)
	}
	if err == nil {
		receipt, err = c.ledger.Receipt(ctx, stage, request.Step)
	}
	switch {
	case errors.Is(err, history.ErrLost):
		return nil, status.Error(codes.DataLoss, "the ledger has lost a step that this peer has seen: restart the peer")
	case errors.Is(err, ledger.ErrPruned):
		return nil, status.Errorf(codes.OutOfRange, "step %d is too long ago for its receipt to be kept: carry on from a newer step", request.Step)
	case errors.Is(err, ledger.ErrUndecided):
		return nil, status.Error(codes.NotFound, err.Error())
	case err != nil:
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return receipt, nil
}

func (c *Coordinator) stageOf(ctx context.Context, id uint64, request *pb.OutcomeRequest) (uint32, error) {
	if request.Exact {
		return request.Stage, nil
	}
	plan, err := c.ledger.PlanFor(ctx, request.Step)
	for index, stage := range plan.GetStages() {
		if slices.ContainsFunc(stage.Groups, func(group *pb.Plan_Group) bool { return slices.Contains(group.Peers, id) }) {
			return uint32(index), nil
		}
	}
	return request.Stage, err
}
