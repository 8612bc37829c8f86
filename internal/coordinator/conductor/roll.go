package conductor

import (
	"cmp"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/coordinator/churn"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// When more than this many peers that others hear are lost to the conductor, the trouble is not theirs.
	manyMute = 3
	// Repair may start after this much silence, if the planner finds that worth the risk of a wrong guess.
	presumeAfter = commit.QuietAfter + paceEvery/2
)

// callRoll finds who is gone and who is back. A member that is gone stays in the average if its parts do.
func (s *stage) callRoll(now time.Time) {
	s.presumptions = map[suspect]bool{}
	s.spareTheUnreached(now)
	s.spareTheMute(now)
	running := s.isRunning(now)
	s.reviewSlowLinks(now)
	for _, seat := range s.seats {
		s.churn.Watch(now, &seat.life, seat.sign(now), s.lives)
		if s.schedule != nil && s.schedule.Seats[seat.index].Address != seat.address() {
			s.changed = true
		}
		wasMember := seat.isMember()
		seat.wasBehind = seat.wasBehind || (s.started() && seat.pursuit.Behind)
		if seat.revoked {
			s.round.Revoke(seat.index)
		}
		why := s.hindrance(now, seat, running)
		if why.GetReason() == pb.Drop_REASON_SILENT && seat.isOnlyOverheard(now) {
			s.awaitReports(now, seat)
		}
		switch {
		case why == nil && !wasMember:
			s.readmit(now, seat)
		case why == nil:
			seat.gone = nil
		case !wasMember:
			s.keepOut(seat, why)
		case seat.revoked:
			s.noteDrop(now, seat, why)
		case why.Reason == pb.Drop_REASON_BAD_INPUT || why.Reason == pb.Drop_REASON_SUSPENDED || why == seat.rejected:
			s.refuse(now, seat, why)
		default:
			// If others still hear it, its reports may be stuck behind chunks that nobody needs any more.
			seat.gone, seat.flush = why, seat.flush || seat.isOnlyOverheard(now)
		}
	}
}

// keepOut takes the latest reason why a seat is out. In the round the first stands, unless it has lapsed, or the receipt should name
// what the peer's owner can mend.
func (s *stage) keepOut(seat *seat, why *pb.Drop) {
	hasLapsed := seat.refutesPresumption() || seat.isOutFor(pb.Drop_REASON_RESTING)
	isGraver := why.Reason == pb.Drop_REASON_BAD_INPUT || seat.revoked
	stands := s.started() && !hasLapsed && !isGraver
	if !stands && why.Reason != seat.drop.Reason {
		seat.drop = why
	}
	seat.reviewPresumption()
}

func (s *seat) isPresumed() bool { return !s.presumedAt.IsZero() }

func (s *seat) refutesPresumption() bool { return s.isPresumed() && s.ReportedAt.After(s.presumedAt) }

func (s *seat) reviewPresumption() {
	if s.refutesPresumption() {
		s.presumedAt = time.Time{}
	}
}

func (v *volunteer) sign(now time.Time) churn.Sign {
	if v.silence(now) != nil {
		if v.hello == nil {
			return churn.Unmet
		}
		return churn.Dead
	}
	if v.Unheard(now) > presumeAfter {
		return churn.Doubtful
	}
	return churn.Alive
}

func (s *stage) lives(yield func(*churn.Life) bool) {
	for _, seat := range s.seats {
		if !yield(&seat.life) {
			return
		}
	}
}

// pooledChurn is that of all stages. None may be at work meanwhile.
func (c *Conductor) pooledChurn() (all churn.Tally) {
	for _, s := range c.stages {
		all.Add(&s.churn)
	}
	return all
}

// awaitReports gives an appeal to a member that only other peers hear, as its reports may be in a queue. So it does if
// that began before the round, but not in step after step. One that has yet to reach this conductor may have to dial
// through that queue, which takes several trips.
func (s *stage) awaitReports(now time.Time, seat *seat) {
	switch {
	case s.started() && !seat.isMember(), !s.started() && (s.last == nil || s.wasLeftOut(seat)):
	case seat.hello == nil:
		seat.appealUntil = seat.ReportedAt.Add(commit.MuteAfter)
		s.putOff(seat, seat.appealUntil)
	case s.started():
		seat.appealUntil = latest(seat.ReportedAt, s.round.StartedAt()).Add(appealFor)
	default:
		seat.appealUntil = now.Add(appealFor)
	}
}

// wasLeftOut reports whether the last step went without a seat.
func (s *stage) wasLeftOut(seat *seat) bool { return s.last.DropOf(seat.id) != nil }

// isNewToStage reports whether the last step's receipt has no word of a seat.
func (s *stage) isNewToStage(seat *seat) bool {
	return s.last.GetDigest() != nil && !s.last.Names(seat.id)
}

// isRunning reports whether most peers have trainers, or a pipeline's step has opened. Until then one without is waited for.
// Later it must show one first.
func (s *stage) isRunning(now time.Time) bool {
	present := those(s.seats, func(seat *seat) bool { return seat.silence(now) == nil && !seat.onlyAggregates() && !seat.rests() })
	trainers := those(present, func(seat *seat) bool { return seat.last.GetHasTrainer() })
	return s.followed != nil || (s.last != nil && 2*len(trainers) > len(present))
}

// hindrance says why a seat cannot work in this step, or is nil.
func (s *stage) hindrance(now time.Time, seat *seat, running bool) *pb.Drop {
	if seat.rests() {
		return seat.resting()
	}
	if why := cmp.Or(seat.outOfBounds(), seat.absence(now)); why != nil {
		seat.presumedAt = time.Time{}
		return why
	}
	h := seat.handIn()
	switch {
	case s.presumesGone(now, seat):
		return seat.dropped(pb.Drop_REASON_SILENT, "nobody heard from it for %v", commit.SilentAfter)
	case s.isLeftBehind(now, seat):
		return seat.dropped(pb.Drop_REASON_SILENT, "no coordinator heard from it for %v: check its route to them", commit.SilentAfter)
	case seat.hasRestarted():
		// The step knows only its first hand-in. What is wrong with a later one is no fault of that.
		return seat.dropped(pb.Drop_REASON_SILENT, "it restarted during the round")
	case h.GetRefused() != "":
		return seat.dropped(pb.Drop_REASON_BAD_INPUT, "%.200s", h.Refused)
	case h.GetWeight() > 0 && !h.Trains && seat.mayHaveMissedRollback():
		return seat.dropped(pb.Drop_REASON_BAD_INPUT, "its stage has rolled back, and it names no state, so its weights may be of steps that were given up: catch up, and send `state`")
	case seat.cutOff != nil:
		return seat.cutOff
	case seat.quarantined && (!s.started() || !seat.isMember()):
		return s.tooSlow(seat)
	case seat.onlyAggregates():
		return seat.dropped(pb.Drop_REASON_NO_HAND_IN, "it has no trainer, and is there to aggregate")
	case s.isCatchingUp(seat):
		return s.catchingUp(seat)
	case seat.absent && !s.isPipelined(): // there it need not hand in, and the step knows whom to wait for
		return seat.dropped(pb.Drop_REASON_NO_HAND_IN, "it missed an earlier deadline, and is expected again once it hands in on time")
	case running && seat.hello != nil && !seat.last.HasTrainer:
		seat.isNewcomer = seat.isNewcomer || !s.started()
		return seat.dropped(pb.Drop_REASON_NO_HAND_IN, "no trainer has used it yet; it counts from its first hand-in that can still arrive in time")
	}
	return nil
}

// mayHaveMissedRollback is false once the trainer has named a state from after its stage's last.
func (s *seat) mayHaveMissedRollback() bool {
	all := s.stage.last.GetRollbacks()
	return len(all) > 0 && s.standing().GetTrainer().GetStep() < all[len(all)-1].AtStep
}

// presumesGone runs the repair ahead of the verdict, where waiting for it would lengthen the round. Nothing
// is decided on a presumption: a peer that only had a hiccup is back in before the step can end.
func (s *stage) presumesGone(now time.Time, seat *seat) bool {
	switch {
	case !seat.isMember() && !seat.guest: // readmit must still see that it was only presumed gone
	case seat.isPresumed():
		seat.reviewPresumption()
	case seat.Unheard(now) > presumeAfter && s.started() && s.isWorthPresuming(now, seat):
		seat.presumedAt = now
	}
	return seat.isPresumed() && !seat.refutesPresumption()
}

// A suspect is a kind of peer that nobody hears. In a large stage one answer serves for all of a kind, or a hundred
// that fell silent together would hold the conductor up for seconds.
type suspect struct{ owns, isLikelyDead bool }

// isWorthPresuming asks the planner at the stage's beat. A crowd's is slow, so there it asks at once too.
func (s *stage) isWorthPresuming(now time.Time, seat *seat) bool {
	unheard, fatality := seat.Unheard(now), s.churn.Fatality(now, &seat.life)
	if !s.isDue(now) && (!s.crowded || now.Sub(seat.doubtedAt) < unheard) {
		return false
	}
	seat.doubtedAt = now
	kind := suspect{s.owns(seat), fatality > 0.5}
	if _, asked := s.presumptions[kind]; !asked || !s.isLarge() {
		s.presumptions[kind] = s.situation(now).Presumes(seat.index, fatality, (commit.SilentAfter - unheard).Seconds())
	}
	return s.presumptions[kind]
}

// isLeftBehind reports whether a peer that the conductor does not hear, though others do, holds the round up.
// It may carry on unheard under a schedule that it has, but it cannot follow a new one.
func (s *stage) isLeftBehind(now time.Time, seat *seat) bool {
	mute := seat.Unreported(now) > commit.SilentAfter && !seat.patient
	holdsUp := mute && (seat.progress == nil || !seat.Known())
	return holdsUp && !s.hasFallenLink(seat)
}

// spareTheUnreached gives more time to a crowd that the conductor's orders do not reach: the trouble is not theirs.
func (s *stage) spareTheUnreached(now time.Time) {
	if !s.started() {
		return
	}
	// Nobody can send parts again before the order to do so has reached it.
	unconfirmed := s.count(func(seat *seat) bool {
		return seat.isActive() && seat.progress == nil && now.Sub(seat.progressAt) > commit.QuietAfter
	})
	if s.round.Attempt() > 1 && unconfirmed > max(manyMute, len(s.seats)/4) {
		s.reprieve(now)
	}
	// These are heard, but report an old schedule, which would soon pass for a cut of their own.
	behind := s.count(func(seat *seat) bool {
		return seat.isMember() && !seat.behindAt.IsZero() && seat.ReportedAt.Sub(seat.behindAt) > commit.RoundTrips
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
	isMute := func(seat *seat) bool { return seat.IsQuiet(now) && now.Sub(seat.OverheardAt) < commit.SilentAfter }
	mute := s.count(func(seat *seat) bool { return seat.isMember() && isMute(seat) })
	for _, seat := range s.seats {
		seat.patient = mute > manyMute && isMute(seat) && now.Sub(seat.ReportedAt) < s.deadline
	}
}

func (s *stage) hasFallenLink(seat *seat) bool {
	return hasJustFallen(s.up(seat)) || hasJustFallen(s.down(seat))
}

func hasJustFallen(link bandwidth.Link) bool { return link.Cause == bandwidth.Fallen && link.Full }
