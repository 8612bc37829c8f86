package station

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/message"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

// A Sitter is what a trainer says of itself as it asks for a step's microbatches.
type Sitter struct {
	// State is nil for one that learns its stage from its tasks. Until the first, a new plan may still move that one.
	State *pb.Position
	// Sketch is of that state. Its tasks wait until the leader has it, or no step could tell that they were done on wrong weights.
	Sketch *pb.Sketch
	// Repeats says that it heeds a task's Repeat, and Contributes that it can also hand in several times.
	Repeats, Contributes bool
}

// A Fault is why a trainer's sum must be thrown away. It reads as the end of a sentence.
type Fault string

const (
	anew     Fault = "they are done anew, after a new plan, an abort, or this peer's silence"
	refused  Fault = "their numbers were not finite"
	unable   Fault = `a neighbour needs a pass again, which only a trainer that sends "repeats" can do`
	changed  Fault = "its state has changed amid them"
	unhanded Fault = "their sum was not handed in"
	// Outdated is that of a request for a third step, if a newer state exists before its first task.
	Outdated Fault = "a newer state can be had for them"
	// Unasked is that of a sum which has none of the others, and is not wanted all the same.
	Unasked Fault = "the step does not ask for that sum, or no longer"
)

// A Sitting is one request of a trainer for a step's microbatches. It has one seat, and one sum at a time.
//
// It is a trainer's word to the leader too, so it outlasts the request until the step is decided.
type Sitting struct {
	Sitter
	station     *Station
	step        uint64
	showing     uint64 // tells its sketch from the peer's others, in any life
	hasRisen    bool
	waits       bool // for the step's end
	fault       Fault
	isFaultTold bool

	// These are zero until its first task.
	key  step.Key
	seat int

	inbox     []*given // for the trainer
	forgotten []uint64
	// cut is the contribution that the trainer is to make, and contributed the serial of its last.
	cut         *worker.Task
	isCutTold   bool
	contributed uint64
	sum, total  Tally // since the last contribution, and in all
	hasWeight   bool  // its sum has, by the trainer's answers
}

// A Tally is what came of a trainer's microbatches.
type Tally struct {
	// Finished counts the backward passes that have added to the sum.
	Finished int
	// Lost lists the microbatches that the trainer has given up.
	Lost []uint64
}

// SittingAt returns the latest for a step, or nil.
func (s *Station) SittingAt(number uint64) *Sitting {
	if i := slices.IndexFunc(s.sittings, func(d *Sitting) bool { return d.step == number }); i >= 0 {
		return s.sittings[i]
	}
	return nil
}

// Sit gives the station a trainer for a step. It returns nil if there is one already.
func (s *Station) Sit(now time.Time, number uint64, sitter Sitter) *Sitting {
	overlaps := s.Pipeline() == nil || s.Pipeline().Overlap
	if slices.ContainsFunc(s.sittings, func(d *Sitting) bool { return d.serves() && (d.step == number || !overlaps) }) {
		return nil
	}
	if old := s.SittingAt(number); old != nil {
		old.void(unhanded)
		old.seat = 0 // if that has not failed, it is the new trainer's
	}
	d := s.open(number, sitter)
	s.worker.Once, s.trainer.isIdle = !sitter.Contributes, false
	s.trainer.meet(s.undecided(), !slices.ContainsFunc(s.sittings, func(other *Sitting) bool { return other != d && other.serves() }))
	s.settle(now)
	return d
}

// Await says that a trainer only waits for a step's end. With a sketch, one that has had tasks says that its state has changed
// amid them. Its sum is then void, and the leader is shown the sketch.
func (s *Station) Await(now time.Time, number uint64, state *pb.Position, sketch *pb.Sketch) *Sitting {
	d := s.SittingAt(number)
	if d == nil || d.fault == Outdated {
		s.trainer.isIdle = s.trainer.isIdle || (number > s.trainer.step && !slices.ContainsFunc(s.sittings, (*Sitting).serves))
		d = s.open(number, Sitter{State: state, Sketch: sketch})
		d.hasRisen = true
	} else if sketch != nil && !proto.Equal(sketch, d.Sketch) {
		s.worker.FailSeat(d.key, d.seat)
		d.void(changed)
		d.show(sketch)
	}
	d.waits, s.hasNews = true, s.hasNews || !d.waits
	s.settle(now)
	return d
}

func (s *Station) open(number uint64, sitter Sitter) *Sitting {
	d := &Sitting{Sitter: sitter, station: s, step: number}
	s.sittings = append(slices.DeleteFunc(s.sittings, func(old *Sitting) bool { return old.step == number }), d)
	s.trainer.step = max(s.trainer.step, number)
	d.show(sitter.Sketch)
	return d
}

func (d *Sitting) show(sketch *pb.Sketch) {
	s := d.station
	s.showings++
	d.Sketch, d.showing, s.hasNews = sketch, s.self.Incarnation+s.showings, true
}

// IsCleared reports whether the leader has the sketch that was last shown, if any.
func (d *Sitting) IsCleared() bool {
	return d.Sketch == nil || d.station.At(d.step).GetCleared() == d.showing
}

// Fault is empty unless the trainer's sum must be thrown away.
func (d *Sitting) Fault() Fault {
	d.isFaultTold = d.fault != ""
	return d.fault
}

// FaultOr is Fault, or another if there is none. The sitting may be nil.
func (d *Sitting) FaultOr(other Fault) Fault {
	if d == nil {
		return other
	}
	return cmp.Or(d.fault, other)
}

func (d *Sitting) serves() bool {
	return !d.hasRisen && d.fault == "" && !d.station.member.IsPast(d.step)
}

func (d *Sitting) ask() *pb.Ask {
	ask := &pb.Ask{Step: d.step, Serves: d.serves() && !d.station.isLeaving && !d.isDeserted(), Sketch: d.Sketch, Outdated: d.fault == Outdated}
	ask.CannotRepeat = !d.Repeats && !d.Contributes && (d.seat != 0 || ask.Serves)
	ask.Waits = d.waits && !ask.Serves
	if d.State != nil {
		ask.Base, ask.Stage = new(d.State.Step), d.State.Stage
	}
	if d.Sketch != nil {
		ask.Showing = d.showing
	}
	return ask
}

// void ends the trainer's part.
func (d *Sitting) void(why Fault) {
	d.fault, d.cut, d.station.hasNews = cmp.Or(d.fault, why), nil, true
	d.withdraw()
}

// withdraw takes back the tasks of a trainer that will do no more. Its seat fails as soon as that needs a trainer, and others
// then compute its cells. Until then its contributions stand, and its parcels are kept.
func (d *Sitting) withdraw() {
	s := d.station
	d.inbox, s.trainer.tasks = nil, slices.DeleteFunc(s.trainer.tasks, func(task *given) bool { return task.sitting == d })
	if d.cut == nil && s.worker.NeedsTrainer(d.key, d.seat) {
		s.worker.FailSeat(d.key, d.seat)
	}
}

// review voids a sitting whose step has another seat for the peer. One whose seat has only ended waits for the step's outcome.
func (d *Sitting) review() {
	switch a := d.station.At(d.step); {
	case d.isOutdated():
		d.void(Outdated)
	case d.seat == 0:
	case d.fault == "" && a != nil && (message.ToKey(a.Key) != d.key || (a.Seat != 0 && int(a.Seat) != d.seat)):
		d.void(anew)
	case d.fault != "" || d.hasRisen:
		d.withdraw()
	case !d.station.worker.Works(d.key, d.seat):
		tasks := &d.station.trainer.tasks
		*tasks, d.inbox = slices.DeleteFunc(*tasks, func(task *given) bool { return slices.Contains(d.inbox, task) }), nil
	}
}

// isOutdated is false with two steps open, where the trainer has no time to ask again.
func (d *Sitting) isOutdated() bool {
	return d.key == step.Key{} && d.serves() && d.State != nil && d.State.Step+2 < d.step && d.station.member.IsPast(d.State.Step+1)
}

// Rise ends the request. Its sum is gone with it, unless the trainer is now to hand that in once.
func (d *Sitting) Rise(now time.Time) Tally {
	d.hasRisen, d.station.hasNews = true, true
	if d.Contributes || !d.isCutTold {
		d.cut = nil
	}
	d.waits = d.cut != nil
	d.withdraw()
	d.station.settle(now)
	return d.total
}

// ability is the trainer's for a step. It contributes only to the round that is open.
func (s *Station) ability(key step.Key) worker.Ability {
	d, a, schedule := s.SittingAt(key.Step), s.At(key.Step), s.member.Schedule()
	switch {
	case d == nil || a == nil || schedule == nil || !d.serves() || !d.IsCleared() || (a.Sketched && d.Sketch == nil):
	case d.State != nil && (!key.Takes(d.State.Step) || d.State.Stage != a.Stage):
	case key.Step == schedule.Step && key.Plan == schedule.Plan:
		return worker.Contributes
	case key.Step > schedule.Step:
		return worker.Computes
	}
	return worker.Unable
}

// dispatch takes as many tasks from the worker as the trainer may have.
func (s *Station) dispatch(now time.Time) {
	for len(s.trainer.tasks) < s.MostTasks {
		task, exists := s.worker.NextFor(s.ability)
		if !exists {
			return
		}
		switch d := s.SittingAt(task.Step); {
		case task.Kind == worker.Discard: // the trainer learns that from the end of its request
		case task.Kind != worker.Forget:
			d.take(now, task)
		case d != nil && d.key == task.Key && d.seat == task.Seat:
			d.forgotten = append(d.forgotten, uint64(task.Microbatch))
		}
	}
}

func (d *Sitting) take(now time.Time, task worker.Task) {
	d.key, d.seat = task.Key, task.Seat
	a := d.station.At(d.step)
	switch {
	case task.Kind == worker.Contribute:
		d.cut, d.isCutTold = &task, false
	case !task.Counts && !d.Repeats && !d.Contributes:
		d.void(unable)
	case task.Kind == worker.Backward:
		d.give(now, &given{Task: task, assignment: a, pass: Backward})
	case task.Position == int(a.Shape.Stages):
		d.give(now, &given{Task: task, assignment: a, pass: Loss})
	default:
		d.give(now, &given{Task: task, assignment: a, pass: Forward})
	}
}

// HasTask reports whether any trainer has something new to be told.
func (s *Station) HasTask() bool {
	return slices.ContainsFunc(s.sittings, func(d *Sitting) bool {
		return !d.hasRisen && (len(d.inbox) > 0 || (d.fault != "" && !d.isFaultTold) || (d.cut != nil && !d.isCutTold))
	})
}

// Due returns, once, the serial of the contribution that the trainer should make, and the tally of its sum. The serial is 0 if there is none.
func (d *Sitting) Due() (serial uint64, sum Tally) {
	if d.cut == nil || d.isCutTold {
		return 0, Tally{}
	}
	d.isCutTold, sum, d.sum = true, d.sum, Tally{}
	return d.cut.Serial, sum
}

// IsOver reports whether the trainer can have nothing more to do: the step is decided, or it hands in once and has nothing to.
func (d *Sitting) IsOver() bool {
	s := d.station
	a := s.At(d.step)
	if d.Contributes || !a.GetComplete() {
		return s.member.IsPast(d.step)
	}
	key, seat := message.ToKey(a.Key), int(a.Seat)
	return seat == 0 || (s.worker.Works(key, seat) && !s.worker.NeedsTrainer(key, seat))
}

// Owed is the serial of the contribution that the trainer has been asked for, or 0. The sitting may be nil.
func (d *Sitting) Owed() uint64 {
	if d == nil || d.cut == nil || !d.isCutTold || !d.station.worker.Works(d.key, d.seat) {
		return 0
	}
	return d.cut.Serial
}

// HasContributed reports whether a serial is that of the trainer's last contribution. The sitting may be nil.
func (d *Sitting) HasContributed(serial uint64) bool {
	return d != nil && serial != 0 && d.contributed == serial
}

// Contribution is the one that is owed, with the entry of its key. It is nil if the trainer's answers belie a weight of 0.
func (d *Sitting) Contribution(weight float64) (c *step.Contribution, entry uint64) {
	if weight == 0 && d.hasWeight {
		return nil, 0
	}
	return d.station.worker.Contribution(*d.cut, weight), d.key.Entry
}

// Contributed says that the round has taken the contribution that is owed.
func (d *Sitting) Contributed(now time.Time, weight float64) {
	d.station.worker.Done(*d.cut, worker.Result{Weight: weight})
	d.contributed, d.cut, d.hasWeight = d.cut.Serial, nil, false
	d.station.settle(now)
}

// Withhold says that it will not be made. With isRefusal, its numbers are the cause.
func (d *Sitting) Withhold(now time.Time, isRefusal bool) {
	if isRefusal && d.cut != nil {
		d.station.worker.Done(*d.cut, worker.Result{IsRefused: true})
		d.void(refused)
	}
	d.void(unhanded)
	d.station.settle(now)
}
