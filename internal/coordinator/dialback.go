package coordinator

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

const dialBackTimeout = 2500 * time.Millisecond

// DialBack tries the caller's port at the address that it calls from, and nowhere else.
func (c *Coordinator) DialBack(ctx context.Context, request *pb.DialBackRequest) (*pb.DialBackReply, error) {
	who, err := c.caller(ctx, identity.Peer)
	if err != nil {
		return nil, err
	}
	_, from := control.CallerOf(ctx)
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
		if tls.Client(backlog.Ration(conn), c.credentials.DialPeer(id)).HandshakeContext(ctx) == nil {
			reply.Address = address
		}
	}
	return reply, nil
}
