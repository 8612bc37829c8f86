package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// When more than this many peers that others hear are lost to the conductor, the trouble is not theirs.
	manyMute = 3
	// Near a round's end, repair starts after this much silence, if it is no longer than cheapRepair or half the round.
	presumeAfter = 1250 * time.Millisecond
	cheapRepair  = 7 * time.Second
)

// callRoll decides who is a member.
func (s *stage) callRoll(now time.Time) {
	s.spareTheUnreached(now)
	s.spareTheMute(now)
	s.hearAppeals(now)
	running := s.isRunning(now)
	s.emptyBench(now)
	for _, seat := range s.seats {
		if s.schedule != nil && s.schedule.Seats[seat.index].Address != seat.address() {
			s.changed = true
		}
		switch why := s.excuse(now, seat, running); {
		case why == nil && !seat.isMember():
			s.readmit(now, seat)
		case why == nil:
			seat.gone = nil
		case !seat.isMember():
			seat.presumed = seat.presumed && !seat.reportedAt.After(seat.presumedAt) // it is back, and out for another reason
			if !s.started() && why.Reason != seat.drop.Reason {
				seat.drop = why
			}
		case seat.revoked || why.Reason == pb.Drop_REASON_BAD_INPUT || !seat.Known() || (seat.owing && seat.Weight > 0 && !s.hasBequeathed(seat)):
			s.dropSeat(now, seat, why)
		default:
			// If others still hear it, its reports may be stuck behind chunks that nobody needs any more.
			seat.gone, seat.flush = why, seat.flush || (seat.isQuiet(now) && !seat.isUnheard(now))
		}
	}
	s.dropUnsafe(now)
}

// isRunning reports whether most peers have trainers. Until then one without is waited for. Later it must show one first.
func (s *stage) isRunning(now time.Time) bool {
	present := s.count(func(seat *seat) bool { return seat.silence(now) == nil })
	trainers := s.count(func(seat *seat) bool { return seat.silence(now) == nil && seat.last.GetHasTrainer() })
	return s.last != nil && 2*trainers > present
}

// excuse says why a seat cannot work in this step, or is nil.
func (s *stage) excuse(now time.Time, seat *seat, running bool) *pb.Drop {
	if why := cmp.Or(seat.outOfBounds(), seat.absence(now)); why != nil {
		seat.presumed = false
		return why
	}
	h := seat.handIn()
	switch {
	case s.presumesGone(now, seat):
		return seat.dropped(pb.Drop_REASON_SILENT, "nobody heard from it for %v", silentAfter)
	case s.isLeftBehind(now, seat):
		return seat.dropped(pb.Drop_REASON_SILENT, "no coordinator heard from it for %v: check its route to them", silentAfter)
	case h.GetRefused() != "":
		return seat.dropped(pb.Drop_REASON_BAD_INPUT, "%.200s", h.Refused)
	case seat.Known() && seat.last.GetLife() != 0 && seat.Contribution != (allreduce.Contribution{HandIn: h.GetId(), Weight: h.GetWeight()}):
		return seat.dropped(pb.Drop_REASON_SILENT, "it restarted during the round")
	case seat.benched && (!s.started() || !seat.isMember()):
		return s.tooSlow(seat)
	case s.isCatchingUp(seat):
		return s.catchingUp(seat)
	case seat.absent:
		return seat.dropped(pb.Drop_REASON_NO_HAND_IN, "it missed an earlier deadline, and is expected again once it hands in on time")
	case running && seat.hello != nil && !seat.last.HasTrainer:
		return seat.dropped(pb.Drop_REASON_NO_HAND_IN, "no trainer has used it yet; it is expected from the step after its first hand-in")
	}
	return nil
}

// presumesGone runs the repair ahead of the verdict, where waiting for it would lengthen the round. Nothing
// is decided on a presumption: a peer that only had a hiccup is back in before the step can end.
func (s *stage) presumesGone(now time.Time, seat *seat) bool {
	silent := now.Sub(latest(seat.reportedAt, seat.excusedAt, seat.overheardAt)) > presumeAfter
	pressing := s.started() && seat.isMember() && s.repairTakes <= max(cheapRepair, seconds(s.seconds/2)) && s.restTakes <= silentAfter-presumeAfter+s.repairTakes
	switch {
	case !seat.presumed && silent && pressing:
		seat.presumed, seat.presumedAt = true, now
	case seat.presumed && seat.isMember() && seat.reportedAt.After(seat.presumedAt):
		seat.presumed = false
	}
	return seat.presumed && !seat.reportedAt.After(seat.presumedAt)
}

// isLeftBehind reports whether a peer that the conductor does not hear, though others do, holds the round up.
// It may carry on unheard under a schedule that it has, but it cannot follow a new one.
func (s *stage) isLeftBehind(now time.Time, seat *seat) bool {
	mute := now.Sub(latest(seat.reportedAt, seat.excusedAt)) > silentAfter && !seat.patient
	swamped := now.Sub(latest(seat.up.FellAt(), seat.down.FellAt())) < muteAfter
	return mute && !swamped && (seat.progress == nil || !seat.Known())
}

// spareTheUnreached gives more time to a crowd that the conductor's orders do not reach: the trouble is not theirs.
func (s *stage) spareTheUnreached(now time.Time) {
	if now.Sub(s.startedAt) >= 2*s.deadline {
		return
	}
	// Nobody can send parts again before the order to do so has reached it.
	unconfirmed := s.count(func(seat *seat) bool {
		return seat.isActive() && seat.progress == nil && now.Sub(seat.progressAt) > quietAfter
	})
	if s.number > 1 && unconfirmed > max(manyMute, len(s.seats)/4) {
		s.reprieve(now)
	}
	// These are heard, but report an old schedule, which would soon pass for a cut of their own.
	behind := s.count(func(seat *seat) bool {
		return seat.isMember() && !seat.behindAt.IsZero() && seat.reportedAt.Sub(seat.behindAt) > latencyAllowance
	})
	if behind > manyMute {
		s.reprieve(now)
		for _, seat := range s.seats {
			seat.behindAt = time.Time{}
		}
	}
}

// spareTheMute lets a crowd stay on that the conductor has lost and other peers still hear.
func (s *stage) spareTheMute(now time.Time) {
	isMute := func(seat *seat) bool { return seat.isQuiet(now) && now.Sub(seat.overheardAt) < silentAfter }
	mute := s.count(func(seat *seat) bool { return seat.isMember() && isMute(seat) })
	for _, seat := range s.seats {
		seat.patient = mute > manyMute && isMute(seat) && now.Sub(seat.reportedAt) < s.deadline
	}
}

func (s *stage) dropSeat(now time.Time, seat *seat, why *pb.Drop) {
	if s.started() {
		s.log.Info("dropped", "stage", s.index, "step", s.step, "after", now.Sub(s.startedAt), "peer", seat.name, "why", why.Detail)
	}
	seat.drop, seat.droppedAt, seat.gone, seat.owing, s.retry = why, now, nil, false, true
}

// dropUnsafe drops the members that are gone and whose parts some owner still needs. The others stay in
// the average, which spares everybody a second download.
func (s *stage) dropUnsafe(now time.Time) {
	if !slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.gone != nil }) {
		return
	}
	for _, owner := range s.seats {
		if !owner.isActive() {
			continue
		}
		for _, f := range owner.progress.GetFlows() {
			if seat := s.seats[f.Seat]; f.PartsMissing > 0 && seat.gone != nil {
				s.dropSeat(now, seat, seat.gone)
			}
		}
	}
}
