package coordinator

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/dialback"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

const (
	dialBackTimeout = 2500 * time.Millisecond
	// Once one way has answered, the others have this much longer.
	othersHave = 500 * time.Millisecond
)

// DialBack tries the ways by which the caller may be reached, and seals those at which its key answers.
func (c *Coordinator) DialBack(ctx context.Context, request *pb.DialBackRequest) (*pb.DialBackReply, error) {
	who, err := c.caller(ctx, identity.Peer)
	if err != nil {
		return nil, err
	}
	caller, from := control.CallerOf(ctx)
	ownHost, _, _ := net.SplitHostPort(c.ledger.Address())
	trial, err := dialback.NewTrial(request, ipOf(from), ownHost)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if !caller.MayHaveDialled(trial.Chosen) {
		return nil, status.Error(codes.ResourceExhausted, "this key has had too many addresses tried: wait a minute")
	}
	return c.dialBack(ctx, who.ID, trial, new(net.Dialer).DialContext), nil
}

type dialer func(ctx context.Context, network, address string) (net.Conn, error)

func (c *Coordinator) dialBack(ctx context.Context, id identity.ID, trial dialback.Trial, dial dialer) *pb.DialBackReply {
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	answeredAt := make([]netip.Addr, len(trial.Ways))
	var dials sync.WaitGroup
	for i, way := range trial.Ways {
		dials.Go(func() {
			conn, err := dial(ctx, "tcp", way)
			if err != nil {
				return
			}
			defer conn.Close()
			if tls.Client(backlog.Ration(conn), c.credentials.DialPeer(id)).HandshakeContext(ctx) == nil {
				answeredAt[i] = ipOf(conn.RemoteAddr())
				time.AfterFunc(othersHave, cancel)
			}
		})
	}
	dials.Wait()
	reply := &pb.DialBackReply{Address: trial.Address(answeredAt), ByIpv4: slices.ContainsFunc(answeredAt, netip.Addr.Is4)}
	if reply.Address != "" {
		reply.Seal = c.authority.SealAddress(id, reply.Address)
	}
	return reply
}

func ipOf(address net.Addr) netip.Addr { return address.(*net.TCPAddr).AddrPort().Addr().Unmap() }
