package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/probation"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
)

// A seat is one volunteer's place in the open step.
type seat struct {
	*volunteer
	commit.Peer
	stage        *stage
	index, group int
	guest        bool // see guests.go
	role         role // see attendants.go
	wasReserve   bool
	listens      bool // see listeners.go

	flows []*pacer.Flow // from it, in the order of their other ends

	drop       *pb.Drop // why it is not a member
	droppedAt  time.Time
	gone       *pb.Drop // why a member does nothing any more; it stays while its contribution is safe
	flush      bool
	doubtedAt  time.Time // when the planner last thought about presuming it gone
	presumedAt time.Time // since when it is treated as gone, though it has not been silent for long enough to be sure
	keeper     bool
	syncingAt  time.Time    // since when it has held the result as a keeper, and not had it on disk
	unsynced   bool         // that has taken too long
	full       bool         // it has no room for parts
	progress   *pb.Progress // under the current schedule
	progressAt time.Time    // when it last reported any
	owing      bool         // as an owner, it was last seen with chunks unfinished

	contributions []step.Contribution // in a pipeline, those that are folded into its hand-in
	norm          float32             // of its hand-in, as it reported it
	loss          *float32            // likewise
	partError     *float64            // of its parts in their present coding, once it has told that
	rejected      *pb.Drop            // why its hand-in cannot count in this step
	firstRefusal  *pb.Drop            // its drop for an input that had no name, if another has followed
	reportedAlone bool                // another was dropped for a norm that only this peer found too large

	handedInAt    time.Time
	excused       bool   // an owner has been relieved for what may have been its own fault
	followed      uint64 // the serial in its last report
	mirrored      bool   // its parts are copied to their chunks' mirrors
	relieved      bool   // it was in trouble as an owner, and owns nothing more in this step
	download      download
	upload        transfer // lagging while it sends more slowly than the deadline asks of any link
	intake        intake
	peaks         [2]peak  // by way
	drafted       float64  // the most of the result that it has had in one attempt, in the present bits
	cutOff        *pb.Drop // why it can do no more while its cuts last
	appealUntil   time.Time
	allowance     time.Duration // on top of the deadline: see putOff
	margin        margin
	delivered     int       // its parts that had reached any owner when the flows last changed
	sentInVain    int       // those of them that must go again
	repairs       bool      // it has until the last call: see countUploads
	wasHeld       bool      // its parts have waited for an owner
	owed          backlog   // at the last tick, along these flows
	blamedAt      time.Time // when the planner last thought about doing without it as an owner
	wasLightened  bool      // it has lost slices because its link had fallen
	falter        falter
	hasFaltered   bool      // for longer than a hiccup, in this step
	shedAt        time.Time // when it last lost slices with a full uplink, so that their results may be in its parts' way
	trailedAt     time.Time // when its upload last lagged, though the peer was heard
	declinedAt    time.Time // when the planner last thought about letting it in
	wasBehind     bool      // in the round, it has lacked more than the last result
	isNewcomer    bool      // it was left out for having no trainer yet
	doomedAt      time.Time // since when it has looked unable to make the deadline
	cuts          int       // from how many peers it is cut
	cutFromWorker bool      // one of them works

	hold    *pb.Hold // see haste.go
	heldFor time.Duration

	pace     *pb.Pace
	sent     uint64 // the serial of the last schedule sent
	sentAt   time.Time
	toldLife uint64 // the life in which it was sent the last receipt

	atVerdict probation.Conduct // what the open step has earned it, until that is stored
}

func (s *seat) isMember() bool { return !s.guest && s.State() != commit.Dropped }

// isActive reports whether the seat is a member that still works.
func (s *seat) isActive() bool { return s.isMember() && s.gone == nil }

// isExpected reports whether the seat is a member that has yet to hand in.
func (s *seat) isExpected() bool { return s.isMember() && !s.Known() }

// isCounted reports whether the seat is a member that has handed in.
func (s *seat) isCounted() bool { return s.isMember() && s.Known() }

// isSender reports whether the seat is counted, and still works.
func (s *seat) isSender() bool { return s.isActive() && s.Known() }

// sends reports whether the owners get parts from the seat.
func (s *seat) sends() bool { return s.isMember() && s.contributes() }

// keeps reports whether the seat is active, and says that it has the result on disk.
func (s *seat) keeps() bool { return s.isActive() && s.progress.GetOnDisk() }

func (s *seat) takesPart() bool { return s.guest || s.attends() || s.isMember() }

func (s *seat) works() bool { return s.takesPart() && s.gone == nil }

// follows reports whether the peer gets this stage's orders.
func (s *seat) follows() bool { return s.guest || s.isHome() }

func (s *seat) isOutFor(reasons ...pb.Drop_Reason) bool {
	return slices.Contains(reasons, s.drop.GetReason())
}

// isOutAsAbsent reports whether the seat is dropped because its trainer has let a deadline pass.
func (s *seat) isOutAsAbsent() bool { return s.absent && s.isOutFor(pb.Drop_REASON_NO_HAND_IN) }

// isOnlyOverheard reports whether other peers hear it, and the conductor does not.
func (s *seat) isOnlyOverheard(now time.Time) bool { return s.IsQuiet(now) && !s.IsUnheard(now) }

func (s *seat) mayBeDead(now time.Time) bool { return s.gone != nil || s.IsUnheard(now) }

func (s *seat) isHome() bool { return s.seat == s }

// isElsewhere reports whether the peer follows another stage, as one does that has steps to finish before a plan moves it.
func (s *seat) isElsewhere() bool { return s.seat != nil && !s.follows() }

// hasMovedOn reports whether the peer is at a later step in another stage, from which it cannot come back.
// A stage that lags behind the others may open a step under a plan that they have left.
func (s *seat) hasMovedOn() bool { return s.last.GetStep() > s.stage.step }

// absence says why the peer is not there for this step, or is nil.
func (s *seat) absence(now time.Time) *pb.Drop {
	if s.hasMovedOn() {
		return s.dropped(pb.Drop_REASON_LEFT, "a newer plan had already moved it to another stage")
	}
	if s.hello == nil && s.isOutFor(pb.Drop_REASON_LEFT) {
		return s.drop // an earlier conductor has sealed that in a schedule
	}
	if s.isElsewhere() && s.seat.stage.step+1 < s.stage.step {
		return s.dropped(pb.Drop_REASON_CATCHING_UP, "it has steps to finish in stage %d before it moves", s.seat.stage.index)
	}
	if s.isHome() && !s.behindAt.IsZero() && s.ReportedAt.Sub(latest(s.behindAt, s.ExcusedAt)) > commit.MuteAfter {
		return s.dropped(pb.Drop_REASON_SILENT, "it has not heard a coordinator for %v: check its route from them", commit.MuteAfter)
	}
	return s.silence(now)
}

// isThere reports whether the peer is, for this step.
func (s *seat) isThere(now time.Time) bool { return s.absence(now) == nil }

func (s *seat) contributes() bool {
	if s.Known() {
		return s.Weight() > 0
	}
	return !s.weightless
}

// handIn is the peer's offer, unless the step is paused or may not begin, or its key is held.
func (s *seat) handIn() *pb.HandIn {
	offer := s.offer()
	if s.stage.holdsHandIns() || s.isHeld(offer) {
		return nil
	}
	return offer
}

func (s *stage) holdsHandIns() bool {
	return controls.Halts(s.plan) || s.awaitsSettings() || s.awaits != "" || s.awaitsSecond()
}

// offer is the hand-in that the peer reports, if the step could count it.
func (s *seat) offer() *pb.HandIn {
	if h := s.reported(); s.fitsStep(h) {
		return h
	}
	return nil
}

// reported is what the peer's latest report says of this step, or nil.
func (s *seat) reported() *pb.HandIn {
	if s.last.GetStep() != s.stage.step {
		return nil
	}
	if s.last.Standing != nil && int(s.last.Stage) != s.stage.index {
		return nil // it was computed on another stage's state, and will be withdrawn
	}
	return s.last.HandIn
}

func (s *seat) message() *pb.Seat {
	m := &pb.Seat{
		Id: s.id, Name: s.name, Address: s.address(), Group: uint32(s.group), Drop: s.drop, HandIn: s.Contribution().HandIn, Weight: s.Weight(), Norm: s.norm,
		Guest: s.guest, Attends: s.attends() || s.hasLeftSlices(), Coding: s.Coding().Message(), Hold: s.holdMessage(),
		Loss: s.loss, PartError: s.partError, Contributions: s.makeup(),
	}
	if s.isOutForUnnamedInput() {
		m.HandIn, m.Weight, m.Norm, m.Loss, m.Contributions = 0, 0, 0, nil, nil // or a successor would take the drop for a finding against this one
	}
	return m
}

// isOutForUnnamedInput reports whether the seat is dropped for an input that was refused before it had a name, as its own
// peer does. That says nothing against the peer, nor against its trainer's next input.
func (s *seat) isOutForUnnamedInput() bool {
	isUnnamed := !s.Known() || s.drop == s.firstRefusal
	return s.isOutFor(pb.Drop_REASON_BAD_INPUT) && s.rejected == nil && isUnnamed
}

// order returns the seat's pace, with the schedule and the last receipt if it may lack them.
func (s *seat) order(now time.Time) *pb.Order {
	order, schedule := &pb.Order{Pace: s.pace}, s.stage.schedule
	behind := s.report().GetEpoch() != schedule.GetEpoch() || s.report().GetSerial() != schedule.GetSerial()
	isOnItsWay := s.toldLife == s.last.GetLife() && s.sent == schedule.GetSerial() && now.Sub(s.sentAt) <= 2*heartbeatEvery
	if s.liesDormant() && s.pace != nil { // or it would report as often as a member
		order.Pace = &pb.Pace{Serial: s.pace.Serial, Ready: s.pace.Ready, Estimate: s.pace.Estimate}
	}
	if behind && !s.mayLag() && !isOnItsWay {
		order.Schedule = s.stage.scheduleFor(s)
		if s.awaits(s.stage.last) && now.After(s.stage.openedAt) {
			order.Receipt = s.stage.receiptFor(s, s.stage.last)
		}
		s.sent, s.sentAt = schedule.GetSerial(), now
	}
	s.toldLife = s.last.GetLife()
	return order
}

// awaits reports whether the peer is still in the round that a receipt decides. One that a plan has just
// moved is at the same step of another stage.
func (s *seat) awaits(receipt *pb.Receipt) bool {
	if receipt == nil || s.last.GetProgress() == nil {
		return false
	}
	return s.last.Step == receipt.Step && s.last.Stage == receipt.Stage && s.last.Plan == receipt.Plan
}

// learnFrom carries what a step showed about a peer into the next.
func (s *seat) learnFrom(receipt *pb.Receipt) {
	if s.hasHandedIn() {
		s.handedInFor = receipt.Step
		s.sitsOut.noteHandIn()
	}
	if s.Known() && s.stage.started() {
		s.weightless, s.lateBy = s.Weight() == 0, max(0, s.stage.elapsed(s.handedInAt))
	}
	// One that was too slow is not spared its slices, as only they can show that its link is back.
	lacksResult := (!s.isActive() || s.download.lagging) && receipt.Aborted == ""
	s.returning = lacksResult && !s.isOutFor(pb.Drop_REASON_TOO_SLOW)
	s.serveProbation(receipt)
	hasFinished := s.isActive() && receipt.Aborted == ""
	if disputes := s.Disputes(); disputes == s.disputed && hasFinished {
		s.disputed = 0
	} else {
		s.disputed = min(disputes, mostDisputes-1)
	}
	if hasFinished {
		s.measured, s.overdue = s.measured || s.usesLink(), false
	}
}
