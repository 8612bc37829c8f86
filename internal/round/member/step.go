package member

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/round"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/wire"
)

// A step is one round under one plan. Parts outlive its attempts; means and the result do not.
type step struct {
	*round.Schedule
	member *Member
	me     int
	begun  time.Time // when the wait for neighbours began
	over   bool

	stash     Stash
	stashFull bool
	input     *handIn   // nil unless this peer's own hand-in is the one that counts
	parts     []holding // by seat
	streams   []*stream // by seat; nil where nothing was ever exchanged

	means         []holding // by group
	result        *Result
	conflict      bool
	resultSquares squares

	duty      []vector.Set // by group: the chunks that this peer owns
	dutyOrder []task
	tasks     []task // chunks that may have become ready
	lostTasks []task // whose mean the stash lost; they wait for a tick, as it may lose them again
	sweptAt   time.Time
	mean      vector.Mean
	scratch   []byte
}

// A holding is the chunks in the stash that came from one member, or from one group.
type holding struct {
	round.Contribution // for a group: its tag and its total weight
	chunks             vector.Set
	squares            squares
}

func (h *holding) has(chunk int) bool { return h.Known() && (h.Weight == 0 || h.chunks.Has(chunk)) }

// A task is one chunk of one group.
type task struct{ group, chunk int }

func newStep(now time.Time, m *Member, schedule *round.Schedule, me int) *step {
	return &step{
		member: m, me: me, begun: now, stash: m.storage.NewStash(),
		parts: make([]holding, len(schedule.Seats)), streams: make([]*stream, len(schedule.Seats)),
		Schedule: schedule, mean: vector.Mean{Codec: schedule.Layout.Codec},
	}
}

// follow moves to another schedule of the same step, keeping all that is still good.
func (s *step) follow(schedule *round.Schedule) {
	old := s.Schedule
	s.Schedule = schedule
	if s.over {
		return
	}
	sameAttempt := old != schedule && old.SameAttempt(schedule)
	if !sameAttempt {
		s.beginAttempt()
	}
	for seat, given := range schedule.Seats {
		named := round.Contribution{HandIn: given.HandIn, Weight: given.Weight}
		if held := s.parts[seat]; named.Known() && named != held.Contribution {
			s.parts[seat] = holding{Contribution: named}
			if held.Known() {
				s.conflict = s.conflict || sameAttempt
				s.tell(seat, wire.Lost)
			}
		}
	}
	s.takeDuty()
	s.contribute()
	if sameAttempt && s.result != nil && !slices.EqualFunc(old.Owners, schedule.Owners, slices.Equal) {
		for seat, stream := range s.streams {
			if stream != nil && schedule.IsMember(seat) {
				s.tell(seat, wire.Have) // so that finished chunks which changed hands are not moved again
			}
		}
	}
}

func (s *step) beginAttempt() {
	s.member.archive.shelve(s.result, false)
	s.means, s.result, s.resultSquares, s.conflict = make([]holding, len(s.Members)), nil, nil, false
	for _, stream := range s.streams {
		if stream != nil {
			stream.results, stream.means, stream.standsIn = nil, nil, false
		}
	}
}

func (s *step) end() {
	s.over = true
	s.stash.Close()
	s.member.archive.shelve(s.result, true)
}

// takeDuty works out which chunks this peer owns.
func (s *step) takeDuty() {
	s.duty, s.dutyOrder = make([]vector.Set, len(s.Owners)), nil
	var all []int
	for group, owners := range s.Owners {
		for _, slice := range owners {
			for chunk := slice.From; slice.Owner == s.me && chunk < slice.To; chunk++ {
				s.duty[group].Add(chunk)
				all = append(all, chunk)
			}
		}
	}
	s.SortByTurn(all)
	for _, chunk := range slices.Compact(all) {
		for group, duty := range s.duty {
			if duty.Has(chunk) {
				s.dutyOrder = append(s.dutyOrder, task{group, chunk})
			}
		}
	}
}

// contribute puts this peer's own hand-in to work, unless the schedule counts one from an earlier life.
func (s *step) contribute() {
	s.input = nil
	own := &s.parts[s.me]
	if h := s.member.handIns[s.Step]; h != nil && h.Known() && (!own.Known() || own.Contribution == h.Contribution) {
		s.input, own.Contribution = h, h.Contribution
	}
	s.tasks = slices.Clone(s.dutyOrder)
	s.routeAll()
}

// isBefore reports whether a frame belongs to a schedule that has not arrived yet.
func (s *step) isBefore(f wire.Frame) bool {
	if f.Plan != s.Plan || f.Step != s.Step {
		return f.Plan >= s.Plan && f.Step >= s.Step
	}
	return f.Kind != wire.Part && f.Attempt > s.Attempt
}

func (s *step) receive(now time.Time, from uint64, f wire.Frame) {
	seat, seated := s.Seat(from)
	if !seated || seat == s.me {
		return
	}
	if vector.Checksum(f.Payload) != f.Checksum {
		s.tell(seat, wire.Lost)
		return
	}
	stream := s.stream(seat)
	if f.Kind == wire.Have || f.Kind == wire.Lost {
		s.hear(now, stream, f)
		return
	}
	stream.heardAt, stream.reminders = now, 0
	chunk := int(f.Chunk)
	sizeBytes := s.Layout.Size(chunk)
	if f.Kind != wire.Result && f.Weight == 0 {
		sizeBytes = 0
	}
	// A frame without a name would leave its chunk to pass for one of the next name heard.
	if chunk >= s.Layout.Chunks() || len(f.Payload) != sizeBytes || f.Name == 0 {
		return
	}
	current := f.Attempt == s.Attempt && s.IsMember(seat) && s.IsMember(s.me)
	switch group := int(f.Group); {
	case f.Kind == wire.Part && round.CheckWeight(s.Bounds, f.Weight) == nil:
		s.receivePart(seat, chunk, f)
	case f.Kind != wire.Part && current && s.isHearsay(seat, f):
		s.member.keepEarly(from, f) // the next schedule may bear it out
	case f.Kind == wire.Mean && current && group < len(s.means) && f.Weight >= 0 && !math.IsInf(f.Weight, 0):
		s.receiveMean(group, chunk, f)
	case f.Kind == wire.Result && current:
		stream.results.Add(chunk)
		s.finish(chunk, f.Name, f.Payload)
	}
}

func (s *step) receivePart(seat, chunk int, f wire.Frame) {
	held, named := &s.parts[seat], round.Contribution{HandIn: f.Name, Weight: f.Weight}
	if !held.Known() {
		held.Contribution = named
		if f.Weight == 0 {
			s.tasks = slices.Clone(s.dutyOrder)
		}
	}
	if held.Contribution != named {
		// A restarted trainer. If the conductor has not said which hand-in counts, it must.
		s.conflict = s.conflict || (s.Seats[seat].HandIn == 0 && s.IsMember(seat))
		return
	}
	if held.has(chunk) {
		return
	}
	if s.failed(s.stash.Put(Key{seat, chunk}, f.Payload, f.Checksum)) {
		return
	}
	held.chunks.Add(chunk)
	if s.isReady(s.GroupOf(seat), chunk) {
		s.tasks = append(s.tasks, task{s.GroupOf(seat), chunk})
	}
}

func (s *step) receiveMean(group, chunk int, f wire.Frame) {
	if !s.keepMean(group, chunk, round.Contribution{HandIn: f.Name, Weight: f.Weight}, f.Payload) {
		return
	}
	for mine, duty := range s.duty {
		if duty.Has(chunk) {
			s.tasks = append(s.tasks, task{mine, chunk})
		}
	}
}

// failed reports whether storage refused a chunk, and has the conductor told that this peer had better own nothing.
func (s *step) failed(err error) bool {
	s.stashFull = s.stashFull || err != nil
	return err != nil
}

func (s *step) finished() vector.Set {
	if s.result == nil {
		return nil
	}
	return s.result.have
}

func (s *step) progress() *pb.Progress {
	p := &pb.Progress{ResultsMissing: uint32(s.Layout.Chunks()), Conflict: s.conflict, StashFull: s.stashFull}
	if r := s.result; r != nil {
		p.Tag, p.ResultsMissing = r.tag, uint32(r.missing)
		if r.whole() {
			p.Digest, p.OnDisk, p.DiskFailed = slices.Clone(r.digest[:]), r.OnDisk, r.DiskFailed
			p.Testimony = s.testimony()
		}
	}
	for seat, stream := range s.streams {
		if stream == nil || !s.IsMember(seat) {
			continue
		}
		parts, results := s.unsent(stream)
		meansMissing, resultsMissing := s.awaited(stream)
		if missing := s.partsMissing(seat); parts+results+missing+meansMissing+resultsMissing > 0 {
			p.Flows = append(p.Flows, &pb.Progress_Flow{
				Seat: uint32(seat), PartsUnsent: uint32(parts), ResultsUnsent: uint32(results),
				PartsMissing: uint32(missing), MeansMissing: uint32(meansMissing), ResultsMissing: uint32(resultsMissing),
			})
		}
	}
	if missing := s.partsMissing(s.me); missing > 0 && s.input == nil {
		p.Flows = append(p.Flows, &pb.Progress_Flow{Seat: uint32(s.me), PartsMissing: uint32(missing)})
	}
	return p
}

// partsMissing counts the chunks that this owner cannot finish for want of a member's part.
func (s *step) partsMissing(seat int) int {
	group, held := s.GroupOf(seat), s.parts[seat]
	if held.Known() && held.Weight == 0 {
		return 0
	}
	return s.duty[group].CountWithout(held.chunks, s.means[group].chunks, s.finished())
}
