package conductor

import (
	"fmt"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// hearArchive answers an archive. It is no volunteer, so no plan places it.
func (c *Conductor) hearArchive(now time.Time, from Arrival) {
	order := &pb.Order{Epoch: c.epoch, ArchiveAdvice: c.archives.Hear(now, from.ID, from.Report, c.census, c.stages[0].resultBytes())}
	_, order.Findings = c.census.Probes(from.ID)
	for stage, advice := range order.ArchiveAdvice {
		advice.BackedUp, advice.BackingUp = controls.Pins(c.controls, uint32(stage))
		advice.Deposit, advice.Pipelined = c.stages[stage].offer(), c.isPipelined()
		if advice.MakesFirst = c.stages[stage].makesFirst(); advice.Deposit != nil {
			advice.First = c.stages[stage].deposit().first
		}
	}
	for stage, standing := range from.Report.Archive.Stages[:min(len(from.Report.Archive.Stages), len(order.ArchiveAdvice))] {
		for _, saved := range standing.Saved {
			if c.revoked[saved.GivenBy] {
				order.ArchiveAdvice[stage].Revoked = append(order.ArchiveAdvice[stage].Revoked, saved.GivenBy)
			}
		}
	}
	c.share(func(all *shared) { all.out.Orders = append(all.out.Orders, Dispatch{from.ID, order}) })
}

// serves reports whether a volunteer's snapshots can be had. Those of one that has left can, while it parts.
// A key that has not introduced itself is in no list of peers, so the organiser could not revoke it.
func (v *volunteer) serves(now time.Time) bool {
	return v.hello != nil && (v.silence(now) == nil || (v.last.GetStanding().GetParting() && !v.revoked && !v.IsSilent(now)))
}

// stay is nil for a volunteer without a state, whose orders need not carry it.
func (c *Conductor) stay(now time.Time, v *volunteer) *bool {
	if v.last.GetStanding() == nil {
		return nil
	}
	return c.archives.Stay(now, v.id, c.census)
}

// Unread lists old receipts that would show who had the steps which a stage lacks. Give each to Learn or Miss.
func (c *Conductor) Unread() []*pb.Position { return c.losses.Unread() }

// Learn takes a receipt that was unread.
func (c *Conductor) Learn(receipt *pb.Receipt) {
	if c.losses.Learn(receipt, c.stages[receipt.Stage].last.GetRollbacks()) {
		c.noteMembers(receipt) // a rollback would make them the last, and they may have been forgotten
	}
}

// Miss says that a receipt which was unread is too old to be kept.
func (c *Conductor) Miss(at *pb.Position) { c.losses.Miss(at) }

// Losses are the stages that stall for lack of their states, as a glance would show them.
func (c *Conductor) Losses() []*pb.ArchiveGlance_Loss { return c.losses.Glance() }

// rollBack ends the open step of a stage whose last steps are given up, and reports whether it did.
func (s *stage) rollBack(now time.Time) bool {
	rollback, waived := s.losses.Rollback(s.last, s.controls.GetWaivers())
	if rollback == nil || s.plan == nil {
		return false
	}
	why := fmt.Sprintf("all who had the result of step %d are revoked or have lost it", rollback.ToStep+1)
	if waived {
		why = "the organiser has given up steps that nobody who answers has"
	}
	receipt := s.receipt(now)
	receipt.Members, receipt.Slices, receipt.Rollbacks = nil, nil, checkpoint.Rollbacks(receipt.Rollbacks).With(rollback)
	receipt.Aborted = fmt.Sprintf("%s, so the stage goes back to its state after step %d", why, rollback.ToStep)
	return s.endForRollback(func() { s.store(now, receipt) })
}

// endForRollback lets a step end even in a run that is paused or stopped, and reports whether it did.
func (s *stage) endForRollback(end func()) bool {
	s.rollsBack = true
	end()
	s.rollsBack = s.decided
	return s.decided
}
