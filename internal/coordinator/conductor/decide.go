package conductor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/warrant"
	"github.com/commonweal/swarmweave/internal/pb"
)

// decide commits the step if the round has a result and package warrant no objection, and aborts it if it never could.
// Whatever else is pending, the hard end ends it.
func (s *stage) decide(now time.Time) {
	fit := !s.isStale() && (s.started() || s.isDeserted()) && s.assess(now)
	if s.isDecided() {
		return
	}
	doubt := "the result was put in doubt at the hard end, too late to make another: see who was dropped, or set a longer deadline"
	switch decision := s.round.Decide(now, !fit); {
	case decision.Abort != "" && s.awaitsContributions() && !now.Before(s.round.HardEnd()):
		s.abort(now, fmt.Sprintf("microbatches that were lost late in the round had not been computed again by the hard end, "+
			"1.5 times the deadline of %v and 5 s: set a longer deadline", s.deadline))
	case decision.Abort != "":
		if last := s.lastKeeper(); last != nil {
			last.onNoticeUntil = s.step + stepsOnNotice
		}
		s.abort(now, decision.Abort+s.describeMissingDisks(now))
	case decision.Tag != 0 && s.isWithinBounds(now) && s.passesGuard(now, decision):
		receipt := s.receipt(now)
		receipt.Digest, receipt.Tag, receipt.Scale = decision.Digest[:], decision.Tag, s.admission().Scale()
		receipt.Norm, receipt.LostMicrobatches = s.resultNorm(), s.lostMicrobatches()
		s.noteFigures(now, receipt)
		switch objection := warrant.Check(s.evidence(now, receipt)); {
		case objection == nil:
			s.store(now, receipt)
		case objection.IsFinal || s.hasWaitedOut(now, objection):
			s.abort(now, objection.Why)
		default:
			doubt = "at the hard end, " + objection.Why
		}
	}
	if !s.isDecided() && s.round.IsTimed() && !now.Before(s.round.HardEnd()) {
		s.abort(now, doubt)
	}
}

// assess checks the hand-ins, and reports whether their average may be committed. It aborts a step that is hopeless.
func (s *stage) assess(now time.Time) bool {
	mayWait := !s.started() || now.Before(s.round.HardEnd())
	if s.screen(now) || (s.awaitsVerdict(now) && mayWait) {
		return false
	}
	if s.refuseDiverged(now) {
		return false
	}
	if s.awaitsContributions() {
		return false
	}
	if s.awaitsVoters(now) {
		s.lacksQuorum = true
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
		if s.tally.Settled { // the receipt must say which state is right
			s.abort(now, why)
		}
		return false
	}
	handedIn := s.count(func(seat *seat) bool { return seat.State() == commit.Expected }) == 0
	if handedIn && s.started() && s.last.GetScale() == nil {
		if err := s.admission().Split(); err != nil {
			s.abort(now, err.Error())
			return false
		}
	}
	return handedIn && !s.weigh(now) && len(s.slices) > 0 && !s.awaitsSketch() && s.hasQuorum(now)
}

func (s *stage) whyHopeless(now time.Time) string {
	switch {
	case s.isOvertaken():
		return fmt.Sprintf("it was begun with earlier code, as edition %d began; the next step has the new", s.controls.Edition.Number)
	case s.count((*seat).isMember) == 0:
		tooSlow := func(seat *seat) bool { return seat.drop.Reason == pb.Drop_REASON_TOO_SLOW }
		if err := s.admission().Shortfall(); err != nil && s.started() && s.elapsed(now) > s.deadline && slices.ContainsFunc(s.seats, tooSlow) {
			return err.Error()
		}
		return "every peer was dropped. " + s.admission().DescribeDrops()
	case s.isWeightless() && (s.admission().Shortfall() == nil || (s.elapsed(now) > s.deadline && s.describeHaste() != "")): // or the weight is with peers that the step should wait for
		// A replica that has found its weights changed throws its microbatches away, and may have had them all.
		return cmp.Or(s.whyTainted(), s.describeWeightless())
	case s.lacksKeepers(now):
		return "no member could keep the result, as each was gone or had no room"
	case s.ownerlessAt.IsZero():
		return ""
	}
	// An owner may yet come back, but not be admitted after the deadline.
	tooLate := s.elapsed(now) > s.deadline && !slices.ContainsFunc(s.peers, func(seat *seat) bool {
		return (seat.isMember() || seat.guest || seat.role == reserve) && seat.aggregates()
	})
	if tooLate || (now.Sub(latest(s.ownerlessAt, s.round.StartedAt())) > commit.SilentAfter && !s.awaitsOwner(now)) {
		return "no peer can aggregate: the run needs one that others can dial (open its port, or give the coordinators a --relay-mbit), that has room on its disk, and that does not declare 0 Mbit/s"
	}
	return ""
}

// isWeightless reports whether all members have handed in a weight of 0.
func (s *stage) isWeightless() bool {
	return !slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.isMember() && (!seat.Known() || seat.Weight() > 0) })
}

func (s *stage) describeWeightless() string {
	if s.isPipelined() {
		return "every weight was 0, as no microbatch counted: some stage's trainers died, restarted or hung, or left every one out"
	}
	return "every weight was 0, so there is nothing to average: at least one trainer must hand in a weight above 0" + s.describeHaste()
}

// describeHaste names the members of a step without weight, if others were too late for the clock that those started.
func (s *stage) describeHaste() string {
	if s.count((*seat).isOutAsAbsent) == 0 {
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
	return !slices.ContainsFunc(s.seats, (*seat).isMember) && slices.ContainsFunc(s.seats, (*seat).hasWaited)
}

func (s *stage) abort(now time.Time, why string) { s.store(now, s.abortion(now, why)) }

func (s *stage) abortion(now time.Time, why string) *pb.Receipt {
	receipt := s.receipt(now)
	receipt.Aborted, receipt.Members, receipt.Slices = why+s.describeFullDisks(now), nil, nil
	return receipt
}

// store makes a receipt the verdict, unless no step may end just now. A pipeline's waits for its step: see outcome.go.
func (s *stage) store(now time.Time, receipt *pb.Receipt) {
	if (controls.Halts(s.plan) && !s.rollsBack) || s.awaitsPlan() {
		return
	}
	if s.settle(now, receipt); !s.isPipelined() {
		s.share(func(all *shared) { all.out.Receipts = append(all.out.Receipts, receipt) })
	}
}

func (s *stage) settle(now time.Time, receipt *pb.Receipt) {
	receipt.AbortsBefore, receipt.InheritedStep = s.last.Aborts(), new(s.last.LastInherited())
	s.admission().NoteVoters(receipt)
	s.noteSketches(receipt)
	s.noteConducts(receipt)
	receipt.Stateful = s.last.GetStateful() || slices.ContainsFunc(s.seats, s.hasFile)
	s.noteGuard(receipt)
	receipt.History = history.Extend(s.last.GetHistory(), receipt)
	s.took, s.verdict = s.elapsed(now), receipt
}

func (s *stage) receipt(now time.Time) *pb.Receipt {
	pipeline := controls.PipelineAt(s.settings, s.plan, s.step)
	receipt := &pb.Receipt{
		Stage: uint32(s.index), Step: s.step, Plan: s.plan.Version, Attempt: s.round.Attempt(), Epoch: s.epoch,
		Values: uint64(s.layout.Values), ResultBits: uint32(cmp.Or(s.round.ResultBits(), s.layout.Bits)),
		Slices: s.messages(s.slices), FirstSlices: s.firstSlices,
		Rollbacks: s.last.GetRollbacks(), Scale: s.last.GetScale(), LearningRateFactor: s.plan.Controls.GetLearningRateFactor(),
		FactorAnnounced: s.plan.Controls.GetLearningRateFactor() != 0,
		Edition:         s.plan.Controls.GetEdition(), Microbatches: pipeline.GetMicrobatches(), MicrobatchesBefore: controls.MicrobatchesBefore(pipeline, s.step),
	}
	if s.started() {
		receipt.ElapsedMs, receipt.ForecastMs = uint32(s.elapsed(now).Milliseconds()), uint32(s.foretold.Milliseconds())
	}
	for _, seat := range s.seats {
		if seat.drop.GetReason() == pb.Drop_REASON_RESTING && seat.finalDrop() == seat.drop {
			continue
		}
		if !seat.isMember() {
			receipt.Dropped = append(receipt.Dropped, seat.finalDrop())
			continue
		}
		holds, onDisk := seat.Confirms()
		member := &pb.Receipt_Member{
			Id: seat.id, Name: seat.name, Group: uint32(seat.group), HandIn: seat.Contribution().HandIn, Weight: seat.Weight(),
			Coding: seat.Coding().Message(), Unconfirmed: !holds, OnDisk: onDisk, Loss: seat.loss, Contributions: seat.contributions,
		}
		receipt.Members = append(receipt.Members, member)
	}
	receipt.Guests = s.namedGuests(receipt)
	return receipt
}
