package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	// A new conductor waits this long for a stage's peers to say what they were doing.
	recoverWithin = time.Second
	// Thousands take longer. For each of them it waits up to this long, while they still do.
	recoverPerPeer = 500 * time.Microsecond
)

// A legacy is what the ledger held of the open round at the takeover. The clock and the membership may be nil.
type legacy struct {
	clock      *commit.Clock
	membership *pb.Membership
	at         time.Time    // when the clock was written
	reachedAt  time.Time    // when this conductor first had a report from the stage
	shown      *pb.Schedule // the newest that it has seen
	shownAt    time.Time
	hosts      map[uint64]*pb.Host // of those who had voted
}

// beginRecovery is for the step that is open at a takeover. A receipt may have to name a peer before it is heard.
func (s *stage) beginRecovery() {
	if len(s.seats) > 0 {
		s.phase = recovering
	}
	for _, member := range s.last.GetMembers() {
		if seat := s.seatOf[member.Id]; seat != nil {
			seat.name, seat.handedInFor = member.Name, s.last.Step
		}
	}
	s.takeNames(s.last)
}

// readRecord finds the stage's open round in the ledger's record.
func (s *stage) readRecord(now time.Time, record *pb.RoundRecord, at time.Time) {
	s.legacy.at = at
	for _, c := range record.GetClocks() {
		if !s.isAt(c.Plan, c.Stage, c.Step) {
			continue
		}
		s.rounds = rounds{c.CalledOffMs, int(c.Repaired)}
		if !c.Stands {
			s.legacy.clock = &commit.Clock{Elapsed: time.Duration(c.ElapsedMs) * time.Millisecond}
			for _, granted := range c.GrantedMs {
				s.legacy.clock.Granted = append(s.legacy.clock.Granted, time.Duration(granted)*time.Millisecond)
			}
			s.round.ResumeClock(now, *s.legacy.clock, now.Sub(at))
		}
	}
	for _, m := range record.GetMemberships() {
		if s.isOwn(m.Schedule) {
			s.legacy.membership = m
		}
		if int(m.Schedule.GetStage()) != s.index {
			continue
		}
		if m.Schedule.GetStep() == s.step {
			s.inheritVotes(m)
		}
		s.tellCrews(m, (*crew.Crew).Inherit)
	}
}

// inheritVotes counts what earlier conductors were shown. Those who showed it may never be heard again.
func (s *stage) inheritVotes(m *pb.Membership) {
	bound, _, _ := vector.ParseSet(m.SketchedSeats)
	s.legacy.hosts = map[uint64]*pb.Host{}
	for _, camp := range m.Camps {
		for _, place := range camp.Places {
			s.legacy.hosts[place.Id] = place.Host
		}
		for _, was := range camp.Voters {
			seat := s.seatOf[was.Id]
			s.ballot.Vote(was.Id, was.Ticket, was.Name, camp.Sketch, m == s.legacy.membership && seat != nil && bound.Has(seat.index))
		}
	}
}

// recover carries on with what the stage's peers were doing under the last conductor, so that nobody sends
// anything twice. Of their word it takes only a schedule that a coordinator has sealed, and that is newer than the
// ledger's. It may enlist other stages' peers, so none may be at work meanwhile.
func (s *stage) recover(now time.Time) {
	if s.phase != recovering {
		return
	}
	newest := s.newestSchedule()
	if s.has(func(seat *seat) bool { return seat.last != nil }) {
		s.legacy.reachedAt = cmp.Or(s.legacy.reachedAt, now)
	}
	if newest != nil && (s.legacy.shown == nil || allreduce.Newer(newest.Schedule, s.legacy.shown)) {
		s.legacy.shown, s.legacy.shownAt = newest.Schedule, now
	}
	if s.legacy.reachedAt.IsZero() && s.legacy.clock != nil {
		s.round.ResumeClock(now, *s.legacy.clock, now.Sub(s.legacy.at)) // a stage has no leader until one has heard it
	}
	if !s.awaitsPeers(now, newest) {
		s.endRecovery(now, newest)
	}
}

// newestSchedule is that of the open round, by the ledger or by any peer, or nil.
func (s *stage) newestSchedule() (newest *allreduce.Schedule) {
	consider := func(m *pb.Schedule) {
		if s.isOwn(m) && (newest == nil || allreduce.Newer(m, newest.Schedule)) {
			if schedule, err := allreduce.Read(m, s.chunkValues); err == nil {
				newest = schedule
			}
		}
	}
	consider(s.legacy.membership.GetSchedule())
	for _, seat := range s.seats {
		consider(seat.hello.GetSchedule())
	}
	return newest
}

// awaitsPeers reports whether too few have said what they were doing, and more may yet.
func (s *stage) awaitsPeers(now time.Time, newest *allreduce.Schedule) bool {
	heard := s.count(func(seat *seat) bool { return seat.hello != nil })
	// Under churn some seat is always dead, and nearly all members are as good as all: they show one schedule.
	unheard := s.count(func(seat *seat) bool { return seat.hello == nil && (newest == nil || newest.IsMember(seat.index)) })
	// A peer that is heard but cannot hear never says hello. A rollback voids whatever they were doing, and they may all have left.
	rollback, _ := s.registrar.Rollback(s.index)
	mayYetHear := heard == 0 && rollback == nil && !s.isSilent(now) && now.Sub(cmp.Or(s.legacy.reachedAt, now)) < recoverWithin
	return 10*unheard > heard && (s.awaitsHellos(now) || mayYetHear)
}

// endRecovery takes up the round from its newest schedule, if it has one.
func (s *stage) endRecovery(now time.Time, newest *allreduce.Schedule) {
	s.phase = working
	for _, was := range s.last.GetDropped() {
		if v := s.volunteers[was.Id]; v != nil && v.seatedIn == s && v.last == nil && was.Reason <= pb.Drop_REASON_LEFT {
			v.ExcusedAt, v.ReportedAt = time.Time{}, now.Add(-2*commit.SilentAfter) // it was gone before, and is not waited for again
		}
	}
	if newest != nil {
		s.adopt(now, newest)
	}
	s.seekSecond(now)
	s.awaitMachines(now)
	if at := s.firstHandIn(); !at.IsZero() && !s.started() && !s.isPipelined() {
		s.round.ResumeClock(s.bornAt, commit.Clock{}, s.bornAt.Sub(at)) // the last conductor was lost before its first record
	}
	if s.started() {
		s.start(now, s.round.StartedAt())
		s.reprieve(now)
	} else if s.isPipelined() && (s.round.Attempt() > 1 || s.has((*seat).Known)) {
		s.start(now, time.Time{}) // it was under way, so a retry must be a new attempt
	}
	for _, seat := range s.seats {
		s.noteHandIn(now, seat)
	}
}

// firstHandIn is when a member first handed in, by its own word, or zero if none has.
func (s *stage) firstHandIn() (first time.Time) {
	for _, seat := range s.seats {
		at := cmp.Or(s.legacy.shownAt, s.bornAt) // it may never say again, and the last conductor may have outlived its term
		if h := seat.handIn(); h.GetId() != 0 {
			at = seat.ReportedAt.Add(-time.Duration(h.AgeMs) * time.Millisecond)
		} else if !seat.Known() {
			continue
		}
		if seat.isMember() && (first.IsZero() || at.Before(first)) {
			first = at
		}
	}
	return first
}

func (c *commons) awaitsHellos(now time.Time) bool {
	age, pouringIn := now.Sub(c.bornAt), now.Sub(c.introducedAt) < paceEvery
	return age < recoverWithin || (pouringIn && age < time.Duration(len(c.volunteers))*recoverPerPeer)
}

func (s *stage) isOwn(m *pb.Schedule) bool {
	const mostAttempts = 1 << 20 // one beyond is made up, and might not fit in a frame
	if m == nil || m.Attempt > mostAttempts || len(m.Seats) < len(s.seats) {
		return false
	}
	isCodedAlike := m.Values == uint64(s.layout.Values) && (m.ResultBits > 0) == s.hasTarget() && allreduce.ReadSpan(m.Exact) == s.exact()
	isSame := func(seat *seat, was *pb.Seat) bool {
		return was.GetId() == seat.id && int(was.GetGroup()) == seat.group
	}
	return s.isAt(m.Plan, m.Stage, m.Step) && isCodedAlike && slices.EqualFunc(s.seats, m.Seats[:len(s.seats)], isSame)
}

func (s *stage) isAt(plan uint64, index uint32, step uint64) bool {
	return plan == s.plan.GetVersion() && int(index) == s.index && step == s.step
}

func (s *stage) adopt(now time.Time, schedule *allreduce.Schedule) {
	record := s.legacy.membership
	closed := record.GetClosed() && record.Schedule.Attempt == schedule.Attempt
	handover := commit.Handover{Attempt: schedule.Attempt, Closed: closed, Codings: schedule.Codings[:len(s.seats)], ResultBits: schedule.Layout.Bits, Refined: s.boundsNoise()}
	for i, seat := range s.seats {
		was := schedule.Seats[i]
		reason := was.Drop.GetReason()
		seat.drop, seat.droppedAt, seat.norm = was.Drop, now, was.Norm
		seat.loss, seat.partError = was.Loss, was.PartError
		seat.keep(was.Contributions)
		if reason != pb.Drop_REASON_RESTING && seat.rests() {
			seat.repose.Wake(s.plans.Newest()) // as the last conductor did
		}
		if reason == pb.Drop_REASON_SILENT {
			seat.presumedAt = s.bornAt // the last conductor may only have presumed it gone
		}
		// The sketches, norms or digests that showed it may not be heard again. A peer's own refusal comes before the hand-in's name.
		if reason == pb.Drop_REASON_DIVERGED || (reason == pb.Drop_REASON_BAD_INPUT && was.HandIn != 0) {
			seat.rejected = was.Drop
		}
		handover.Seats = append(handover.Seats, commit.Inherited{
			Contribution: allreduce.Contribution{HandIn: was.HandIn, Weight: was.Weight}, Dropped: was.Drop != nil, Rejected: seat.rejected != nil,
		})
		if was.Attends {
			seat.role = witness
			if slices.ContainsFunc(schedule.Slices, func(slice *pb.Slice) bool { return slice.Owner == seat.id }) {
				seat.role, seat.wasReserve = reserve, true
			}
		}
		seat.listens = reason == pb.Drop_REASON_CATCHING_UP && s.mayListen(seat)
		seat.absent = reason == pb.Drop_REASON_NO_HAND_IN
		seat.quarantined = reason == pb.Drop_REASON_TOO_SLOW
		seat.inherit(was)
	}
	s.round.Resume(handover)
	for _, guest := range schedule.Seats[len(s.seats):] {
		v := s.volunteer(now, guest.Id)
		v.inherit(guest)
		s.enlist(now, v)
	}
	s.slices, s.mirrors = slices.Concat(schedule.Owners...), slices.Concat(schedule.Mirrors...)
	s.disturbedAt = now
	s.inherited, s.revisedAt = true, now.Add(reviseEvery) // until it has heard how far they are, all seems unsent
	s.reroute(now)
}

// inherit takes what the last conductor's schedule says of a peer, until the peer is heard.
func (v *volunteer) inherit(was *pb.Seat) {
	v.detour.Open = was.Address != "" // if it turns out to need one
	if v.last == nil {
		v.name, v.last = was.Name, &pb.Report{Address: was.Address}
	}
}
