package conductor

import (
	"fmt"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// hearArchive answers an archive. It is no volunteer, so no plan places it and no step waits for it.
func (c *Conductor) hearArchive(now time.Time, from Arrival) {
	order := &pb.Order{Epoch: c.epoch, ArchiveAdvice: c.archives.Hear(now, from.ID, from.Report, c.census, c.stages[0].resultBytes())}
	c.share(func(all *shared) { all.out.Orders = append(all.out.Orders, Dispatch{from.ID, order}) })
}

// serves reports whether a volunteer's snapshots can be had. Those of one that has left can, while it parts.
func (v *volunteer) serves(now time.Time) bool {
	return v.silence(now) == nil || (v.last.GetStanding().GetParting() && !v.revoked && !v.IsSilent(now))
}

// stay is nil for a volunteer without a state, whose orders need not carry it.
func (c *Conductor) stay(now time.Time, v *volunteer) *bool {
	if v.last.GetStanding() == nil {
		return nil
	}
	return c.archives.Stay(now, v.id, c.census)
}

// rollBack ends the open step of a stage whose last results are lost, and reports whether it did.
func (s *stage) rollBack(now time.Time) bool {
	rollback := s.archives.Rollback(now, s.last)
	if rollback == nil || s.plan == nil {
		return false
	}
	receipt := s.receipt(now)
	receipt.Members, receipt.Slices, receipt.Rollbacks = nil, nil, checkpoint.Rollbacks(receipt.Rollbacks).With(rollback)
	receipt.Aborted = fmt.Sprintf("all who had the result of step %d are gone, so the stage goes back to its state after step %d",
		rollback.ToStep+1, rollback.ToStep)
	s.store(now, receipt)
	s.rollsBack = s.decided
	return s.decided
}
