// Package station is a peer's side of the pipeline. It takes microbatches from the stage before, has its trainer
// compute them, chooses where they go next, and passes their gradients back the way they came.
package station

import (
	"cmp"
	"crypto/ecdh"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/budget"
	"github.com/commonweal/swarmweave/internal/pb"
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
	id, life  uint64
	sealKey   *ecdh.PrivateKey
	showings  uint64
	firstStep uint64 // of this life's first course
	access    access
	desk      desk
	uplink    uplink
	waiting   budget.Account // the activations of others, beyond the few that any station needs
	letters   []Letter
	tickedAt  time.Time
	offered   *pb.Course // the latest, which may have come ahead of its schedule

	shift
}

// A shift is the station's part in one step under one plan.
type shift struct {
	sketch     *pb.Sketch // of the state on which its tasks are done
	cleared    bool       // the conductor has that
	course     *pb.Course // nil until the first
	neighbours []*neighbour
	lives      map[uint64]uint64 // all that its courses have named
	held       []*microbatch     // in the order in which they came
	sightings  []*pb.Sighting    // they outlast the neighbours, as the round is judged by them
	closed     bool
	early      bool      // it was released, and has finished. It still relays, and answers its neighbours.
	begunAt    time.Time // when a trainer first asked for the step
	openAt     time.Time // when it last had a trainer and somewhere to send

	tickets              uint32
	next                 uint64 // dealt microbatches below this have arrived
	broughtBelow         uint64 // see pb.Shift
	taken, lost, settled int
	takenAgain           int  // for their loss, in the first stage of a ring
	refused              bool // see pb.Shift
	stoodStillS          float64
	lostAt               uint64 // see pb.Shift
}

// New returns a station that has heard nothing yet. Life tells this start of the peer from any other.
func New(id, life uint64) *Station {
	s := &Station{id: id, life: life, sealKey: newSealKey(), uplink: uplink{queueOf: map[[2]uint64]*queue{}, heldFor: map[uint64]int{}}}
	s.HoldWithin(budget.New(budget.DefaultBytes))
	s.Measure(&pb.Estimate{Up: firstGuess, Down: firstGuess})
	s.Limit(0, 0)
	return s
}

// HoldWithin gives a new station the budget for what it holds or relays for others.
func (s *Station) HoldWithin(b *budget.Budget) { s.waiting, s.uplink.held = b.Open(), b.Open() }

// Course is the one that the station follows, or nil.
func (s *Station) Course() *pb.Course { return s.course }

// IsBusy reports whether microbatches may be moving.
func (s *Station) IsBusy() bool { return !s.closed && !s.begunAt.IsZero() }

// IsOver reports whether the step's microbatches are known to be over.
func (s *Station) IsOver(step uint64) bool {
	return step < s.course.GetStep() || (step == s.course.GetStep() && (s.closed || s.early))
}

// A Member is the averaging's side of the peer, which knows the plan that it has acknowledged.
type Member interface {
	Schedule() *allreduce.Schedule
	IsPast(step uint64) bool
}

// IsPiped is IsOver, unless a newer plan has the step run again.
func (s *Station) IsPiped(step uint64, m Member) bool {
	return m.IsPast(step) || (s.IsOver(step) && s.course.Plan == m.Schedule().Plan)
}

// Steer follows the conductor's latest course, if any, but only under the plan that the peer has acknowledged.
func (s *Station) Steer(now time.Time, course *pb.Course, m Member) {
	s.offered = cmp.Or(course, s.offered)
	schedule := m.Schedule()
	if schedule == nil {
		return
	}
	if s.offered != nil && s.offered.Plan == schedule.Plan && s.offered.Step == schedule.Step {
		s.Follow(now, s.offered)
		s.offered = nil
	}
	if s.course != nil && (s.course.Plan < schedule.Plan || m.IsPast(s.course.Step)) {
		s.Close()
	}
}

// Follow adopts a course. It refuses one of an older plan or step.
func (s *Station) Follow(now time.Time, course *pb.Course) {
	old := s.course
	if course.Plan < old.GetPlan() || course.Step < old.GetStep() || course.Pipeline.GetMicrobatches() == 0 || course.Stage >= course.Stages {
		return
	}
	if course.Plan != old.GetPlan() || course.Step != old.GetStep() {
		s.Close()
		s.desk.turn(course)
		s.uplink.drop(func(*queue) bool { return true })
		if !s.desk.serves(course) {
			s.sketch = nil
		}
		s.shift, s.access.wait, s.access.backoff = shift{sketch: s.sketch, lives: map[uint64]uint64{}}, 0, 0
	}
	s.firstStep = cmp.Or(s.firstStep, course.Step)
	s.course, s.cleared = course, s.cleared || course.Cleared == s.showing()
	maps.Copy(s.lives, course.Lives)
	if course.Closed {
		s.Close()
	}
	if s.closed {
		return
	}
	s.addNeighbours(now, course.Before, false)
	s.addNeighbours(now, course.After, true)
	s.Tick(now)
	if course.Life == s.life {
		s.takeDeals()
	}
}

// takeDeals takes the microbatches of the course that have not been taken before.
func (s *Station) takeDeals() {
	for _, deal := range s.course.Deals {
		for number := max(deal.From, s.next); number < deal.To && s.taken < int(s.course.Pipeline.Microbatches); number++ {
			s.take(&microbatch{number: number})
			s.next = number + 1
		}
	}
}

// Close ends the step's microbatches here. Those that are unfinished are lost.
func (s *Station) Close() {
	if slices.ContainsFunc(s.held, func(m *microbatch) bool { return m.phase == backward }) {
		s.desk.noteStandstill(s.tickedAt)
		s.stoodStillS = s.desk.stoodS
	}
	// Later stages have counted these. The one that is with the trainer will still count here.
	if slices.ContainsFunc(s.held, func(m *microbatch) bool { return m.phase == backward && m != s.desk.current && !s.isLast() }) {
		s.lostAt = cmp.Or(s.lostAt, s.id)
	}
	for _, m := range slices.Clone(s.held) {
		s.noteLossAt(m)
		s.lose(m)
	}
	s.closed, s.neighbours = true, nil
	s.waiting.Set(0)
}

// Receive takes a frame from a connection to the peer hop. It does not keep the payload.
// It reports whether there may be anything new to do.
func (s *Station) Receive(now time.Time, hop uint64, f wire.Frame) (news bool) {
	// Whatever is of another plan or step is refused. If it was only early, it will be sent again.
	if s.closed || s.course == nil || f.Plan != s.course.Plan || f.Step != s.course.Step {
		return false
	}
	if f.To != s.id {
		if f.From == hop {
			s.uplink.relay(now, f)
		}
		return true
	}
	switch n := s.neighbour(f.From, f.Kind == wire.Gradient || (f.Kind == wire.Note && f.Chunk != goesForward)); {
	case n == nil || !n.unwrap(hop, &f):
	case f.Kind == wire.Note:
		s.readNote(now, n, f.Payload)
	case n.life != 0 && f.Name == s.life^n.life:
		n.heardAt, n.owesEcho = now, hop != n.id
		s.assemble(now, n, f)
		return n.arriving[f.Attempt] == nil
	}
	return true
}

// Tick lets time pass.
func (s *Station) Tick(now time.Time) {
	if now.Sub(s.tickedAt) > quietAfter {
		s.excuse(now)
	}
	s.tickedAt = now
	s.uplink.forget(now)
	if s.closed || s.course == nil {
		return
	}
	s.countWaiting()
	if s.begunAt.IsZero() && s.desk.step == s.course.Step {
		s.begunAt = now
		s.excuse(now)
	}
	for _, n := range s.neighbours {
		// Notes may be long in crossing a full relay, and to begin a parcel anew would only fill it more.
		if gone := s.isGone(now, n); n.after && now.Sub(n.heardAt) > quietAfter && (gone || !n.isRelayed()) {
			s.withdraw(n, gone)
		}
	}
	if s.canWork(now, false) {
		s.openAt = now
	}
	load := s.load(now, false)
	s.shed(now, load)
	s.early = s.early || (s.course.Released && s.desk.serves(s.course) && s.isDrained())
	if s.closesRing() {
		load = s.load(now, true) // only the stage before reads it
	}
	for _, n := range s.neighbours {
		s.writeNote(now, n, load)
	}
}

// excuse makes sure that the station's own pause, or its wait for the step, is not held against its neighbours.
func (s *Station) excuse(now time.Time) {
	s.openAt = now
	for _, n := range s.neighbours {
		n.heardAt = now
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
	for _, n := range s.neighbours {
		visit(n.hop, n.hopAddress)
	}
	for _, n := range slices.Concat(s.course.GetBefore(), s.course.GetAfter()) {
		visit(n.Hop, n.HopAddress) // kept warm for the next step
	}
}

// IsEmpty reports whether the station holds no microbatch.
func (s *Station) IsEmpty() bool { return len(s.held) == 0 }

// isDrained reports whether it holds no microbatch, and none has been dealt or has begun to arrive.
func (s *Station) isDrained() bool {
	dealt := s.course.Life == s.life && slices.ContainsFunc(s.course.Deals, func(deal *pb.Course_Deal) bool { return deal.To > s.next })
	arriving := slices.ContainsFunc(s.neighbours, func(n *neighbour) bool { return len(n.arriving) > 0 })
	return s.IsEmpty() && s.desk.current == nil && !dealt && !arriving
}

// isLast reports whether microbatches go no further than this stage.
func (s *Station) isLast() bool {
	return s.course.Stage+1 == s.course.Stages && !s.course.Pipeline.Ring
}

// closesRing reports whether the microbatches that come from the stage before are here for their loss.
func (s *Station) closesRing() bool { return s.course.Stage == 0 && s.course.Pipeline.Ring }
