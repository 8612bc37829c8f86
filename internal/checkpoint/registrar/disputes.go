package registrar

import (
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
			l.open(l.step)
			s.disagree(now, "their sketches differ", parties...)
		}
	}
}

// isChallenged reports whether a key must not be believed alone for a step. Silence ends no disagreement, and no tie.
func (s *stage) isChallenged(p *Peer, step uint64) bool {
	for id, f := range s.faults {
		if id != p.id() && f.disagreedIn != 0 && f.news > 0 && f.step >= step {
			return true
		}
	}
	return p.leavesInDoubt() || slices.ContainsFunc(s.last.GetTie(), func(party *pb.Volunteer) bool { return party.Id != p.id() && !s.revoked[party.Id] })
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
