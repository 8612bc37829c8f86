package coordinator

import (
	"cmp"
	"context"
	"net"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// An attendee is one peer's stream to this coordinator.
type attendee struct {
	id      uint64
	name    string
	relayed bool // the stream is another coordinator's, on the peer's behalf
	orders  *control.Mailbox[pb.Order]
	end     context.CancelCauseFunc
	// The term in which the peer's history was last checked, and the outcome. Only the stream's reader uses them.
	tracedIn    uint64
	historyLost bool

	// Guarded by the coordinator's lock.
	sentAt       time.Time
	coordinators []string // as last told
	revoked      int      // how many it has been told of
}

// attendeeOf names the peer on a new stream, which is its own or a relay's.
func (c *Coordinator) attendeeOf(ctx context.Context) (*attendee, error) {
	who, err := c.caller(ctx, identity.Peer, identity.Coordinator)
	if err != nil {
		return nil, err
	}
	a := &attendee{id: who.ID, name: who.Name, relayed: who.Role == identity.Coordinator, orders: control.NewMailbox(control.MergeOrders)}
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

func (a *attendee) send(order *pb.Order) {
	order.Relayed, a.sentAt = order.Relayed || a.relayed, time.Now()
	a.orders.Put(order)
}

// Attend serves a peer's standing line.
func (c *Coordinator) Attend(stream pb.Coordinator_AttendServer) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	a, err := c.attendeeOf(ctx)
	if err != nil {
		return err
	}
	a.end = end
	caller, from := control.CallerOf(ctx)
	c.welcome(a, from)
	defer c.dismiss(a)
	go func() {
		defer end(nil)
		c.listen(ctx, a, caller, stream)
	}()
	err = a.orders.Drain(ctx, c.scribe.Sender(ctx, stream.Send))
	return cmp.Or(context.Cause(ctx), err)
}

// welcome enters an attendee, and tells it the news.
func (c *Coordinator) welcome(a *attendee, from net.Addr) {
	host, _, _ := net.SplitHostPort(from.String())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.attendees[a] = true
	if slices.Contains(c.revoked, a.id) {
		a.end(errRevoked) // just now, or behind a relay
	}
	a.coordinators, a.revoked = c.ledger.Coordinators(), len(c.revoked)
	a.send(&pb.Order{Coordinators: a.coordinators, Revoked: c.revoked, SeenAs: host})
}

func (c *Coordinator) dismiss(a *attendee) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.attendees, a)
	if t := c.term.Load(); t != nil && t.routes[a.id].attendee == a {
		delete(t.routes, a.id)
	}
}

// listen passes an attendee's reports to the conductor, here or elsewhere, until its stream ends.
func (c *Coordinator) listen(ctx context.Context, a *attendee, caller *control.Caller, stream pb.Coordinator_AttendServer) {
	var forwarding *forwarding
	for {
		report, err := stream.Recv()
		if err != nil || caller.Throttle(ctx, report) != nil {
			return
		}
		c.vet(a, report)
		if !c.hear(a, report) && !a.relayed {
			forwarding = c.forward(ctx, a, forwarding, report)
		}
	}
}

// hear gives a report to the conductor, if that is here.
func (c *Coordinator) hear(a *attendee, report *pb.Report) bool {
	t := c.term.Load()
	if t != nil && c.sharesHistory(t, a, report) {
		select {
		case t.reports <- letter{a, report}:
		case <-t.ctx.Done():
		}
	}
	return t != nil
}

// beat shows every attendee that its line is alive, and tells it when the coordinators or the revoked change.
func (c *Coordinator) beat(ctx context.Context) {
	for tick := time.Tick(control.HeartbeatEvery / 4); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		coordinators := c.ledger.Coordinators()
		c.mu.Lock()
		for a := range c.attendees {
			if !slices.Equal(a.coordinators, coordinators) || a.revoked < len(c.revoked) {
				a.coordinators, a.revoked = coordinators, len(c.revoked)
				a.send(&pb.Order{Coordinators: coordinators, Revoked: c.revoked})
			} else if time.Since(a.sentAt) >= control.HeartbeatEvery {
				a.send(&pb.Order{})
			}
		}
		c.mu.Unlock()
	}
}
