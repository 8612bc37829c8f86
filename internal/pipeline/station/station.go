// Package station is a peer's side of the pipeline. It takes microbatches from the stage before, has its trainer
// compute them, chooses where they go next, and passes their gradients back the way they came.
package station

import (
	"cmp"
	"crypto/ecdh"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/budget"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// TickEvery is how often Tick should be called while the station is busy.
const TickEvery = 100 * time.Millisecond

// A Letter is a small frame that goes out at once.
type Letter struct {
	Hop   uint64
	Frame wire.Frame
}

// A Station is one peer through all its steps. It is not safe for concurrent use.
type Station struct {
	// MostTasks is how many the trainer may have at once, over all steps.
	MostTasks int

	id, life  uint64
	sealKey   *ecdh.PrivateKey
	showings  uint64
	firstStep uint64 // of this life's first course
	access    access
	trainer   trainer
	uplink    uplink
	waiting   budget.Account // the activations of others, beyond the few that any station needs
	letters   []Letter
	tickedAt  time.Time
	usualRate float64       // of the whole pipeline, in microbatches a second
	offered   [2]*pb.Course // those of the latest order, which may have come ahead of their schedule
	// shifts has that of the open step and, with overlap, that of the next. The older goes first in everything.
	shifts []*Shift
}

// New returns a station that has heard nothing yet. Life tells this start of the peer from any other.
func New(id, life uint64) *Station {
	s := &Station{MostTasks: 1, id: id, life: life, sealKey: newSealKey(), uplink: uplink{queueOf: map[[2]uint64]*queue{}, heldFor: map[uint64]int{}}}
	s.HoldWithin(budget.New(budget.DefaultBytes))
	s.Measure(&pb.Estimate{Up: firstGuess, Down: firstGuess})
	s.Limit(0, 0)
	return s
}

// HoldWithin gives a new station the budget for what it holds or relays for others.
func (s *Station) HoldWithin(b *budget.Budget) { s.waiting, s.uplink.held = b.Open(), b.Open() }

// At returns the shift of a step, or nil if it has no course.
func (s *Station) At(step uint64) *Shift {
	return s.find(func(shift *Shift) bool { return shift.course.GetStep() == step })
}

// Open returns the shift of the latest step that is known to have opened, or nil.
func (s *Station) Open() *Shift {
	return s.find(func(shift *Shift) bool { return !shift.course.GetProvisional() })
}

func (s *Station) find(is func(*Shift) bool) *Shift {
	if i := slices.IndexFunc(s.shifts, is); i >= 0 {
		return s.shifts[i]
	}
	return nil
}

// Course is that of the oldest shift, or nil.
func (s *Station) Course() *pb.Course { return s.find(func(*Shift) bool { return true }).Course() }

// An Outline changes whenever a course has brought something that a trainer's call may wait for.
type Outline [2]struct {
	key                       pipeline.Key
	provisional, closed, void bool
}

// Outline is that of the two latest shifts.
func (s *Station) Outline() (outline Outline) {
	for _, shift := range s.shifts {
		o := &outline[shift.course.Step%2]
		o.key, o.provisional, o.closed, o.void = pipeline.KeyOf(shift.course), shift.course.Provisional, shift.closed, shift.desk.void
	}
	return outline
}

// IsBusy reports whether microbatches may be moving.
func (s *Station) IsBusy() bool { return s.find((*Shift).isBusy) != nil }

// IsEmpty reports whether the station holds no microbatch.
func (s *Station) IsEmpty() bool {
	return s.find(func(shift *Shift) bool { return !shift.IsEmpty() }) == nil
}

// IsOver reports whether the step's microbatches are known to be over.
func (s *Station) IsOver(step uint64) bool {
	shift := s.At(step)
	return step < s.Open().Course().GetStep() || (shift != nil && shift.isOver())
}

// A Member is the averaging's side of the peer, which knows the plan that it has acknowledged.
type Member interface {
	Schedule() *allreduce.Schedule
	IsPast(step uint64) bool
}

// IsPiped is IsOver, unless a newer plan has the step run again.
func (s *Station) IsPiped(step uint64, m Member) bool {
	return m.IsPast(step) || (s.IsOver(step) && cmp.Or(s.At(step), s.Open()).course.Plan >= m.Schedule().Plan)
}

// MayHandIn is IsPiped, once no abort of the step before can have them run again.
func (s *Station) MayHandIn(step uint64, m Member) bool {
	return s.IsPiped(step, m) && (m.IsPast(step) || !s.At(step).Course().GetProvisional())
}

// Disowns reports whether any gradient for a step must be of void work: the peer is barred, or the step has begun anew
// after an abort, and nothing has been counted here since.
func (s *Station) Disowns(step uint64) bool {
	shift := s.At(step)
	if shift == nil {
		return false
	}
	return shift.isBarred(s.id) || (shift.course.Pipeline.Overlap && !shift.course.Ahead && !shift.hasCounted)
}

// Steer follows the courses of the conductor's latest order, if any, once they fit the peer's schedule.
func (s *Station) Steer(now time.Time, order *pb.Order, m Member) {
	if order.Course != nil || order.NextCourse != nil {
		s.offered = [...]*pb.Course{order.Course, order.NextCourse}
	}
	schedule := m.Schedule()
	if schedule == nil {
		return
	}
	s.closeOutdated(m) // first, as following a course has every open shift write to its neighbours
	for i, course := range s.offered {
		if course != nil && fits(course, schedule) {
			s.Follow(now, course)
			s.offered[i] = nil
			s.closeOutdated(m)
		}
	}
}

// closeOutdated ends the shifts of older plans and of decided steps.
func (s *Station) closeOutdated(m Member) {
	for _, shift := range s.shifts {
		if shift.course.Plan < m.Schedule().Plan || m.IsPast(shift.course.Step) {
			shift.close()
		}
	}
}

// fits reports whether a course is under the plan that the peer has acknowledged. The next step's may be under a later one.
func fits(course *pb.Course, schedule *allreduce.Schedule) bool {
	if course.Ahead && course.Step == schedule.Step+1 {
		return course.Plan >= schedule.Plan
	}
	return course.Plan == schedule.Plan && course.Step == schedule.Step
}

// Follow adopts a course, unless it is of an older plan or step. That ends the shifts of the steps which must be decided by then.
func (s *Station) Follow(now time.Time, course *pb.Course) {
	open := s.Open().Course()
	if course.Plan < open.GetPlan() || course.Step < open.GetStep() || course.Pipeline.GetMicrobatches() == 0 || course.Stage >= course.Stages {
		return
	}
	oldest := course.Step
	if course.Provisional {
		oldest = max(oldest, 1) - 1
	}
	for len(s.shifts) > 0 && s.shifts[0].course.Step < oldest {
		s.shifts[0].close()
		s.shifts, s.uplink.roundBytes = s.shifts[1:], [...]float64{0, s.uplink.roundBytes[0]}
	}
	shift := s.At(course.Step)
	if pipeline.KeyOf(course) != pipeline.KeyOf(shift.Course()) {
		s.trainer.turn(course)
		s.uplink.drop(func(*queue) bool { return !course.Provisional })
		s.access.wait, s.access.backoff = 0, 0
	}
	if shift == nil {
		shift = &Shift{Station: s, asked: s.trainer.step == course.Step}
		at, _ := slices.BinarySearchFunc(s.shifts, course.Step, func(other *Shift, step uint64) int { return cmp.Compare(other.course.Step, step) })
		s.shifts = slices.Insert(s.shifts, at, shift)
	}
	s.firstStep = cmp.Or(s.firstStep, course.Step)
	shift.follow(now, course)
}

// Receive takes a frame from a connection to the peer hop. It does not keep the payload.
// It reports whether there may be anything new to do.
func (s *Station) Receive(now time.Time, hop uint64, f wire.Frame) (news bool) {
	// Whatever is of another key is refused. If it was only early, it will be sent again.
	key := pipeline.Key{Plan: f.Plan, Step: f.Step, Ahead: f.Stage == aheadMark}
	shift := s.find(func(shift *Shift) bool { return !shift.closed && pipeline.KeyOf(shift.course) == key })
	return shift != nil && shift.receive(now, hop, f)
}

// Tick lets time pass.
func (s *Station) Tick(now time.Time) {
	wasPaused := now.Sub(s.tickedAt) > quietAfter
	s.tickedAt = now
	s.uplink.forget(now)
	for _, shift := range s.shifts {
		if wasPaused {
			shift.excuse(now)
		}
		if !shift.closed {
			shift.tick(now)
		}
	}
}

// Letters returns, once, the frames that are to be posted.
func (s *Station) Letters() []Letter {
	letters := s.letters
	s.letters = nil
	return letters
}

// Hops visits the peers to which the station needs a connection. The address is empty if they have to dial.
func (s *Station) Hops(visit func(id uint64, address string)) {
	for _, shift := range s.shifts {
		for _, n := range shift.neighbours {
			visit(n.hop, n.hopAddress)
		}
		for _, n := range slices.Concat(shift.course.Before, shift.course.After) {
			visit(n.Hop, n.HopAddress) // kept warm for the next step
		}
	}
}
