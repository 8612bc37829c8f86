package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/round"
)

const (
	// A peer that was not expected may join a step this long after its first hand-in, when a retry costs little.
	admitWithin = 1500 * time.Millisecond
	// A member that was dropped for silence gets its place back if it was away for less than this.
	longestHiccup = 4500 * time.Millisecond
	// When more than this many peers that others hear are lost to the conductor, the trouble is not theirs.
	manyMute = 3
	// Near a round's end, repair starts after this much silence, if it is no longer than cheapRepair or half the round.
	presumeAfter = 1250 * time.Millisecond
	cheapRepair  = 7 * time.Second
)

// callRoll decides who is a member.
func (s *stage) callRoll(now time.Time) {
	s.beLenient(now)
	s.hearAppeals(now)
	trainers, present := 0, 0
	for _, seat := range s.seats {
		if seat.silence(now) == nil {
			present++
			if seat.last.GetHasTrainer() {
				trainers++
			}
		}
	}
	// While the stage is starting up, a peer without a trainer is waited for. Later it must show one first.
	running := s.last != nil && 2*trainers > present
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

// emptyBench gives the benched another try when nobody else could aggregate, or be their audition's partner.
func (s *stage) emptyBench(now time.Time) {
	serves := func(seat *seat) bool {
		return !seat.benched && !seat.absent && seat.aggregates() && seat.absence(now) == nil
	}
	if s.started() || slices.ContainsFunc(s.seats, serves) {
		return
	}
	for _, seat := range s.seats {
		seat.benched = false
	}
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
	case seat.Known() && seat.last.GetLife() != 0 && seat.Contribution != (round.Contribution{HandIn: h.GetId(), Weight: h.GetWeight()}):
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

// beLenient lets a crowd of peers that only the conductor has lost, or that its orders do not reach, stay on.
func (s *stage) beLenient(now time.Time) {
	isMute := func(seat *seat) bool { return seat.isQuiet(now) && now.Sub(seat.overheardAt) < silentAfter }
	mute, behind, unconfirmed := 0, 0, 0
	for _, seat := range s.seats {
		if seat.isActive() && seat.progress == nil && now.Sub(seat.progressAt) > quietAfter {
			unconfirmed++
		}
		if seat.isMember() && isMute(seat) {
			mute++
		}
		if seat.isMember() && !seat.behindAt.IsZero() && seat.reportedAt.Sub(seat.behindAt) > latencyAllowance {
			behind++
		}
	}
	if unconfirmed > max(manyMute, len(s.seats)/4) && s.number > 1 && now.Sub(s.startedAt) < 2*s.deadline {
		s.reprieve(now) // nobody can send parts again before the order to do so has reached it
	}
	if behind > manyMute && now.Sub(s.startedAt) < 2*s.deadline {
		s.reprieve(now)
		for _, seat := range s.seats {
			seat.behindAt = time.Time{}
		}
	}
	for _, seat := range s.seats {
		seat.patient = mute > manyMute && isMute(seat) && now.Sub(seat.reportedAt) < s.deadline
	}
}

// awaitsVerdict reports whether a peer is out of the step that may still turn out to be alive, or fast enough.
func (s *stage) awaitsVerdict(now time.Time) bool {
	return slices.ContainsFunc(s.seats, func(seat *seat) bool {
		presumed := seat.presumed && !seat.isMember() && now.Sub(seat.presumedAt) < longestHiccup
		return ((presumed || s.isAppealing(now, seat)) && seat.silence(now) == nil) || s.awaitsReturn(now, seat)
	})
}

// isYoung reports whether a retry would still cost the step little. Without an owner it has got nowhere.
func (s *stage) isYoung(now time.Time) bool {
	return !s.started() || !s.ownerlessAt.IsZero() || now.Sub(s.startedAt) < max(admitWithin, seconds(s.seconds/10))
}

func (s *seat) wasDroppedInRound() bool {
	return s.stage.started() && s.droppedAt.After(s.stage.startedAt)
}

// readmit lets a peer that is able again into the step, if that is cheap or if only a hiccup put it out.
func (s *stage) readmit(now time.Time, seat *seat) {
	reason := seat.drop.Reason
	if seat.hello == nil {
		return // after a takeover everybody's silence starts anew, which is no sign of life
	}
	defer func() { seat.presumed = false }()
	if reason == pb.Drop_REASON_CUT_OFF && (!seat.cutAt.IsZero() || seat.isQuiet(now)) {
		return
	}
	if s.started() {
		// A newcomer that handed in for the last step just before this one began is heard of a moment too late.
		newcomer := reason == pb.Drop_REASON_NO_HAND_IN && seat.last.GetMiss().GetStep()+1 == s.step
		early := (seat.Known() || newcomer) && s.isYoung(now)
		mustAppeal := reason == pb.Drop_REASON_CUT_OFF || (reason == pb.Drop_REASON_TOO_SLOW && seat.wasDroppedInRound())
		soonBack := seat.wasDroppedInRound() && seat.backAt.After(seat.droppedAt) && seat.wasAwayFor < longestHiccup
		hiccup := (reason == pb.Drop_REASON_SILENT && (seat.presumed || soonBack)) || s.awaitsReturn(now, seat)
		if (!hiccup && (!early || mustAppeal)) || now.After(s.uploadBy(seat)) {
			return
		}
	}
	s.log.Info("admitted", "stage", s.index, "step", s.step, "peer", seat.name)
	seat.drop, seat.gone, s.retry = nil, nil, true
	s.noteHandIn(now, seat)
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

// noteMiss expects an absent peer again if it has missed a step only because nobody waited for it.
// Otherwise a trainer that is slower than a round, though well within the deadline, could never come back.
func (s *stage) noteMiss(now time.Time, seat *seat) {
	miss := seat.last.Miss
	if miss.GetStep() <= seat.missedStep || miss.Step >= s.step {
		return
	}
	seat.missedStep = miss.Step
	startedAt, known := s.recentStarts[miss.Step]
	if known && now.Sub(startedAt)-time.Duration(miss.AgeMs)*time.Millisecond < s.deadline {
		seat.absent = false
	}
}

// learnFrom carries what a step showed about a peer into the next.
func (s *seat) learnFrom(receipt *pb.Receipt) {
	if s.Known() {
		s.weightless = s.Weight == 0
	}
	if s.isActive() && receipt.Aborted == "" {
		s.measured, s.overdue = true, false
	}
}

func seconds(s float64) time.Duration {
	const longest = 1e6
	return time.Duration(min(s, longest) * float64(time.Second))
}
