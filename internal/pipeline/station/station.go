// Package station is a peer's side of the pipeline: the shell around a worker.Worker. It does no I/O and reads no clock.
//
// The worker decides what to compute, to ask for and to keep. The station gives it the leader's orders (station.go), has
// a trainer do its tasks (desk.go, trainer.go), and carries its requests and parcels (transport.go).
package station

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/budget"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/message"
	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// TickEvery is how often Tick should be called while the station is busy.
const TickEvery = 100 * time.Millisecond

// A Member is the averaging's side of the peer, which knows the plan that it has acknowledged.
type Member interface {
	Schedule() *allreduce.Schedule
	IsPast(step uint64) bool
}

// A Station is one peer through all its steps. It is not safe for concurrent use.
type Station struct {
	// MostTasks is how many the trainer may have at once, over all steps.
	MostTasks int
	// HandedIn counts the chunks of the trainer's sums that the peer has read. That needs no lock.
	HandedIn atomic.Uint64

	transport
	member  Member
	trainer trainer
	kept    budget.Account

	order    *pb.WorkOrder // the latest, less the steps that are over here
	epoch    uint64        // of the leader that gave it
	place    *pb.Assignment
	sittings []*Sitting // the latest for each undecided step that a trainer has asked for
	showings uint64
	tickedAt time.Time

	isLeaving, hasNews bool
}

// New returns a station that has heard nothing yet. Life tells this start of the peer from any other.
func New(id, life uint64, member Member) *Station {
	s := &Station{MostTasks: 1, transport: newTransport(step.Worker{Peer: id, Incarnation: life}), member: member}
	s.worker = worker.New(s.self, worker.Config{})
	s.HoldWithin(budget.New(budget.DefaultBytes))
	return s
}

// HoldWithin gives a new station the budget for what it holds or relays for others. A third of it may keep parcels for repairs.
func (s *Station) HoldWithin(b *budget.Budget) {
	s.waiting, s.uplink.held, s.kept = b.Open(), b.Open(), b.Open()
	s.worker.KeptBytes = int(b.SpareBytes() / 3)
}

// Pipeline has the run's settings, or is nil until an order has brought them.
func (s *Station) Pipeline() *pb.Pipeline { return s.order.GetPipeline() }

// At returns the peer's part in a step, or nil if that is not open, as far as it knows.
func (s *Station) At(number uint64) *pb.Assignment {
	for _, a := range s.order.GetSteps() {
		if a.Key.GetStep() == number {
			return a
		}
	}
	return nil
}

// IsBusy reports whether microbatches may be moving.
func (s *Station) IsBusy() bool { return len(s.order.GetSteps()) > 0 }

// Steer takes an order of the latest leader, after the member has. It reports whether the peer's steps or neighbours have changed.
// Call it with no work when the member has learnt anything otherwise.
func (s *Station) Steer(now time.Time, epoch uint64, work *pb.WorkOrder) (isNew bool) {
	old := s.order
	switch {
	case work.GetLife() != s.self.Incarnation:
		work = old
	case work.Version >= old.GetVersion():
		s.epoch = epoch
	case epoch > s.epoch: // the ledger has gone back
		s.beginAnew()
		s.epoch = epoch
	default:
		work = old
	}
	s.sittings = slices.DeleteFunc(s.sittings, func(d *Sitting) bool { return d.hasRisen && s.member.IsPast(d.step) })
	if work == nil || (work == old && !slices.ContainsFunc(work.Steps, s.isOver)) {
		s.settle(now)
		return false
	}
	s.order = pb.ShallowCopy(work)
	s.order.Steps = slices.DeleteFunc(slices.Clone(work.Steps), s.isOver)
	return s.obey(now, old)
}

// isOver reports whether a step is decided, or is under an older plan than the peer has acknowledged.
func (s *Station) isOver(a *pb.Assignment) bool {
	schedule := s.member.Schedule()
	return a.Key == nil || s.member.IsPast(a.Key.Step) || (schedule != nil && a.Key.Plan < schedule.Plan)
}

func (s *Station) obey(now time.Time, old *pb.WorkOrder) (isNew bool) {
	s.excusePause(now) // there are no ticks between steps
	order := message.ToOrder(s.order, s.self.Peer)
	s.worker.Window = max(1, int(s.order.Window))
	s.worker.Obey(order)
	isNew = s.follow(now, order, s.order)
	for _, a := range s.order.Steps {
		wasOpen := slices.ContainsFunc(old.GetSteps(), func(was *pb.Assignment) bool { return was.Key.Entry == a.Key.Entry })
		s.place = a
		if !wasOpen {
			s.trainer.turn()
			s.turn(s.order.Rate)
			s.noteSpareShare()
			isNew = true
		}
	}
	s.hasNews = s.hasNews || s.order.Version != old.GetVersion()
	s.settle(now)
	return isNew || len(s.order.Steps) != len(old.GetSteps())
}

// beginAnew forgets all steps, as their numbers may be used again.
func (s *Station) beginAnew() {
	for _, d := range s.sittings {
		if d.seat != 0 {
			d.void(anew)
		}
	}
	s.stash.follow(step.Order{})
	s.worker = worker.New(s.self, s.worker.Config)
	if s.isLeaving {
		s.worker.Leave()
	}
}

// Receive takes a frame from a connection to the peer hop. It does not keep the payload.
// It reports whether there may be anything new to do.
func (s *Station) Receive(now time.Time, hop uint64, f wire.Frame) (isNews bool) {
	isNews = s.receive(now, hop, f)
	if isNews {
		s.settle(now)
	}
	return isNews
}

// Lost says that a connection broke.
func (s *Station) Lost(now time.Time, hop uint64) {
	s.lost(now, hop)
	s.settle(now)
}

// Tick lets time pass.
func (s *Station) Tick(now time.Time) {
	s.excusePause(now)
	passed := now.Sub(s.tickedAt)
	s.tickedAt = now
	s.timeTrainer(passed)
	s.tick(now, passed)
	s.settle(now)
}

// excusePause sees that the peer's own pause is held against neither its trainer nor its neighbours.
func (s *Station) excusePause(now time.Time) {
	const longestTick = 5 * TickEvery
	if now.Sub(s.tickedAt) <= longestTick {
		return
	}
	s.tickedAt = now.Add(-TickEvery)
	s.trainer.busyAt, s.trainer.isUntimed = now, len(s.trainer.tasks) > 0
}

// Leave is a goodbye. The peer takes no more microbatches, and its trainer is asked for what it has.
func (s *Station) Leave(now time.Time) {
	s.isLeaving = true
	s.worker.Leave()
	s.settle(now)
}

// HasStake reports whether an open step relies on cells that were counted here. A peer that leaves should stay until none does.
func (s *Station) HasStake() bool { return s.worker.HasStake() }

// settle does all that an event calls for.
func (s *Station) settle(now time.Time) {
	for _, d := range s.sittings {
		d.review()
	}
	s.dispatch(now)
	s.post(now)
	s.kept.Set(int64(s.worker.BytesKept()))
}

// News reports, once, whether the leader may be waiting for the next report.
func (s *Station) News() bool {
	hasNews := s.worker.News() || s.hasNews
	s.hasNews = false
	return hasNews
}
