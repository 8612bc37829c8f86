package member

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A step is one round under one plan. Parts outlive its attempts; means and the result do not.
type step struct {
	*allreduce.Schedule
	member *Member
	me     int
	begun  time.Time // when the wait for neighbours began
	over   bool

	store      PartStore
	partsFull  bool
	input      *handIn    // nil unless this peer's own hand-in is the one that counts
	preview    *handIn    // one that is still being inspected
	parts      []pile     // by seat
	streams    []*stream  // by seat; nil where nothing was ever exchanged
	partsFirst bool       // see pb.Pace
	toldLost   vector.Set // the seats that have been sent a Lost

	means         []pile // by group
	result        *Result
	drafts        []*draft // the newest first
	conflict      bool
	resultSquares squares
	ownErrors     distortions // of this peer's parts that were coded at a rate
	meansErrors   distortions // of the groups' means, as they count in the result
	sample        sample
	recoded       vector.Set // the chunks whose codings were the last to change
	recodedOwn    vector.Set // the same, of this peer's own coding

	mirroredFirst vector.Set   // the seats whose parts owners copy
	refusesCopies bool         // the part store has no room for them
	mirrorsAll    bool         // and after those, the others'
	mirrorDuty    []vector.Set // by group: the chunks that this peer mirrors
	mirrorStreams []*stream    // to this peer's own mirrors

	duty      []vector.Set // by group: the chunks that this peer owns
	dutyOrder []task
	tasks     []task // chunks that may have become ready
	lostTasks []task // whose mean the part store lost; they wait for a tick, as it may lose them again
	sweptAt   time.Time
	bench
	blend   blend
	scratch []byte

	// These are for jobs.
	delegates   bool
	busy        map[task]bool
	reduced     []task // whose combinations come before other tasks
	arrivals    []*arrival
	ahead       map[int]*codedAhead // by chunk, under the present schedule and input
	mayCodeMore bool
}

// A pile is the chunks in the part store that came from one member, or from one group.
type pile struct {
	allreduce.Contribution // for a group: its tag and its total weight
	chunks                 vector.Set
	squares                squares
}

func (p *pile) has(chunk int) bool { return p.Known() && (p.Weight == 0 || p.chunks.Has(chunk)) }

// A task is one chunk of one group.
type task struct{ group, chunk int }

func newStep(now time.Time, m *Member, schedule *allreduce.Schedule, me int) *step {
	return &step{
		member: m, me: me, begun: now, store: m.storage.NewPartStore(),
		parts: make([]pile, len(schedule.Seats)), streams: make([]*stream, len(schedule.Seats)),
		Schedule: schedule, delegates: m.delegatesIn(schedule), busy: map[task]bool{}, ahead: map[int]*codedAhead{},
	}
}

// follow moves to another schedule of the same step, keeping all that is still good.
func (s *step) follow(now time.Time, schedule *allreduce.Schedule) {
	old := s.Schedule
	s.Schedule, s.sample.shares = schedule, nil
	if s.over {
		return
	}
	s.parts = append(s.parts, make([]pile, len(schedule.Seats)-len(s.parts))...) // guests may have been added
	s.streams = append(s.streams, make([]*stream, len(schedule.Seats)-len(s.streams))...)
	s.means = append(s.means, make([]pile, len(schedule.Members)-len(s.means))...)
	sameAttempt := old != schedule && old.SameAttempt(schedule)
	if !sameAttempt {
		s.beginAttempt(now, old.Attempt)
	}
	if schedule.Voids(old) {
		s.dropDrafts(anyDraft) // bad bytes that were made to fit their checksum would outlast a correction
	}
	resumed := !sameAttempt && s.resume()
	s.recode(old)
	for seat, given := range schedule.Seats {
		named := allreduce.Contribution{HandIn: given.HandIn, Weight: given.Weight}
		if held := s.parts[seat]; named.Known() && named != held.Contribution {
			s.parts[seat] = pile{Contribution: named}
			if held.Known() {
				s.conflict = s.conflict || sameAttempt
				s.tell(seat, wire.Lost)
				s.forgetSent(seat)
			}
		}
	}
	s.distrustRefused()
	mirrored := s.mirrorDuty
	s.takeDuty()
	s.contribute()
	moved := !slices.EqualFunc(old.Owners, schedule.Owners, slices.Equal)
	tellsAll := resumed || (moved && ((sameAttempt && s.result != nil) || s.ownsAnyOf(mirrored)))
	tellsOwners := (moved || !sameAttempt) && len(s.drafts) > 0 && !s.Layout.IsPlain()
	for seat, stream := range s.streams {
		if stream != nil && schedule.Works(seat) && (tellsAll || (tellsOwners && len(stream.theirs) > 0)) {
			s.tell(seat, wire.Have) // so that the results, drafts and copies that are here are not moved again
		}
	}
}

// ownsAnyOf takes a set of chunks for each group.
func (s *step) ownsAnyOf(chunks []vector.Set) bool {
	return slices.ContainsFunc(s.dutyOrder, func(t task) bool { return t.group < len(chunks) && chunks[t.group].Has(t.chunk) })
}

func (s *step) beginAttempt(now time.Time, ended uint32) {
	s.keepDraft(&draft{Result: s.result, squares: s.resultSquares, sample: s.sample, attempt: ended, endedAt: now})
	s.means, s.result, s.resultSquares, s.conflict = make([]pile, len(s.Members)), nil, nil, false
	s.sample, s.meansErrors = sample{secret: uint64(now.UnixNano())}, nil
	for _, stream := range s.streams {
		if stream != nil {
			stream.results, stream.means, stream.standsIn = nil, nil, false
		}
	}
}

func (s *step) end() {
	s.over = true
	s.store.Close()
	s.dropDrafts(anyDraft)
	s.member.cache.retire(s.result, true)
}

// ownedBy lists the chunks that a seat owns for a group.
func (s *step) ownedBy(seat, group int) (chunks []int) {
	for _, slice := range s.Owners[group] {
		if slice.Owner == seat {
			for chunk := slice.From; chunk < slice.To; chunk++ {
				chunks = append(chunks, chunk)
			}
		}
	}
	return chunks
}

// takeDuty works out which chunks this peer owns.
func (s *step) takeDuty() {
	s.duty, s.dutyOrder = make([]vector.Set, len(s.Owners)), nil
	var all []int
	for group := range s.Owners {
		for _, chunk := range s.ownedBy(s.me, group) {
			s.duty[group].Add(chunk)
			all = append(all, chunk)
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
// One that replaces another waits until a schedule names it.
func (s *step) contribute() {
	s.input = nil
	if h := s.member.handIns[s.Step]; h != nil && h.Weight > 0 && h.layout != s.Layout.Plain() {
		s.member.Withdraw(s.Step)
		s.member.Refuse(h.at, s.Step, errOtherStage)
	}
	own := &s.parts[s.me]
	counts := func(h *handIn) bool { return h.Known() && (!own.Known() || own.Contribution == h.Contribution) }
	for h := s.member.handIns[s.Step]; h != nil && s.input == nil; h = h.before {
		if counts(h) {
			s.input = h
		}
	}
	if s.input == nil && s.preview != nil && s.isQuantized() && counts(s.preview) {
		s.input = s.preview
	}
	if s.input != nil {
		own.Contribution = s.input.Contribution
	}
	s.namePreviews()
	s.tasks = slices.Clone(s.dutyOrder)
	s.routeAll()
}

// failed reports whether storage refused a chunk, and has the conductor told that this peer had better own nothing.
func (s *step) failed(err error) bool {
	s.partsFull = s.partsFull || err != nil
	return err != nil
}

func (s *step) finished() vector.Set {
	if s.result == nil {
		return nil
	}
	return s.result.have
}
