package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	// The headers with which a coordinator says for whom it attends.
	peerIDHeader     = "swarmweave-peer"
	peerNameHeader   = "swarmweave-name-bin"
	peerLevelHeader  = "swarmweave-peer-level"
	peerPersonHeader = "swarmweave-peer-person"
	// A forwarding ends when the peer has stopped using it.
	forwardingIdle = 3 * time.Second
	// When a leader is new or slow, every peer reports to every coordinator. To relay them all would multiply
	// its load just then, and keep it slow for good.
	mostForwardings = 1024
)

// A relay is this coordinator's connection to the leader.
type relay struct {
	forwardings atomic.Int32
	heardAt     atomic.Pointer[time.Time]

	mu     sync.Mutex
	leader string
	conn   *grpc.ClientConn
}

func (r *relay) to(leader string, credentials *identity.Credentials) (*grpc.ClientConn, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.leader != leader {
		conn, err := control.Dial(leader, credentials.DialCoordinator())
		if err != nil {
			return nil, err
		}
		if r.conn != nil {
			r.conn.Close()
		}
		r.leader, r.conn = leader, conn
		r.hear()
	}
	return r.conn, nil
}

func (r *relay) hear() { r.heardAt.Store(new(time.Now())) }

// dropIfQuiet has the next call dial afresh. After a long cut, TCP would take minutes to try again.
func (r *relay) dropIfQuiet(patience time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.conn != nil && time.Since(*r.heardAt.Load()) > patience {
		r.conn.Close()
		r.leader, r.conn = "", nil
	}
}

func (r *relay) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.conn != nil {
		r.conn.Close()
	}
}

// A forwarding is one peer's line, carried on to the leader.
type forwarding struct {
	ctx     context.Context
	leader  string
	reports *control.Mailbox[pb.Report]
	idle    *time.Timer
}

// forward passes a report on to the leader, and returns the forwarding to use for the next.
func (c *Coordinator) forward(ctx context.Context, s *session, f *forwarding, report *pb.Report) *forwarding {
	leader, self := c.ledger.Leader()
	if leader == "" || self {
		return nil
	}
	if f != nil && f.leader != leader {
		f.idle.Reset(0)
	}
	if f == nil || f.leader != leader || f.ctx.Err() != nil {
		if c.relay.forwardings.Add(1) > mostForwardings {
			c.relay.forwardings.Add(-1)
			return nil
		}
		ctx, cancel := context.WithCancel(ctx)
		f = &forwarding{ctx, leader, control.NewMailbox(control.MergeReports), time.AfterFunc(forwardingIdle, cancel)}
		go func() {
			defer c.relay.forwardings.Add(-1)
			defer cancel()
			c.carry(s, f)
		}()
	}
	f.idle.Reset(forwardingIdle)
	f.reports.Put(report)
	return f
}

// onBehalf names the session's peer in a call to the leader.
func (s *session) onBehalf(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, peerIDHeader, identity.FormatID(s.id), peerNameHeader, s.name,
		peerPersonHeader, identity.FormatID(s.person), peerLevelHeader, wire.Versions{Oldest: s.level, Newest: s.level}.String())
}

// carry moves reports one way and orders the other until something fails. The next report tries again.
func (c *Coordinator) carry(s *session, f *forwarding) {
	conn, err := c.relay.to(f.leader, c.credentials)
	if err != nil {
		return
	}
	stream, err := pb.NewCoordinatorClient(conn).Attend(s.onBehalf(f.ctx))
	if err != nil {
		return
	}
	go func() { _ = f.reports.Drain(f.ctx, stream.Send) }() // Recv reports the same failure
	for {
		order, err := stream.Recv()
		if err != nil {
			return
		}
		c.relay.hear()
		if order.Epoch != 0 || order.LastSteps != nil {
			c.mu.Lock()
			s.send(order)
			c.mu.Unlock()
		}
	}
}
