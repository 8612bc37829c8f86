package conductor

import (
	"cmp"
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/planner"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A member is dropped before its deadline only if it would need this many times the time left,
	// and has looked so for doomedFor without a break.
	doomMargin = 1.5
	doomedFor  = 2 * time.Second
	// It is dropped then, but the step is not decided before this or its due time, so that a short dip costs no peer its place.
	appealFor = 5500 * time.Millisecond
)

// holdsPartsUp reports whether parts may wait on an owner's downlink for longer than the forecast says: behind its own
// download after a fall, or behind other stages' parts if nobody else can own.
func (s *stage) holdsPartsUp(owner *seat) bool {
	down := s.down(owner)
	return hasJustFallen(down) || (down.Full && s.burdenElsewhere(owner, false)[inbound] > 0 && s.isLastOwner(owner))
}

// putOff proposes that a member is not late before some time, because the conductor has kept it waiting.
func (s *stage) putOff(seat *seat, until time.Time) {
	if s.started() {
		seat.allowance = max(seat.allowance, s.elapsed(until)-s.deadline)
		s.round.Propose(seat.index, s.terms(seat))
	}
}

func (s *stage) hasTimeToMove(now time.Time) bool {
	return !s.started() || now.Add(commit.RoundTrips).Before(s.round.LastCall())
}

// reprieve gives every member the time to say how far it has come.
func (s *stage) reprieve(now time.Time) {
	s.round.OutOfTouch(now)
	s.reprievedAt = now
	for _, seat := range s.peers {
		seat.download.restart()
	}
}

// hasMissedDeadline reports whether a seat that is heard had not handed in when its time was up. A reprieve is for saying
// what was done in time, and not for doing it late.
func (s *stage) hasMissedDeadline(now time.Time, seat *seat) bool {
	if seat.Known() {
		now = seat.handedInAt
	}
	return s.round.IsTimed() && s.elapsed(now) > s.deadline+seat.allowance
}

// dropTheAbsent ends the reprieve of the members that have since answered a new schedule, and have no hand-in.
func (s *stage) dropTheAbsent(now time.Time) {
	for _, seat := range s.seats {
		hasAnswered := seat.last.GetEpoch() == s.epoch && seat.last.GetSerial() == s.schedule.GetSerial() && !s.announcedAt.Before(s.reprievedAt)
		isAbsent := seat.isActive() && !seat.Known() && hasAnswered && s.hasMissedDeadline(now, seat)
		if isAbsent && s.round.Drop(now, seat.index, s.round.HardEnd()) {
			s.noteAbsent(now, seat)
		}
	}
}

// dropTheDoomed proposes to drop the members that cannot make their due times.
func (s *stage) dropTheDoomed(now time.Time) {
	var doomed []int
	for _, seat := range those(s.seats, (*seat).isSender) {
		switch {
		case s.looksDoomed(now, seat):
			seat.doomedAt = cmp.Or(seat.doomedAt, now)
			if now.Sub(seat.doomedAt) > doomedFor {
				doomed = append(doomed, seat.index)
			}
		case seat.progress != nil:
			seat.doomedAt = time.Time{}
		}
	}
	// Until waiting for them costs the others time, their links may as well recover.
	if len(doomed) == 0 || s.withoutTheDoomed(s.situation(now)).Losing(doomed...).Mend().Slack() > commit.SilentAfter.Seconds() {
		return
	}
	for _, i := range doomed {
		if s.round.Drop(now, i, now.Add(seconds(s.outlook.Members[i].Sent))) {
			s.noteSlow(now, s.peers[i])
			s.peers[i].appealUntil = s.peers[i].doomedAt.Add(appealFor)
		}
	}
}

// looksDoomed reports whether a member's uplink is forecast to miss the deadline by far.
func (s *stage) looksDoomed(now time.Time, seat *seat) bool {
	left := max(0, (s.round.Due(seat.index).Sub(now) + time.Second).Seconds()) // or having nothing left would be too much
	if !s.isHopeless(seat, outbound) {
		left *= doomMargin
	}
	return s.up(seat).Full && !s.canMeetDeadline(seat) && s.outlook.Members[seat.index].Sent > left
}

// withoutTheDoomed keeps uploads that will never end from hiding what the others could gain.
func (s *stage) withoutTheDoomed(situation planner.Situation) planner.Situation {
	for i, seat := range s.peers {
		if !seat.doomedAt.IsZero() {
			situation.Round = situation.Change([]int{i}, func(p *forecast.Peer) { p.Sends = false })
		}
	}
	return situation
}

// canMeetDeadline reports whether the uplink has shown that it could move the vector in time.
func (s *stage) canMeetDeadline(seat *seat) bool {
	return !seat.contributes() || s.up(seat).Proven > provenMargin*s.neededRate(outbound)
}

// A link must show this many times what the deadline needs.
const provenMargin = 1.1

// noteSlow records that a member was dropped for its upload. Later steps do not wait for a link that is too slow.
func (s *stage) noteSlow(now time.Time, seat *seat) {
	why := seat.dropped(pb.Drop_REASON_TOO_SLOW, "its upload did not finish within the deadline of %v", s.deadline)
	// A link that was never found full gets the benefit of the doubt, once.
	suspect := s.up(seat).Limited || seat.overdue
	seat.quarantined, seat.overdue = suspect && !s.canMeetDeadline(seat), true
	if seat.quarantined {
		why = s.tooSlow(seat)
	}
	s.noteDrop(now, seat, why)
}

func (s *stage) tooSlow(seat *seat) *pb.Drop {
	const mbit = 1e6 / 8
	const room = 1.25 * provenMargin // the estimate may be high
	enough := seconds(math.Ceil(room * s.leastBytes(outbound) / s.up(seat).Likely))
	return seat.dropped(pb.Drop_REASON_TOO_SLOW,
		"its uplink (%.1f Mbit/s) is too slow for the deadline, which needs %.1f; it is let back in when it is faster, "+
			"or after the organiser's `swarmweave set --deadline %v`",
		s.up(seat).Likely/mbit, s.neededRate(outbound)/mbit, max(enough, s.deadline+time.Second))
}

// reviewSlowLinks has the uplinks of those who are out probed until they could meet the deadline. If nobody else could aggregate, or be
// the other end of a probe, the next round is their trial.
func (s *stage) reviewSlowLinks(now time.Time) {
	serves := func(seat *seat) bool {
		return !seat.quarantined && !seat.absent && seat.aggregates() && seat.isThere(now)
	}
	trial := !s.started() && !s.has(serves)
	for _, seat := range s.seats {
		slow := !s.canMeetDeadline(seat)
		seat.quarantined = seat.quarantined && !trial && slow
		if seat.quarantined || (slow && !seat.isMember() && s.up(seat).Limited) {
			s.probe(now, seat, outbound, provenMargin*s.neededRate(outbound))
		}
		if s.isAppealing(now, seat) && seat.probes.IsRising(now) {
			seat.appealUntil = latest(seat.appealUntil, now.Add(paceEvery))
		}
	}
}
