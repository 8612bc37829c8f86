package crowd

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/lab/wait"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A volunteer stands in for a peer on its lines to the coordinators.
type volunteer struct {
	*crowd
	life
	id      uint64
	bell    chan struct{}
	lines   *control.Lines
	proved  *pb.DialBackReply
	running sync.WaitGroup

	mu        sync.Mutex
	epoch     uint64
	introduce bool
	scene     *scene
	pace      *pb.Pace
	work

	number, readings uint64
	readAt           time.Time
}

// work is a volunteer's part in one step.
type work struct {
	handInAt, finishAt time.Time
	over               bool
}

func newVolunteer(c *crowd, l life, id uint64) *volunteer {
	return &volunteer{crowd: c, life: l, id: id, bell: make(chan struct{}, 1)}
}

func (v *volunteer) run(ctx context.Context, credentials *identity.Credentials) {
	defer v.running.Wait()
	v.mu.Lock()
	v.lines = control.NewLines(ctx, &v.running, nil, credentials, v.invite.Coordinators, func(order *pb.Order) { v.obey(ctx, time.Now(), order) })
	v.mu.Unlock()
	if v.access().reachable {
		v.running.Go(func() { v.prove(ctx, credentials) })
	}
	for timer := time.NewTimer(0); ; {
		select {
		case <-ctx.Done():
			return
		case err := <-v.lines.Refused:
			v.fail(err)
		case <-v.bell:
		case <-timer.C:
		}
		report, next := v.report(time.Now())
		v.lines.Send(report)
		timer.Reset(time.Until(next))
	}
}

func (v *volunteer) ring() {
	select {
	case v.bell <- struct{}{}:
	default:
	}
}

func (v *volunteer) obey(ctx context.Context, now time.Time, order *pb.Order) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if order.Introduce != v.introduce || order.Epoch != v.epoch {
		v.introduce, v.epoch = order.Introduce, order.Epoch
		v.ring()
	}
	if r := order.Receipt; r != nil && v.scene != nil && r.Step == v.scene.Step && !v.over {
		v.over = true
		v.ring()
		v.learn(now, r, v.finishAt)
	}
	if s := order.Schedule; s != nil && (v.scene == nil || allreduce.Newer(s, v.scene.Schedule.Schedule)) {
		v.follow(ctx, now, s)
	}
	if p := order.Pace; p != nil && v.scene != nil && order.Epoch == v.scene.Epoch && p.Serial == v.scene.Serial {
		if (p.Busy && !v.pace.GetBusy()) || (p.Keeper && !v.pace.GetKeeper() && v.holds(now)) {
			v.ring()
		}
		v.pace = p
	}
}

func (v *volunteer) follow(ctx context.Context, now time.Time, schedule *pb.Schedule) {
	next, err := v.sceneOf(schedule, v.id)
	if err != nil {
		v.fail(err)
		return
	}
	old := v.scene
	if old != nil && old.Step < next.Step && !v.over && v.hasHandedIn(now) && v.lines != nil {
		finishAt := v.finishAt
		v.running.Go(func() { v.askLedger(ctx, old, finishAt) })
	}
	if old == nil || old.Step != next.Step || old.Plan != next.Plan {
		handInAt := later(now, v.opening(next.Step))
		v.work = work{handInAt: handInAt, finishAt: handInAt.Add(v.Transfer)}
	} else if !old.SameAttempt(next.Schedule) {
		v.finishAt = later(v.finishAt, now.Add(v.Transfer/4))
	}
	v.scene = next
	v.ring()
}

// askLedger reads a receipt that no order brought.
func (v *volunteer) askLedger(ctx context.Context, missed *scene, finishAt time.Time) {
	for ; ctx.Err() == nil; wait.For(ctx, reportIdle) {
		if client := v.lines.Client(); client != nil {
			if receipt, err := client.Outcome(ctx, &pb.OutcomeRequest{Step: missed.Step, Stage: missed.Stage}); err == nil {
				v.learn(time.Now(), receipt, finishAt)
				return
			}
		}
	}
}

func (v *volunteer) learn(now time.Time, receipt *pb.Receipt, finishAt time.Time) {
	o := Outcome{Stage: receipt.Stage, Step: receipt.Step, Aborted: receipt.Aborted != "", Retried: receipt.Attempt > 1}
	if slices.ContainsFunc(receipt.Members, func(m *pb.Receipt_Member) bool { return m.Id == v.id }) {
		o.Told, o.FinishedAt, o.ToldAt = 1, finishAt, now
	} else if slices.ContainsFunc(receipt.Dropped, func(d *pb.Drop) bool { return d.Id == v.id }) {
		o.DroppedAlive = 1
	}
	v.note(o)
}

func (v *volunteer) hasHandedIn(now time.Time) bool {
	return v.scene != nil && v.scene.Step <= v.Rounds && !now.Before(v.handInAt)
}

// victim is a member that died too soon, and has yet to be dropped.
func (v *volunteer) victim(now time.Time) (seat int, found bool) {
	o := v.scene.play.outcome.Load()
	if o == nil {
		return 0, false
	}
	return o.victim, o.deaths[o.victim].Before(v.finishAt) && o.deaths[o.victim].Before(now)
}

func (v *volunteer) holds(now time.Time) bool {
	known := v.scene.play.outcome.Load() != nil
	_, stalled := v.victim(now)
	return known && !stalled && !now.Before(v.finishAt) && v.scene.IsMember(v.scene.seat)
}
