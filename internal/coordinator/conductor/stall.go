package conductor

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pipeline/crew"
)

// isHeldUpBy reports whether trainers have long waited for a stage: for any of its own to ask, or to pass microbatches on.
func (c *Conductor) isHeldUpBy(now time.Time, stage int) bool {
	p := c.oldest()
	if p.work == nil {
		return c.holdsTrainersUp(now) && now.Sub(p.askedAt) > c.stages[stage].deadline/2 && !p.crews[stage].Has((*crew.Stint).IsReady)
	}
	if p.askedAt.IsZero() || !p.isComputing() || !p.work.IsHeldUp() {
		return false
	}
	if p.lacksTrainers() {
		return !p.crews[stage].Has((*crew.Stint).IsReady)
	}
	suspect, isFound := p.work.WhoHoldsUp()
	return isFound && suspect.Stage == stage
}

// noteUploads tells the oldest step how far its contributions are from their owners. It knows whether a repair would be quicker.
func (c *Conductor) noteUploads() {
	p := c.oldest()
	for stage, candidates := range p.roster.Stages {
		s := c.stages[stage]
		if p.work == nil || s.followed != p.work || s.isDecided() {
			continue
		}
		for i, candidate := range candidates {
			if seat := s.ownSeat(candidate.Peer); seat != nil && seat.isMember() && len(seat.contributions) > 0 {
				candidates[i].Unarrived = seat.owed.known
			}
		}
	}
}
