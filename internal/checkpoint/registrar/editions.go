package registrar

import (
	"slices"
	"time"
)

// NeedsAnotherStep reports whether a halt would wait in vain for a checkpoint, though trainers have the last step's state:
// they disagree on it, or the only one was no member of that step. The next step brings a tie, or has that member.
func (r *Registrar) NeedsAnotherStep(now time.Time) bool {
	return slices.ContainsFunc(r.stages, func(s *stage) bool {
		if !s.awaitsCheckpoint() || s.view.Incomplete || now.Sub(s.changedTime) < s.patience() {
			return false
		}
		hasState := func(p *Peer) bool { return p.Computes && s.hasPassed(p, s.changedAt()) }
		return len(s.disagreeing()) > 1 || s.lacksTeam(now) && slices.ContainsFunc(s.peers, hasState)
	})
}

// lacksTeam holds too while one member waits for another, whose save may have been ruled out by its sketch.
func (s *stage) lacksTeam(now time.Time) bool {
	teams := s.teams(s.changedAt())
	return len(teams) == 0 || s.file == nil && teams[0].isLone() && s.hasCompany(now, teams[0].author)
}
