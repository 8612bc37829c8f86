package crowd

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/control"
	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/round"
)

// A volunteer keeps a peer's beat: see package peer's report.
const (
	reportBusy      = 250 * time.Millisecond
	reportIdle      = 500 * time.Millisecond
	roundTripsEvery = 40
	bytesPerMbit    = 1e6 / 8
)

type volunteer struct {
	*crowd
	life
	id      uint64
	bell    chan struct{}
	lines   *control.Lines
	running sync.WaitGroup

	mu        sync.Mutex
	epoch     uint64
	introduce bool
	scene     *scene
	seat      int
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
	v.lines = control.NewLines(ctx, &v.running, credentials, v.invite.Coordinators, func(order *pb.Order) { v.obey(ctx, order) })
	v.mu.Unlock()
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

func (v *volunteer) obey(ctx context.Context, order *pb.Order) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Now()
	if order.Introduce != v.introduce || order.Epoch != v.epoch {
		v.introduce, v.epoch = order.Introduce, order.Epoch
		v.ring()
	}
	if r := order.Receipt; r != nil && v.scene != nil && r.Step == v.scene.Step && !v.over {
		v.over = true
		v.ring()
		v.learn(now, r, v.finishAt)
	}
	if s := order.Schedule; s != nil && (v.scene == nil || round.Newer(s, v.scene.Schedule.Schedule)) {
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
	next, err := v.scenes.of(v.Script, schedule)
	if err != nil {
		v.fail(err)
		return
	}
	old := v.scene
	if old != nil && old.Step < next.Step && !v.over && v.hasHandedIn(now) {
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
	v.seat, _ = next.Seat(v.id)
	v.ring()
}

// askLedger reads a receipt that no order brought.
func (v *volunteer) askLedger(ctx context.Context, missed *scene, finishAt time.Time) {
	for ; ctx.Err() == nil; sleep(ctx, reportIdle) {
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

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (v *volunteer) hasHandedIn(now time.Time) bool { return v.scene != nil && !now.Before(v.handInAt) }

// isStalled reports whether a member died too soon, and has yet to be dropped.
func (v *volunteer) isStalled(now time.Time) bool {
	return v.scene.victimAt.Before(v.finishAt) && v.scene.victimAt.Before(now)
}

func (v *volunteer) holds(now time.Time) bool {
	return !now.Before(v.finishAt) && !v.isStalled(now) && v.scene.IsMember(v.seat)
}

// report returns the next report, and when the one after it is due.
func (v *volunteer) report(now time.Time) (r *pb.Report, next time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.number++
	r = &pb.Report{Life: 1, Number: v.number, HasTrainer: true}
	if v.access().reachable {
		r.Address = fmt.Sprintf("198.18.%d.%d:7400", v.slot/256%256, v.slot%256)
	}
	if v.introduce || v.epoch == 0 {
		v.addHello(r)
	}
	every := reportIdle
	if (v.pace.GetBusy() || v.hasHandedIn(now)) && !v.pace.GetCrowded() {
		every = reportBusy
	}
	if now.Sub(v.readAt) >= every {
		r.Traffic, v.readAt = v.traffic(now), now
	}
	next = v.readAt.Add(every)
	s := v.scene
	if s == nil {
		return r, next
	}
	r.Epoch, r.Serial, r.Plan, r.Stage, r.Step = s.Epoch, s.Serial, s.Plan, s.Stage, s.Step
	if v.hasHandedIn(now) {
		c := contribution(v.id, s.Step)
		r.HandIn = &pb.HandIn{Id: c.HandIn, Weight: c.Weight, AgeMs: uint32(now.Sub(v.handInAt).Milliseconds())}
	}
	if !v.over {
		r.Progress = v.progress(now)
	}
	if v.finishAt.After(now) && v.finishAt.Before(next) {
		next = v.finishAt
	}
	return r, next
}

// addHello claims a link that is measured already, as there is nothing to measure it with.
func (v *volunteer) addHello(r *pb.Report) {
	link := v.access()
	r.Hello = &pb.Hello{Estimate: &pb.Estimate{Up: link.up * bytesPerMbit, Down: link.down * bytesPerMbit, Measured: true}}
	if v.scene != nil {
		r.Hello.Schedule = v.scene.Schedule.Schedule
	}
	r.LandmarksUs, v.readings = map[string]uint32{}, 0
	for i, address := range v.invite.Coordinators {
		r.LandmarksUs[address] = v.roundTripUs(2 * i)
	}
}

// exchanges calls each with every neighbour, and the chunks that it and this volunteer reduce for each other.
func (v *volunteer) exchanges(each func(seat uint32, theirs, mine float64)) {
	s := v.scene
	for _, flow := range v.pace.GetFlows() {
		if seat := int(flow.Seat); seat < len(s.Seats) && s.IsMember(seat) {
			theirs, mine := float64(s.owned[seat]), float64(s.owned[v.seat])
			if s.GroupOf(seat) != s.GroupOf(v.seat) {
				theirs, mine = 0, min(theirs, mine)/2 // co-owners share some of the smaller slice
			}
			each(flow.Seat, theirs, mine)
		}
	}
}

func (v *volunteer) progress(now time.Time) *pb.Progress {
	s := v.scene
	if v.holds(now) {
		return &pb.Progress{Tag: s.tag, Digest: s.digest, OnDisk: v.pace.GetKeeper()}
	}
	left := min(1, max(0, v.finishAt.Sub(now).Seconds()/v.Transfer.Seconds()))
	still := func(chunks float64) uint32 { return uint32(math.Ceil(chunks * left)) }
	p := &pb.Progress{ResultsMissing: max(1, still(float64(s.Layout.Chunks())))}
	v.exchanges(func(seat uint32, theirs, mine float64) {
		if left > 0 {
			p.Flows = append(p.Flows, &pb.Progress_Flow{
				Seat: seat, PartsUnsent: still(theirs), ResultsUnsent: still(mine), PartsMissing: still(mine), ResultsMissing: still(theirs),
			})
		}
	})
	if v.isStalled(now) {
		p.Flows = append(p.Flows, &pb.Progress_Flow{Seat: uint32(s.victim), PartsMissing: 1})
	}
	return p
}

func (v *volunteer) traffic(now time.Time) *pb.Traffic {
	v.readings++
	interval := min(now.Sub(v.readAt), time.Hour)
	t := &pb.Traffic{IntervalUs: uint32(interval.Microseconds())}
	if !v.hasHandedIn(now) || now.After(v.finishAt) {
		return t
	}
	s := v.scene
	v.exchanges(func(seat uint32, theirs, mine float64) {
		if int(seat) == s.victim && now.After(s.victimAt) {
			return
		}
		bytes := uint32((theirs + mine) * float64(s.Layout.Size(0)) * interval.Seconds() / v.Transfer.Seconds())
		n := &pb.Traffic_Neighbour{Seat: seat, ReceivedBytes: bytes, DeliveredBytes: bytes, LagMs: new(uint32(1))}
		if v.readings%roundTripsEvery == 2 {
			n.RoundTripUs = v.roundTripUs(int(seat))
		}
		t.Neighbours, t.ReceivedBytes, t.DeliveredBytes = append(t.Neighbours, n), t.ReceivedBytes+uint64(bytes), t.DeliveredBytes+uint64(bytes)
	})
	return t
}
