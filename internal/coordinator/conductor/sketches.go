package conductor

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/admission"
	"github.com/commonweal/swarmweave/internal/checkpoint/alarm"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/coordinator/keepers"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Package alarm counts a step's sketches. This file passes them to it, and drops whom it finds. A new conductor has them from
// the ledger: see record.go.

// testify takes the sketches of any report as it arrives, until the verdict leaves for the ledger. A late hand-in is as good a witness as any.
func (v *volunteer) testify(report *pb.Report) {
	if v.seat == nil {
		return
	}
	s := v.seat.stage
	isOver := s.isDecided() && (!s.isPipelined() || s.isConcluding() || s.verdict.Aborted != "")
	if isOver || report.Step != s.step || int(report.Stage) != s.index {
		return
	}
	s.ballot.Vote(v.id, v.person, v.name, report.HandIn.GetSketch(), false)
	// Before a stage's first sketches, its first weights may yet give way, and one key's word could have all refused in a run that only averages.
	hasSketches := s.last.GetSketch() != nil || len(s.last.GetTie()) > 0
	if hasSketches || s.oldest().work != nil {
		for _, sketch := range s.askedWith(report) {
			s.ballot.Vote(v.id, v.person, v.name, sketch, false)
		}
	}
	if hasSketches || !s.ballot.IsEmpty() {
		s.ballot.Vote(v.id, v.person, v.name, s.standsWith(report), false)
	}
	s.ballot.Reloaded(v.id, report.Step-min(report.Step, report.Standing.GetLoadedIn()))
}

// standsWith is the sketch of the state after the last step with which a replica votes that has no work, or nil.
func (s *stage) standsWith(report *pb.Report) *pb.Sketch {
	if at := report.GetStanding().GetTrainer(); at != nil && at.Step+1 == s.step && int(at.Stage) == s.index {
		return report.Standing.Sketch
	}
	return nil
}

// askedWith lists those of that state with which it has asked for microbatches, of this step or of the next.
func (s *stage) askedWith(report *pb.Report) (sketches []*pb.Sketch) {
	for _, ask := range report.GetWork().GetAsks() {
		if ask.Base != nil && *ask.Base+1 == s.step && int(ask.Stage) == s.index {
			sketches = append(sketches, ask.Sketch)
		}
	}
	return sketches
}

// hasNamed reports whether a reported hand-in is the one that the step knows of this seat.
func (s *seat) hasNamed(h *pb.HandIn) bool {
	return s.Known() && h.GetId() == s.Contribution().HandIn && h.GetWeight() == s.Weight()
}

// sketch is that of the hand-in which the step knows of the seat, or nil.
func (s *seat) sketch() *pb.Sketch { return s.stage.ballot.Binding(s.id) }

// withholdsSketch reports whether that hand-in came without a sound sketch. That the ballot has none does not show it:
// a new conductor counts no report from before a peer's hello.
func (s *seat) withholdsSketch() bool {
	return s.sketch() == nil && s.hasNamed(s.handIn()) && drift.Check(s.handIn().GetSketch()) != nil
}

// owesVote reports whether the step waits for a seat's. That of a follower is all that can show a lone member's fault,
// and once it has seen one, the deadline does not end the wait.
func (s *seat) owesVote() bool {
	if s.isActive() && (!s.Known() || s.hasHandedIn()) {
		return s.sketch() == nil && !s.withholdsSketch()
	}
	standing, now := s.standing(), s.stage.tickedAt
	isAwaited := standing.GetDissents() || standing.GetFollows() && s.stage.elapsed(now) < s.stage.deadline
	return isAwaited && s.silence(now) == nil && s.stage.ballot.Of(s.id) == nil
}

// mayYetVote reports whether a member that needs to hand nothing in is applying the last result. Where no two agree, the step waits for it
// until its deadline.
func (s *seat) mayYetVote() bool {
	stage, at := s.stage, s.standing().GetTrainer()
	hadFailed := slices.ContainsFunc(stage.last.GetRepairs(), func(r *pb.Repair) bool { return r.Id == s.id })
	hasEnded := s.standing().GetFinishing() || s.standing().GetUnattended() && s.handedInFor+1 < stage.step
	isNear := at != nil && int(at.Stage) == stage.index && at.Step+2 >= stage.step && !hasEnded && !hadFailed && !s.stint().HasGone()
	return isNear && s.isActive() && s.Known() && !s.hasHandedIn() && stage.ballot.Of(s.id) == nil && !stage.isOverdue(stage.tickedAt)
}

// awaitedArchive is the party to the last step's tie whose script has yet to show its state again, or nil.
// To have replayed sooner does not make the volunteers right.
func (s *stage) awaitedArchive() *pb.Volunteer {
	for _, party := range s.last.GetTie() {
		if party.Name != identity.ArchiveName || s.audit.sketch != nil || s.revoked[party.Id] {
			continue
		}
		hasScript := s.tickedAt.Sub(s.bornAt) < keepers.SilentAfter
		for id, report := range s.archives.Heard(s.tickedAt, math.MaxInt64) {
			if id == party.Id {
				hasScript = report.Archive.HasScript
			}
		}
		if hasScript {
			return party
		}
	}
	return nil
}

// An audit is the vote of an archive's script. It outlasts the archive's silence.
type audit struct {
	id     uint64
	sketch *pb.Sketch
	origin
}

func (s *stage) hearAudits() {
	s.audit.isLive = false
	if s.revoked[s.audit.id] {
		s.audit = audit{}
	}
	for id, report := range s.archives.Heard(s.tickedAt, keepers.SilentAfter) {
		standing := keepers.StandingIn(report, s.index)
		if standing.GetTrainer().GetStep()+1 == s.step && drift.Check(standing.GetSketch()) == nil {
			s.audit = audit{id, standing.Sketch, origin{report.Host, true}}
		}
	}
}

// scriptFollows reports whether an archive's script is about to have the step's state.
func (s *stage) scriptFollows() bool {
	for _, report := range s.archives.Heard(s.tickedAt, keepers.SilentAfter) {
		if standing := keepers.StandingIn(report, s.index); standing.GetComputes() && standing.Trainer != nil && standing.Trainer.Step+2 == s.step {
			return true
		}
	}
	return false
}

// countVotes brings the tally up to date.
func (s *stage) countVotes() {
	s.hearAudits()
	personOf := func(seat *seat) uint64 { return seat.person }
	others := alarm.Others{
		ToCome:     each(those(s.seats, (*seat).owesVote), personOf),
		Unsketched: s.count(func(seat *seat) bool { return !s.last.GetSketched() && seat.Weight() > 0 && seat.withholdsSketch() }),
		Archive:    s.audit.sketch,
	}
	s.tally = s.ballot.Count(others)
	if len(s.tally.Camps) > 0 && len(s.tally.Winner.GetVoters()) < 2 && s.audit.sketch == nil && s.has((*seat).mayYetVote) {
		others.ToCome = slices.Concat(others.ToCome, each(those(s.seats, (*seat).mayYetVote), personOf))
		s.tally = s.ballot.Count(others)
	}
	// To be the first to have replayed after a tie, or the last one left, does not make a replica right.
	if lone := s.tally.Winner.GetVoters(); len(lone) == 1 && s.audit.sketch == nil && slices.ContainsFunc(s.parties(), func(p *pb.Volunteer) bool { return p.Id != lone[0].Id }) {
		s.tally.Winner, s.tally.Tied = nil, true
	}
	// Nor do several keys on one computer outvote another computer.
	if won := len(s.tally.Winner.GetVoters()); won > 0 && s.isProduction() && !s.isSeconded() && len(s.tally.Voters()) > won {
		s.tally.Winner, s.tally.Tied, s.tally.Settled = nil, len(others.ToCome) == 0, len(others.ToCome) == 0
	}
	if s.tally.Winner != nil && s.awaitedArchive() != nil {
		s.tally.Winner, s.tally.Tied = nil, true
	}
}

// parties are the volunteers of the last step's tie that are not revoked.
func (s *stage) parties() []*pb.Volunteer {
	return slices.DeleteFunc(slices.Clone(s.last.GetTie()), func(p *pb.Volunteer) bool { return s.revoked[p.Id] || p.Name == identity.ArchiveName })
}

// tie lists who must replay if the step aborts now. One stands until a state has won.
func (s *stage) tie() []*pb.Volunteer {
	t := s.tally
	if t.Winner != nil {
		return nil
	}
	tie := s.parties()
	isNewcomer := len(tie) > 0 && len(t.Camps) == 1 && !t.Contradicted // it has differed from nobody
	for _, voter := range t.Voters() {
		if t.Tied && !isNewcomer && !isAmong(tie, voter.Id) {
			tie = append(tie, voter)
		}
	}
	return tie
}

// refuseDiverged drops the members whose hand-ins were computed on another state than the stage's, and reports
// whether the step must wait: because there were any. It must come before each attempt to commit.
func (s *stage) refuseDiverged(now time.Time) (wait bool) {
	s.countVotes()
	if s.tally.Winner == nil {
		return false
	}
	for _, seat := range s.seats {
		if why := s.verdictOn(seat); why != nil && seat.isCounted() {
			seat.rejected = why
			s.refuse(now, seat, why)
			wait = true
		} else if why.GetReason() == pb.Drop_REASON_DIVERGED && seat.rejected.GetReason() == pb.Drop_REASON_BAD_INPUT {
			// Wrong weights explain a wild gradient. So it must reload, and has earned no alarm.
			seat.rejected, seat.drop = why, why
			s.guard.LeaveOut(admission.Rejection{Seat: seat.index})
		} else if why.GetReason() == pb.Drop_REASON_DIVERGED && seat.isOutFor(pb.Drop_REASON_NO_HAND_IN, pb.Drop_REASON_CATCHING_UP) {
			seat.rejected, seat.drop = why, why // so that the receipt tells it
		}
	}
	return wait
}

// verdictOn says why a member's hand-in cannot count beside the winners', or is nil.
func (s *stage) verdictOn(seat *seat) *pb.Drop {
	sketch := seat.sketch()
	if sketch == nil && seat.Weight() == 0 {
		sketch = s.ballot.Of(seat.id) // it had nothing to hand in
	}
	switch {
	case seat.revoked: // and so it had no vote
		return seat.silence(seat.ReportedAt)
	case sketch == nil && seat.Weight() == 0, sketch != nil && alarm.Has(s.tally.Winner, seat.id):
		return nil
	case seat.withholdsSketch():
		return seat.dropped(pb.Drop_REASON_BAD_INPUT, "it sent no sketch of its weights, as its stage's other trainers do: use the same client")
	case sketch == nil:
		return seat.gone // it showed its sketch only to an earlier conductor
	default:
		return seat.dropped(pb.Drop_REASON_DIVERGED, "its state is not the stage's (%v), so it reloads; if that recurs, check its training loop and its hardware",
			drift.Between(sketch, s.tally.Winner.Sketch))
	}
}

// awaitsSketch reports whether a member is unjudged: no state has a majority yet, or its hand-in is known only from an earlier
// conductor's schedule.
func (s *stage) awaitsSketch() bool {
	if s.tally.Winner == nil {
		return !s.tally.Settled && len(s.tally.Camps) > 0
	}
	return s.has(func(seat *seat) bool { return seat.isMember() && seat.Weight() > 0 && seat.sketch() == nil })
}

// whyTied is empty unless the step is to abort for a tie. One right after another waits for the deadline, as only a further vote can help.
func (s *stage) whyTied(now time.Time) string {
	if !s.tally.Tied || (len(s.last.GetTie()) > 0 && !s.isPastDeadline(now)) {
		return ""
	}
	// Others may be about to find this conductor too, and a member without microbatches may be applying the last result.
	mayVote := func(seat *seat) bool {
		return s.ballot.Of(seat.id) == nil && (now.Sub(s.introducedAt) < recoverWithin || (seat.isActive() && !seat.hasHandedIn() && seat.standing() != nil))
	}
	if s.has(mayVote) && !s.isPastDeadline(now) {
		return ""
	}
	const mostNamed = 4
	tie := s.tie()
	named := each(tie[:min(len(tie), mostNamed)], (*pb.Volunteer).GetName)
	names := strings.Join(named, " and ")
	if len(tie) > mostNamed {
		names += " and others"
	}
	if s.awaitedArchive() != nil {
		return "the archive's weights have differed from the volunteers', and its script has yet to compute them again. " +
			"Steps abort until it has, or the archive is started without a script"
	}
	if s.tally.Contradicted {
		return fmt.Sprintf("the weights of %s differed from the archive's, so each replays from a checkpoint. If they differ again, the run pauses", names)
	}
	return fmt.Sprintf("the weights of %s differed and no state has a majority, so each replays from a checkpoint. "+
		"Steps abort until they agree, or a third replica joins the stage, or the organiser runs `swarmweave revoke` on the one that is faulty or gone", names)
}

// noteSketches has a receipt say what they have shown.
func (s *stage) noteSketches(receipt *pb.Receipt) {
	t := s.tally
	receipt.Sketch = t.Winner.GetSketch()
	receipt.Sketched = len(t.Winner.GetVoters()) > 1 || (s.last.GetSketched() && (t.Winner != nil || receipt.Aborted != ""))
	receipt.Seconded = s.isSeconded()
	if receipt.Aborted == "" {
		return
	}
	receipt.Tie = s.tie()
	if t.Contradicted {
		receipt.Tie = append(receipt.Tie, &pb.Volunteer{Id: s.audit.id, Name: identity.ArchiveName})
	} else if archive := s.awaitedArchive(); archive != nil {
		receipt.Tie = append(receipt.Tie, archive)
	}
	if t.Recurs && !s.isLoneAndOutvoted() {
		s.contradiction = &pb.Verdict{Compared: &pb.Snapshot{Stage: receipt.Stage, Step: s.last.Step}, Detail: "its state is unlike every trainer's, also after a replay"}
		s.contradiction.BorneOutStep = s.registrar.LastIndependent(s.index)
	}
}

// isLoneAndOutvoted reports whether a production step's only voter has lately been unlike two others. Its word puts no earlier step in doubt.
func (s *stage) isLoneAndOutvoted() bool {
	voters := s.tally.Voters()
	return s.isProduction() && len(voters) == 1 && s.seatOf[voters[0].Id] != nil && s.seatOf[voters[0].Id].conduct.Left > 0
}

func isAmong(parties []*pb.Volunteer, id uint64) bool {
	return slices.ContainsFunc(parties, func(party *pb.Volunteer) bool { return party.Id == id })
}
