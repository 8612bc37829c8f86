// Package crowd loads real coordinators with thousands of volunteers that move no vectors.
//
// Each volunteer enrols, holds a peer's lines, and reports what a peer would while a round runs to a Script. The
// script tells every process who dies when and what each hands in, so processes need only clocks that agree.
package crowd

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/lab/wait"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A crowd is the volunteers of one process.
type crowd struct {
	Script
	invite identity.Invite
	plays  sync.Map // by epoch and serial
	fail   context.CancelCauseFunc

	mu       sync.Mutex
	outcomes outcomes
}

// Join runs every parts-th volunteer of the script, from part on, and returns what they saw. A volunteer has a
// connection to each coordinator, so the limit on a process's open files says how many parts there must be.
func Join(ctx context.Context, script Script, invite identity.Invite, part, parts int) (Record, error) {
	c, machine := newCrowd(script, invite), meterMachine()
	go script.collectBetweenRounds(ctx)
	err := c.run(ctx, part, parts)
	return Record{Script: &script, Outcomes: c.outcomes.sorted(), Machine: machine()}, err
}

// collectBetweenRounds keeps this process's garbage collector from holding up thousands of volunteers just as their
// receipts come. Real ones do not share a collector.
func (s Script) collectBetweenRounds(ctx context.Context) {
	debug.SetGCPercent(800)
	for step := uint64(1); step <= s.Rounds && ctx.Err() == nil; step++ {
		wait.For(ctx, time.Until(s.opening(step).Add(-s.Every/4)))
		runtime.GC()
	}
}

func newCrowd(script Script, invite identity.Invite) *crowd {
	return &crowd{Script: script, invite: invite, outcomes: outcomes{}}
}

// run has the volunteers arrive one by one, in the first half of the time until the start.
func (c *crowd) run(ctx context.Context, part, parts int) error {
	ctx, c.fail = context.WithCancelCause(ctx)
	defer c.fail(nil)
	gap := time.Until(c.Start) / 2 / time.Duration(c.Volunteers)
	var slots sync.WaitGroup
	for slot := part; slot < c.Volunteers; slot += parts {
		slots.Go(func() {
			wait.For(ctx, time.Duration(slot)*gap)
			for l := (life{slot: slot}); ctx.Err() == nil && time.Now().Before(c.departure()); l.generation++ {
				c.live(ctx, l)
			}
		})
	}
	slots.Wait()
	return context.Cause(ctx)
}

func (c *crowd) live(ctx context.Context, l life) {
	ctx, die := context.WithDeadline(ctx, c.death(l))
	defer die()
	for try := l.slot; ctx.Err() == nil; try++ {
		credentials, err := c.enrol(ctx, l.name(), c.invite.Coordinators[try%len(c.invite.Coordinators)])
		if err == nil {
			newVolunteer(c, l, credentials.ID).run(ctx, credentials)
		} else if code := status.Code(err); code == codes.PermissionDenied || code == codes.FailedPrecondition {
			c.fail(fmt.Errorf("a volunteer may not enrol: %w", err))
		}
		wait.For(ctx, time.Second)
	}
}

func (c *crowd) enrol(ctx context.Context, name, address string) (*identity.Credentials, error) {
	stranger, err := identity.NewStranger(c.invite.Pin)
	if err != nil {
		return nil, err
	}
	conn, err := control.Dial(address, stranger.DialCoordinator())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	reply, err := pb.NewCoordinatorClient(conn).Enrol(ctx, &pb.EnrolRequest{Ticket: c.invite.Ticket, Name: name})
	if err != nil {
		return nil, err
	}
	return stranger.Enrolled(reply.Certificate)
}

func (c *crowd) note(o Outcome) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outcomes.add(o)
}
