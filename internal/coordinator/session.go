package coordinator

import (
	"cmp"
	"context"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// A session is one peer's stream to this coordinator.
type session struct {
	id      uint64
	name    string
	ticket  uint64
	serial  uint64
	person  uint64 // whose voice it shares, or 0
	level   int    // the newest version of the protocol that the peer speaks
	relayed bool   // the stream is another coordinator's, on the peer's behalf
	orders  *control.Mailbox[pb.Order]
	end     context.CancelCauseFunc
	address atomic.Value // the last that it has reported
	// The term in which the peer's history was last checked, what it showed, and the outcome. Only the stream's reader uses them.
	tracedIn       uint64
	shown          []*pb.Testimony
	historyLost    bool
	answeredRoll   bool
	isWithheldFrom bool // the controls, at its start

	// Guarded by the coordinator's lock.
	sentAt       time.Time
	coordinators []string // as last told
	revoked      int      // how many it has been told of
	told         *pb.Controls
	seenAs       string
}

// newSession names the peer on a new stream, which is its own or a relay's.
func (c *Coordinator) newSession(ctx context.Context) (*session, error) {
	who, err := c.caller(ctx, identity.Peer, identity.Coordinator)
	if err != nil {
		return nil, err
	}
	s := &session{id: who.ID, name: who.Name, ticket: who.Ticket, serial: who.Serial, relayed: who.Role == identity.Coordinator, orders: control.NewMailbox(control.MergeOrders)}
	s.person = c.personBehind(ctx, who)
	spoken := metadata.ValueFromIncomingContext(ctx, "user-agent")
	if s.relayed {
		spoken = metadata.ValueFromIncomingContext(ctx, peerLevelHeader)
		ids, names := metadata.ValueFromIncomingContext(ctx, peerIDHeader), metadata.ValueFromIncomingContext(ctx, peerNameHeader)
		if len(ids) != 1 || len(names) != 1 {
			return nil, status.Error(codes.InvalidArgument, "a relay must name its peer")
		}
		s.name = names[0]
		s.person, _ = strconv.ParseUint(strings.Join(metadata.ValueFromIncomingContext(ctx, peerPersonHeader), ""), 16, 64) // 0 if it names none
		s.id, err = strconv.ParseUint(ids[0], 16, 64)
	}
	s.level = wire.ParseVersions(strings.Join(spoken, "")).Newest
	if refusal := controls.CheckLevel(c.toldControls(), s.level); refusal != nil && err == nil {
		err = status.Error(codes.FailedPrecondition, refusal.Error())
	}
	return s, err
}

func (s *session) send(order *pb.Order) {
	order.Relayed, s.sentAt = order.Relayed || s.relayed, time.Now()
	s.orders.Put(order)
}

// Attend serves a peer's standing line.
func (c *Coordinator) Attend(stream pb.Coordinator_AttendServer) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	s, err := c.admit(ctx, end)
	if err != nil {
		return err
	}
	defer c.unregister(s)
	go func() {
		defer end(nil)
		c.listen(ctx, s, stream)
	}()
	err = s.orders.Drain(ctx, c.scribe.Sender(ctx, stream.Send))
	return cmp.Or(context.Cause(ctx), err)
}

// mostAdmitting bounds the new streams that wait for the coordinator's lock. Peers that get no answer dial again, and
// if their abandoned streams all queued there, the heartbeats would wait behind them, and more peers would dial.
const mostAdmitting = 32

// admit makes a new stream a session, unless its peer gives up first.
func (c *Coordinator) admit(ctx context.Context, end context.CancelCauseFunc) (*session, error) {
	select {
	case c.admitting <- struct{}{}:
		defer func() { <-c.admitting }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	s, err := c.newSession(ctx)
	if err != nil {
		return nil, err
	}
	s.end = end
	_, from := control.CallerOf(ctx)
	c.register(s, from)
	return s, nil
}

// register enters a session, and tells it the news.
func (c *Coordinator) register(s *session, from net.Addr) {
	host, _, _ := net.SplitHostPort(from.String())
	s.isWithheldFrom = c.isInDoubt()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sessions[s] = true
	c.noteSession(s, true)
	if slices.Contains(c.revoked, s.id) {
		s.end(control.ErrRevoked) // just now, or behind a relay
	}
	s.coordinators, s.revoked, s.told, s.seenAs = c.ledger.Coordinators(), len(c.revoked), c.tellable(s.isWithheldFrom), host
	s.send(&pb.Order{Coordinators: s.coordinators, Revoked: c.revoked, Controls: s.told, SeenAs: host})
}

// tellable is nil for a ledger in doubt, whose code may have been replaced. The coordinator's lock must be held.
func (c *Coordinator) tellable(isInDoubt bool) *pb.Controls {
	if isInDoubt {
		return nil
	}
	return c.told
}

// tell sends a session the news, if it has any. The coordinator's lock must be held.
func (c *Coordinator) tell(s *session, coordinators []string, told *pb.Controls) (hasNews bool) {
	if slices.Equal(s.coordinators, coordinators) && s.revoked == len(c.revoked) && s.told == told {
		return false
	}
	news := &pb.Order{Coordinators: coordinators, Revoked: c.revoked, Controls: told}
	if s.told == nil && told != nil { // a peer takes controls that have gone back only with a greeting
		news.SeenAs = s.seenAs
	}
	s.coordinators, s.revoked, s.told = coordinators, len(c.revoked), told
	s.send(news)
	return true
}

// tellWithheld sees that a peer has the controls before a conductor answers it.
func (c *Coordinator) tellWithheld(s *session) {
	if s.isWithheldFrom && !c.isInDoubt() {
		c.mu.Lock()
		defer c.mu.Unlock()
		s.isWithheldFrom = false
		c.tell(s, s.coordinators, c.told)
	}
}

func (c *Coordinator) unregister(s *session) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.sessions, s)
	c.noteSession(s, false)
	if t := c.term.Load(); t != nil && t.routes[s.id].session == s {
		delete(t.routes, s.id)
	}
}

// listen passes a session's reports to the conductor, here or elsewhere, until its stream ends.
func (c *Coordinator) listen(ctx context.Context, s *session, stream pb.Coordinator_AttendServer) {
	var forwarding *forwarding
	for {
		report, err := stream.Recv()
		if err != nil {
			return
		}
		// Only the conducting coordinator judges, or two might each refuse another of the twins.
		if c.term.Load() != nil && c.twins.isCopy(time.Now(), s.id, report.Life) && !s.relayed {
			s.end(errKeyInUse)
			return
		}
		c.sanitize(s, report)
		s.address.Store(report.Address)
		c.answerRoll(ctx, s, report)
		c.tellWithheld(s)
		if !c.hear(s, report) && !s.relayed {
			forwarding = c.forward(ctx, s, forwarding, report)
		}
	}
}

// hear gives a report to the conductor, if that is here.
func (c *Coordinator) hear(s *session, report *pb.Report) bool {
	t := c.term.Load()
	if t != nil && c.sharesHistory(t, s, report) {
		c.openSchedule(s, report)
		select {
		case t.reports <- incomingReport{s, report}:
		case <-t.ctx.Done():
		}
	}
	return t != nil
}

// sendHeartbeats shows every session that its line is alive, and tells it when the coordinators or the revoked change.
func (c *Coordinator) sendHeartbeats(ctx context.Context) {
	for tick := time.Tick(control.HeartbeatEvery / 4); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		answered := c.watchdog.Begin(answering)
		coordinators, isInDoubt := c.ledger.Coordinators(), c.isInDoubt()
		c.mu.Lock()
		for s := range c.sessions {
			if !c.tell(s, coordinators, c.tellable(isInDoubt)) && time.Since(s.sentAt) >= control.HeartbeatEvery {
				s.send(&pb.Order{LedgerIsOld: c.ledgerIsOld()})
			}
		}
		c.mu.Unlock()
		answered()
	}
}
