package coordinator

import (
	"cmp"
	"context"
	"net"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/control"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/round/conductor"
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

func (a *attendee) send(order *pb.Order) {
	order.Relayed, a.sentAt = order.Relayed || a.relayed, time.Now()
	a.orders.Put(order)
}

// mergeOrders keeps from an order that was never sent whatever the next one does not replace.
func mergeOrders(older, newer *pb.Order) *pb.Order {
	if newer.Coordinators == nil {
		newer.Coordinators = older.Coordinators
	}
	if newer.Revoked == nil {
		newer.Revoked = older.Revoked
	}
	newer.HistoryLost = newer.HistoryLost || older.HistoryLost
	if newer.SeenAs = cmp.Or(newer.SeenAs, older.SeenAs); newer.Epoch == 0 {
		older.Coordinators, older.Revoked = newer.Coordinators, newer.Revoked
		return older
	}
	if older.Epoch == newer.Epoch {
		newer.Receipt = cmp.Or(newer.Receipt, older.Receipt)
		newer.Schedule = cmp.Or(newer.Schedule, older.Schedule)
		newer.Course = cmp.Or(newer.Course, older.Course)
		newer.Pace = cmp.Or(newer.Pace, older.Pace)
	}
	return newer
}

// Attend serves a peer's standing line.
func (c *Coordinator) Attend(stream pb.Coordinator_AttendServer) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	a, err := c.attendeeOf(ctx)
	if err != nil {
		return err
	}
	caller, from := control.CallerOf(ctx)
	host, _, _ := net.SplitHostPort(from.String())
	c.mu.Lock()
	if c.attendees[a], a.end = true, end; slices.Contains(c.revoked, a.id) {
		end(errRevoked) // just now, or behind a relay
	}
	a.coordinators, a.revoked = c.ledger.Coordinators(), len(c.revoked)
	a.send(&pb.Order{Coordinators: a.coordinators, Revoked: c.revoked, SeenAs: host})
	c.mu.Unlock()
	defer c.dismiss(a)

	go func() {
		defer end(nil)
		var forwarding *forwarding
		for {
			report, err := stream.Recv()
			if err != nil || caller.Throttle(ctx, report) != nil {
				return
			}
			c.vet(a.id, report)
			if !c.hear(a, report) && !a.relayed {
				forwarding = c.forward(ctx, a, forwarding, report)
			}
		}
	}()
	err = a.orders.Drain(ctx, c.scribe.Sender(ctx, stream.Send))
	return cmp.Or(context.Cause(ctx), err)
}

// hear gives a report to the conductor, if that is here.
func (c *Coordinator) hear(a *attendee, report *pb.Report) bool {
	t := c.conducting.Load()
	if t != nil && c.sharesHistory(t, a, report) {
		select {
		case t.reports <- letter{a, report}:
		case <-t.ctx.Done():
		}
	}
	return t != nil
}

func (c *Coordinator) deliver(t *term, letters []letter) {
	c.drive(t, func(now time.Time) {
		arrivals := make([]conductor.Arrival, len(letters))
		for i, l := range letters {
			a, report := l.from, l.report
			if r := t.routes[a.id]; c.attendees[a] && (r.life != report.Life || r.number < report.Number) {
				t.routes[a.id] = route{a, report.Life, report.Number}
			}
			arrivals[i] = conductor.Arrival{ID: a.id, Name: a.name, Report: report}
		}
		t.conductor.Hear(now, arrivals...)
	})
}

func (c *Coordinator) dismiss(a *attendee) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.attendees, a)
	if c.term != nil && c.term.routes[a.id].attendee == a {
		delete(c.term.routes, a.id)
	}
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
