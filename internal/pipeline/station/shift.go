package station

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// A Shift is the station's part in one step.
type Shift struct {
	*Station
	desk   sitting
	asked  bool       // a trainer has asked for the step's microbatches, or for their end
	sketch *pb.Sketch // of the state on which its tasks are done
	// showing tells that sitting from the peer's others, in any life.
	showing uint64

	work
}

// work is all of a shift that belongs to one key.
type work struct {
	cleared    bool // the conductor has the sketch
	course     *pb.Course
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
	takenAgain           int    // for their loss, in the first stage of a ring
	lostAt               uint64 // see pb.Shift
	declines, hasCounted bool
	accounts
}

// Course is the one that the shift follows. A nil shift has none.
func (s *Shift) Course() *pb.Course {
	if s == nil {
		return nil
	}
	return s.course
}

// follow refuses a course that has been superseded. After an abort, a step that was ahead begins anew, but never the reverse.
func (s *Shift) follow(now time.Time, course *pb.Course) {
	old := cmp.Or(s.course, course)
	if course.Plan < old.Plan || (course.Ahead && !old.Ahead) || (course.Provisional && !old.Provisional) {
		return
	}
	if pipeline.KeyOf(course) != pipeline.KeyOf(s.course) || s.course == nil {
		s.close()
		if s.desk.turn(course); !s.desk.serves() {
			s.sketch = nil
		}
		s.work = work{lives: map[uint64]uint64{}}
	}
	s.course, s.cleared = course, s.cleared || course.Cleared == s.showing
	maps.Copy(s.lives, course.Lives)
	s.bar(course.Barred)
	if course.Closed {
		s.close()
	}
	if s.closed {
		return
	}
	if s.taken > 0 {
		s.noteRate(course.Rate)
	}
	s.addNeighbours(now, course.Before, false)
	s.addNeighbours(now, course.After, true)
	s.Tick(now)
	if course.Life == s.life {
		s.takeRepeats()
		s.takeDeals()
	}
}

// mayBeDealt bounds what a course can make the station hold. Each microbatch may come a second time.
func (s *Shift) mayBeDealt() bool { return s.taken < 2*int(s.course.Pipeline.Microbatches) }

// takeDeals takes the microbatches of the course that have not been taken before.
func (s *Shift) takeDeals() {
	for _, deal := range s.course.Deals {
		for number := max(deal.From, s.next); number < deal.To && s.mayBeDealt(); number++ {
			s.take(&microbatch{number: number})
			s.next = number + 1
		}
	}
}

// close ends the step's microbatches here. Those that are unfinished are lost.
func (s *Shift) close() {
	// Later stages have counted these. One that is with the trainer will still count here.
	if slices.ContainsFunc(s.held, func(m *microbatch) bool { return m.phase == backward && !m.withTrainer && !s.isLast() }) {
		s.lostAt = cmp.Or(s.lostAt, s.id)
	}
	for _, m := range slices.Clone(s.held) {
		s.noteLossAt(m)
		s.lose(m)
	}
	s.closed, s.neighbours = true, nil
	s.countWaiting()
}

// receive takes a frame of the shift's key.
func (s *Shift) receive(now time.Time, hop uint64, f wire.Frame) (news bool) {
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

func (s *Shift) tick(now time.Time) {
	s.countWaiting()
	if s.begunAt.IsZero() && s.asked {
		s.begunAt = now
		s.excuse(now)
	}
	for _, n := range s.neighbours {
		// Notes may be long in crossing a full relay, and to begin a parcel anew would only fill it more.
		if n.after && now.Sub(n.heardAt) > quietAfter && (s.isSilent(now, n) || !n.isRelayed()) {
			s.withdraw(n, false)
		}
	}
	if s.canWork(now, false) {
		s.openAt = now
	}
	load := s.load(now, false)
	s.shed(now, load)
	s.early = s.early || (s.course.Released && s.desk.serves() && s.isDrained())
	if s.closesRing() {
		load = s.load(now, true) // only the stage before reads it
	}
	for _, n := range s.neighbours {
		s.writeNote(now, n, load)
	}
}

// excuse makes sure that the station's own pause, or its wait for the step, is not held against its neighbours.
func (s *Shift) excuse(now time.Time) {
	s.openAt = now
	for _, n := range s.neighbours {
		n.heardAt = now
	}
}

// isBusy reports whether the step's microbatches may be moving.
func (s *Shift) isBusy() bool { return !s.closed && !s.begunAt.IsZero() }

func (s *Shift) isOver() bool { return s.closed || s.early }

// IsEmpty reports whether the shift holds no microbatch.
func (s *Shift) IsEmpty() bool { return len(s.held) == 0 }

// isDrained reports whether it holds no microbatch, and none has been dealt or has begun to arrive.
func (s *Shift) isDrained() bool {
	dealt := s.course.Life == s.life && slices.ContainsFunc(s.course.Deals, func(deal *pb.Course_Deal) bool { return deal.To > s.next })
	arriving := slices.ContainsFunc(s.neighbours, func(n *neighbour) bool { return len(n.arriving) > 0 })
	return s.IsEmpty() && s.oldestTask() == nil && !dealt && !arriving
}

// isLast reports whether microbatches go no further than this stage.
func (s *Shift) isLast() bool {
	return s.course.Stage+1 == s.course.Stages && !s.course.Pipeline.Ring
}

// closesRing reports whether the microbatches that come from the stage before are here for their loss.
func (s *Shift) closesRing() bool { return s.course.Stage == 0 && s.course.Pipeline.Ring }
