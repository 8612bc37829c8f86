package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A new conductor waits this long for a stage's peers to say what they were doing.
	recoverWithin = time.Second
	// Thousands take longer. For each of them it waits up to this long, while they still do.
	recoverPerPeer = 500 * time.Microsecond
)

// recover carries on with what the stage's peers were doing under the last conductor, so that nobody sends
// anything twice. It reports whether the stage is ready to be conducted.
func (s *stage) recover(now time.Time) bool {
	var newest *allreduce.Schedule
	heard := 0
	for _, seat := range s.seats {
		if seat.hello == nil {
			continue
		}
		heard++
		if m := seat.hello.Schedule; s.isOwn(m) && (newest == nil || allreduce.Newer(m, newest.Schedule)) {
			if schedule, err := allreduce.Read(m, s.chunkValues); err == nil {
				newest = schedule
			}
		}
	}
	// Under churn some seat is always dead, and nearly all members are as good as all: they show one schedule.
	unheard := 0
	for _, seat := range s.seats {
		if seat.hello == nil && (newest == nil || newest.IsMember(seat.index)) {
			unheard++
		}
	}
	if 10*unheard > heard && (s.awaitsHellos(now) || (heard == 0 && !s.isSilent(now))) {
		return false
	}
	s.recovering = false
	for _, was := range s.last.GetDropped() {
		if v := s.volunteers[was.Id]; v != nil && v.seatedIn == s && v.hello == nil && was.Reason <= pb.Drop_REASON_LEFT {
			v.ExcusedAt, v.ReportedAt = time.Time{}, now.Add(-2*commit.SilentAfter) // it was gone before, and is not waited for again
		}
	}
	startedAt, closedAttempt := s.inheritedClock()
	if newest != nil {
		s.adopt(now, newest, closedAttempt == newest.Attempt)
	}
	if !startedAt.IsZero() {
		s.start(now, startedAt)
		s.reprieve(now)
	}
	for _, seat := range s.seats {
		s.noteHandIn(now, seat)
	}
	if !s.started() && slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.isMember() && seat.Known() }) {
		s.start(now, now) // by a member that will never say so again
	}
	return true
}

// inheritedClock is how far the peers have heard this round to have come: the start that goes on from there, if any,
// and the attempt that has closed. A third of the peers that were in the round must bear a start out, so that a few
// liars among them cannot bring the hard end forward. Those that never heard of the round have no say.
func (s *stage) inheritedClock() (startedAt time.Time, closedAttempt uint32) {
	var starts []time.Time
	witnesses := 0
	for _, seat := range s.seats {
		c := seat.hello.GetClock()
		told := c.GetStep() == s.step && int(c.Stage) == s.index && seat.hello.Schedule.GetEpoch() != s.epoch // its own clock is no news
		if told || seat.hello.GetSchedule().GetStep() >= s.step {
			witnesses++
		}
		if told {
			toldAt := seat.introducedAt.Add(-time.Duration(seat.hello.ClockAgeMs) * time.Millisecond)
			starts = append(starts, toldAt.Add(s.leaderless(seat.hello, toldAt)-time.Duration(c.ElapsedMs)*time.Millisecond))
			closedAttempt = max(closedAttempt, c.ClosedAttempt)
		}
	}
	slices.SortFunc(starts, time.Time.Compare)
	if doubted := witnesses / 3; doubted < len(starts) {
		startedAt = starts[doubted]
	}
	return startedAt, closedAttempt
}

// correctClock heeds the peers that said hello after the recovery. They may be the only ones who saw the round start.
func (s *stage) correctClock() {
	if !s.openedAt.Equal(s.bornAt) {
		return // no other conductor had this round
	}
	if startedAt, _ := s.inheritedClock(); !startedAt.IsZero() {
		s.round.Backdate(startedAt.Add(s.slept))
	}
}

// leaderless is how long the clock is known to have stood still since a peer was told it. Only the last conductor's
// word shows that: under one that the peer has missed, the clock ran on. As in wake, a short gap is no outage.
// The last conductor may have lived until its next pace was due.
func (c *Conductor) leaderless(hello *pb.Hello, toldAt time.Time) time.Duration {
	if gap := c.bornAt.Sub(toldAt); gap > paceEvery+commit.QuietAfter && hello.Schedule.GetEpoch()+1 == c.epoch {
		return gap
	}
	return 0
}

// clock is what the peers keep for the next conductor.
func (s *stage) clock(now time.Time) *pb.Clock {
	if !s.started() {
		return nil
	}
	clock := &pb.Clock{Step: s.step, Stage: uint32(s.index), ElapsedMs: uint32(max(0, s.elapsed(now).Milliseconds()))}
	if s.round.IsClosed() {
		clock.ClosedAttempt = s.round.Attempt
	}
	return clock
}

func (c *Conductor) awaitsHellos(now time.Time) bool {
	age, pouringIn := now.Sub(c.bornAt), now.Sub(c.introducedAt) < paceEvery
	return age < recoverWithin || (pouringIn && age < time.Duration(len(c.volunteers))*recoverPerPeer)
}

func (s *stage) isOwn(m *pb.Schedule) bool {
	const mostAttempts = 1 << 20 // one beyond is made up, and might not fit in a frame
	if m.GetAttempt() > mostAttempts {
		return false
	}
	if m.GetPlan() != s.plan.Version || int(m.Stage) != s.index || m.Step != s.step || m.Values != s.settings.Values || m.Codec != s.settings.Codec ||
		len(m.Seats) != len(s.seats) {
		return false
	}
	for i, seat := range s.seats {
		if m.Seats[i].GetId() != seat.id || int(m.Seats[i].GetGroup()) != seat.group {
			return false
		}
	}
	return true
}

func (s *stage) adopt(now time.Time, schedule *allreduce.Schedule, closed bool) {
	handover := commit.Handover{Attempt: schedule.Attempt, Members: make([]commit.Member, len(s.seats)), Closed: closed}
	for i, seat := range s.seats {
		was := schedule.Seats[i]
		seat.drop, seat.droppedAt, seat.norm = was.Drop, now, was.Norm
		if handover.Members[i].Contribution = (allreduce.Contribution{HandIn: was.HandIn, Weight: was.Weight}); was.Drop != nil {
			handover.Members[i].State = commit.Dropped
		}
		// The last conductor may only have presumed it gone.
		seat.presumed, seat.presumedAt = was.Drop.GetReason() == pb.Drop_REASON_SILENT, s.bornAt
		if was.Drop.GetReason() == pb.Drop_REASON_DIVERGED { // the sketches that showed it may not be heard again
			seat.rejected = was.Drop
		}
		seat.absent = was.Drop.GetReason() == pb.Drop_REASON_NO_HAND_IN
		seat.quarantined = was.Drop.GetReason() == pb.Drop_REASON_TOO_SLOW
		if seat.last == nil {
			seat.name = was.Name
			seat.last = &pb.Report{Address: was.Address}
		}
	}
	s.round.Resume(handover)
	s.slices, s.mirrors = slices.Concat(schedule.Owners...), slices.Concat(schedule.Mirrors...)
	s.inherited, s.balancedAt = true, now.Add(balanceEvery) // until it has heard how far they are, all seems unsent
	s.route()
}
