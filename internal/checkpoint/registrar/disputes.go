package registrar

import (
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// An archive's script may be the faulty side, and then errs twice alike. So it wins no disagreement, and loses none.

// isOpposed reports whether an archive's state of a step is unlike that of all who trained it and have shown one.
func (s *stage) isOpposed(archive *Peer, step uint64) bool {
	own, shown := s.saveOf(archive, step).GetSketch(), s.shownBy(step)
	isLike := func(theirs *pb.Sketch) bool { return !differ(own, theirs) }
	return archive.InDoubt || s.stands(archive.Objection) || len(shown) > 0 && !slices.ContainsFunc(shown, isLike)
}

// shownBy lists the sketches that members have shown of the state after a step. A save without one is a nil.
func (s *stage) shownBy(step uint64) (shown []*pb.Sketch) {
	if sketch := s.receipts[step+1].GetSketch(); sketch != nil {
		shown = append(shown, sketch)
	}
	for _, p := range s.peers {
		if save := s.saveOf(p, step); save != nil && !p.Archive && s.hasTrained(p, step) {
			shown = append(shown, save.Sketch)
		}
	}
	return shown
}

// isDisputed reports whether an archive that is still at work was tied with the members after a step, and they have yet to agree.
func (s *stage) isDisputed(step uint64) bool {
	return slices.ContainsFunc(s.receipts[step+1].GetTie(), func(party *pb.Volunteer) bool {
		p := find(s.peers, party.Id)
		hasWon := s.decided() > step+1 && len(s.last.GetTie()) == 0
		return p != nil && p.Archive && p.Computes && !hasWon && !s.isBorneOut(p, step)
	})
}

// isBorneOut takes a newcomer's like save once no member is left to show a state.
func (s *stage) isBorneOut(archive *Peer, step uint64) bool {
	own := s.saveOf(archive, step)
	isLike := func(p *Peer) bool {
		theirs := s.saveOf(p, step).GetSketch()
		return !p.Archive && len(theirs.GetParts()) > 0 && !differ(own.Sketch, theirs)
	}
	return own != nil && !s.isOpposed(archive, step) && (len(s.shownBy(step)) > 0 || slices.ContainsFunc(s.peers, isLike))
}

// breakDeadlock has replicas replay whose saves rule each other out of every team at a halt. No step will come to tell them.
func (l *line) breakDeadlock(now time.Time) {
	step := l.changedAt()
	if !l.view.AtBoundary || l.recorded(step) != unrecorded {
		return
	}
	for _, s := range l.members {
		parties := those(s.peers, func(p *Peer) bool {
			return slices.ContainsFunc(s.peers, func(other *Peer) bool {
				return differ(s.saveOf(p, step).GetSketch(), s.saveOf(other, step).GetSketch())
			})
		})
		if len(parties) > 0 && len(s.teams(step)) == 0 && !slices.ContainsFunc(parties, func(p *Peer) bool { return !s.isRested(now, p.id()) }) {
			l.disagreements++
			due := l.step
			l.open(step)
			s.disagree(now, "their sketches differ", parties...)
			l.open(due)
		}
	}
}

// A party is a key whose state of a step has differed from another's, when the stage had come as far as lastStep.
type party struct {
	name           string
	step, lastStep uint64
}

// implicate makes a key a party, and has it replay.
func (s *stage) implicate(now time.Time, p *Peer, in attempt) {
	s.blame(p, func(f *fault) { f.disagreedIn, f.disagreedAt = in.id, now })
	s.parties[p.id()] = party{p.Name, max(in.step, s.parties[p.id()].step), s.decided()}
	if record := s.newest(); record != nil && !record.Settled && in.step <= record.Step && authorAlone(s.fileIn(record)) != 0 {
		s.refuted = record
	}
}

// hearDissent holds the volunteers' saves against the newest checkpoint, if that rests on a key which no team can have any more.
func (s *stage) hearDissent(now time.Time) {
	record := s.newest()
	if record == nil || record.Settled || record == s.refuted {
		return
	}
	file := s.fileIn(record)
	able := those(s.peers, func(p *Peer) bool { return s.isCandidate(p, record.Step) })
	for _, p := range able {
		if !p.Archive && differ(s.saveOf(p, record.Step).GetSketch(), file.Sketch) && authorAlone(file) != 0 && find(able, authorAlone(file)) == nil {
			s.implicate(now, p, attempt{id: s.id, step: record.Step})
			s.difference = "the sketch is unlike that of a lone member's checkpoint"
		}
	}
}

// withdraw takes a refuted record out of the ledger, so that nobody exports it. It stays while it may be the only way to its step.
func (l *line) withdraw() {
	record := l.refuted
	isNeeded := func(s *stage) bool { return !s.proof.Replaces(record.Step) }
	if record != nil && record == l.newest() && !slices.ContainsFunc(l.members, isNeeded) && !slices.Contains(l.boundarySteps(), record.Step) {
		l.forget(slices.Index(l.records, record))
		l.review()
	}
}

// acquit ends the disagreements that a sound checkpoint has passed, or from which the stage has trained on to any.
// That two agree on an earlier state says nothing of a later one.
func (s *stage) acquit(record *pb.Checkpoint) {
	maps.DeleteFunc(s.parties, func(_ uint64, p party) bool {
		return record.Step > p.lastStep || record.Step >= p.step && authorAlone(s.fileIn(record)) == 0
	})
}

// opponents names the keys that have differed from one on a step, or may have. Silence ends no disagreement, and no tie.
// The ledger has no record of a disagreement, so any member of a step from before the takeover may have had one.
func (s *stage) opponents(id, step uint64) (names []string) {
	add := func(other uint64, name string, opposes bool) {
		if opposes && other != id && !s.revoked[other] {
			names = append(names, name)
		}
	}
	for other, p := range s.parties {
		add(other, p.name, step <= p.lastStep)
	}
	for _, tied := range s.last.GetTie() {
		add(tied.Id, tied.Name, true)
	}
	for _, m := range s.receipts[step].GetMembers() {
		add(m.Id, m.Name, step <= s.tookOverAt)
	}
	return names
}

// isChallenged reports whether a key must not be believed alone for a step.
func (s *stage) isChallenged(id, step uint64) bool { return len(s.opponents(id, step)) > 0 }

// isContested is the same for the author of the present state's checkpoint, if that rests on one key.
func (s *stage) isContested() bool {
	author := authorAlone(s.fileIn(s.newest()))
	return author != 0 && (s.receipts[s.changedAt()] == nil || s.isChallenged(author, s.changedAt()))
}

func (s *stage) stands(objection *pb.Verdict) bool {
	return objection != nil && !s.rollbacks().Undid(objection.Compared.GetStep())
}

// Dispute is any archive's objection to a stage that stands, or nil. That archive's silence does not end it.
func (r *Registrar) Dispute(stage int) *pb.Verdict {
	s := r.stages[stage]
	for _, p := range s.peers {
		if p.Archive && s.stands(p.Objection) {
			return p.Objection
		}
	}
	if heeded := controls.Objection(s.view.Controls, s.index); heeded.GetUnanswered() && s.stands(heeded) {
		return heeded
	}
	return nil
}

// LastIndependent is the step of a stage's newest checkpoint that rests on no volunteer, or 0.
func (r *Registrar) LastIndependent(stage int) uint64 {
	return checkpoint.LastIndependent(r.stages[stage].present, uint32(stage), nil)
}
