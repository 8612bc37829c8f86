package conductor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/coordinator/warrant"
	"github.com/commonweal/swarmweave/internal/pb"
)

// decide commits the step if the round has a result and package warrant no objection, and aborts it if it never could.
// Whatever else is pending, the hard end ends it.
func (s *stage) decide(now time.Time) {
	isFit := false
	if !s.isStale() && (s.started() || s.isDeserted()) {
		isFit = s.assess(now)
	}
	if s.isDecided() {
		return
	}
	doubt, isOver := "", !now.Before(s.round.HardEnd())
	switch decision := s.round.Decide(now, !isFit); {
	case decision.Abort != "" && s.awaitsContributions() && isOver:
		s.abort(now, fmt.Sprintf("microbatches that were lost late in the round had not been computed again by the hard end, "+
			"1.5 times the deadline of %v and 5 s: set a longer deadline", s.deadline))
	case decision.Abort != "":
		if last := s.lastKeeper(); last != nil {
			last.onNoticeUntil = s.step + stepsOnNotice
		}
		s.abort(now, decision.Abort+s.describeMissingDisks(now))
	case decision.Tag != 0:
		doubt = s.tryCommit(now, decision)
	}
	if !s.isDecided() && s.round.IsTimed() && isOver {
		s.abort(now, cmp.Or(doubt, "the result was put in doubt at the hard end, too late to make another: see who was dropped, or set a longer deadline"))
	}
}

// tryCommit has the round's result pass the bounds, the guard and the warrant. It returns the objection for which the step waits, if any.
func (s *stage) tryCommit(now time.Time, result commit.Decision) (doubt string) {
	if !s.enforceBounds(now) || !s.heedGuard(now, result) {
		return ""
	}
	receipt := s.receipt(now)
	receipt.Digest, receipt.Tag, receipt.Scale = result.Digest[:], result.Tag, s.admission().Scale()
	receipt.Norm, receipt.LostMicrobatches = s.resultNorm(), s.lostMicrobatches()
	s.noteFigures(now, receipt)
	objection := warrant.Check(s.evidence(now, receipt))
	if objection == nil {
		s.store(now, receipt)
		return ""
	}
	if s.objected != objection.Why {
		s.objected, s.objectedAt = objection.Why, now
	}
	if objection.IsFinal || s.hasWaitedOut(now) {
		s.abort(now, objection.Why)
		return ""
	}
	return "at the hard end, " + objection.Why
}

// assess checks the hand-ins, and reports whether their average may be committed. It aborts a step that is hopeless.
func (s *stage) assess(now time.Time) bool {
	mayWait := !s.started() || now.Before(s.round.HardEnd())
	if isRetrying := s.screen(now); isRetrying || (s.awaitsVerdict(now) && mayWait) {
		return false
	}
	if s.has(func(seat *seat) bool { return seat.revoked && !seat.isMember() && seat.stint().HasWorked }) { // no repair could help
		s.abort(now, s.whyTainted())
		return false
	}
	if hasRefused := s.refuseDiverged(now); hasRefused || s.awaitsContributions() {
		return false
	}
	if s.awaitsVoters(now) {
		s.lacksQuorum = true
		return false
	}
	if isRetrying := s.retryForRoom(now); isRetrying {
		return false
	}
	if why := cmp.Or(s.whyTied(now), s.whyHopeless(now)); why != "" {
		s.abort(now, why)
		return false
	}
	if s.tally.Tied {
		s.lacksQuorum = true // so the membership stays open for a further vote
		return false
	}
	if why := s.whyTainted(); why != "" {
		if s.tally.Settled && !s.hasRevoked { // the receipt must say which state is right, and who was revoked
			s.abort(now, why)
		}
		return false
	}
	if s.has(func(seat *seat) bool { return seat.State() == commit.Expected }) {
		return false
	}
	if s.last.GetScale() == nil {
		if err := s.admission().Split(); err != nil {
			s.abort(now, err.Error())
			return false
		}
	}
	if isRetrying := s.weigh(now); isRetrying || len(s.slices) == 0 || s.awaitsSketch() {
		return false
	}
	s.countQuorum(now)
	return !s.lacksQuorum
}

func (s *stage) whyHopeless(now time.Time) string {
	switch {
	case s.isOvertaken():
		return fmt.Sprintf("it was begun with earlier code, as edition %d began; the next step has the new", s.controls.Edition.Number)
	case !s.has((*seat).isMember):
		tooSlow := func(seat *seat) bool { return seat.drop.Reason == pb.Drop_REASON_TOO_SLOW }
		if err := s.admission().Shortfall(); err != nil && s.isOverdue(now) && s.has(tooSlow) {
			return err.Error()
		}
		return "every peer was dropped. " + s.admission().DescribeDrops()
	case s.isWeightless() && (s.admission().Shortfall() == nil || (s.isPastDeadline(now) && s.describeHaste() != "")): // or the weight is with peers that the step should wait for
		// A replica that has found its weights changed throws its microbatches away, and may have had them all.
		return cmp.Or(s.whyTainted(), s.describeWeightless())
	case s.lacksKeepers(now):
		return "no member could keep the result, as each was gone or had no room"
	case s.ownerlessAt.IsZero():
		return ""
	}
	// An owner may yet come back, but not be admitted after the deadline.
	tooLate := s.isPastDeadline(now) && !slices.ContainsFunc(s.peers, func(seat *seat) bool {
		return (seat.isMember() || seat.guest || seat.role == reserve) && seat.aggregates()
	})
	if tooLate || (now.Sub(latest(s.ownerlessAt, s.round.StartedAt())) > commit.SilentAfter && !s.awaitsOwner(now)) {
		return "no peer can aggregate: the run needs one that others can dial (open its port, or give the coordinators a --relay-mbit), that has room on its disk, and that does not declare 0 Mbit/s"
	}
	return ""
}

// isWeightless reports whether all members have handed in a weight of 0.
func (s *stage) isWeightless() bool {
	return !s.has(func(seat *seat) bool { return seat.isMember() && (!seat.Known() || seat.Weight() > 0) })
}

func (s *stage) describeWeightless() string {
	if s.isPipelined() {
		return "every weight was 0, as no microbatch counted: some stage's trainers died, restarted or hung, or left every one out"
	}
	return "every weight was 0, so there is nothing to average: at least one trainer must hand in a weight above 0" + s.describeHaste()
}

// describeHaste names the members of a step without weight, if others were too late for the clock that those started.
func (s *stage) describeHaste() string {
	if !s.has((*seat).isOutAsAbsent) {
		return ""
	}
	return fmt.Sprintf(". The deadline ran from the weight of 0 of %s, and others missed it: if they were only computing, later steps wait for them",
		s.nameSome((*seat).isMember))
}

// nameSome names the first few seats of a kind.
func (s *stage) nameSome(is func(*seat) bool) string {
	const mostNames = 3
	names := each(those(s.seats, is), func(seat *seat) string { return seat.name })
	if len(names) > mostNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:mostNames], ", "), len(names)-mostNames)
	}
	return strings.Join(names, ", ")
}

// isDeserted reports whether trainers have waited a while for a step that has no member to start it,
// as when every input was refused.
func (s *stage) isDeserted() bool {
	return !s.has((*seat).isMember) && s.has((*seat).hasWaited)
}
