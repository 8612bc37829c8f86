package conductor

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/registrar"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// An archive reports twice a second. It has no seat, so it is given longer than a member.
const archiveSilentAfter = 5 * time.Second

type heardArchive struct {
	*pb.Report
	at time.Time
}

// hearArchive answers an archive. It is no volunteer, so no plan places it.
func (c *Conductor) hearArchive(now time.Time, from Arrival) {
	if old := c.archives[from.ID]; old.GetLife() != from.Report.Life || old.GetNumber() < from.Report.Number {
		c.archives[from.ID] = heardArchive{from.Report, now}
	}
	c.orderArchive(from.ID)
}

func (c *Conductor) orderArchive(id uint64) {
	order := &pb.Order{Epoch: c.epoch}
	for _, s := range c.stages {
		advice := c.registrar.AdviseArchive(id, cmp.Or(standingIn(c.archives[id].Report, s.index), &pb.Standing{}), s.index)
		advice.BackedUp, advice.BackingUp = controls.Pins(c.controls, uint32(s.index))
		advice.Boundaries = c.controls.GetBoundaries()
		advice.Deposit, advice.MakesFirst = s.offer(), advice.MakesFirst || s.makesFirst()
		order.ArchiveAdvice = append(order.ArchiveAdvice, advice)
	}
	order.ArchiveAdvice[0].Settings = c.settings
	c.share(func(all *shared) { all.out.Orders = append(all.out.Orders, Dispatch{id, order}) })
}

// standingIn is nil while an archive reads its disk, or has had no conductor to advise it.
func standingIn(report *pb.Report, stage int) *pb.Standing {
	if stage >= len(report.Archive.Stages) {
		return nil
	}
	return report.Archive.Stages[stage]
}

// archivesHeard yields the last reports of the archives that have made one lately, in the order of their IDs.
func (c *Conductor) archivesHeard(now time.Time, within time.Duration) iter.Seq2[uint64, *pb.Report] {
	return func(yield func(uint64, *pb.Report) bool) {
		for _, id := range slices.Sorted(maps.Keys(c.archives)) {
			if h := c.archives[id]; !h.Leaving && !c.revoked[id] && now.Sub(h.at) <= within && !yield(id, h.Report) {
				return
			}
		}
	}
}

// isArchived reports whether any archive answers, and can write.
func (c *Conductor) isArchived(now time.Time) bool {
	for _, h := range c.archives {
		if !h.Leaving && now.Sub(h.at) <= archiveSilentAfter && h.Archive.Trouble.GetWriteError() == "" {
			return true
		}
	}
	return false
}

// Objection returns an archive's finding against the members' states, for which the run should pause, or nil.
// It is returned until the controls have it.
func (c *Conductor) Objection() *pb.Verdict {
	for _, s := range c.stages {
		heeded := controls.Objection(c.controls, uint32(s.index))
		if v := s.objection(); v != nil && (heeded == nil || v.Compared.Step > heeded.Compared.GetStep()) {
			return v
		}
	}
	return nil
}

// objection is nil once the steps that it is about have been given up.
func (s *stage) objection() (newest *pb.Verdict) {
	if len(s.last.GetTie()) > 0 {
		newest = s.contradiction
	}
	for _, report := range s.archivesHeard(s.tickedAt, archiveSilentAfter) {
		v := standingIn(report, s.index).GetObjection()
		if at := v.GetCompared(); at.GetStep() > newest.GetCompared().GetStep() && !checkpoint.Rollbacks(s.last.GetRollbacks()).Undid(at.Step) {
			newest = v
		}
	}
	return newest
}

// glanceAtStates is nil in a run that has neither a state nor an archive.
func (c *Conductor) glanceAtStates(now time.Time) *pb.ArchiveGlance {
	hasState := func(s *stage) bool { return s.last.GetStateful() || s.last.GetSketched() }
	if len(c.archives) == 0 && c.registrar.Holders() == nil && !slices.ContainsFunc(c.stages, hasState) {
		return nil
	}
	glance := &pb.ArchiveGlance{Losses: c.Losses(), LastHolders: c.registrar.LastHolders()}
	for _, s := range c.stages {
		glance.Stages = append(glance.Stages, c.registrar.Glance(s.index))
		glance.Stages[s.index].Objection = s.objection()
	}
	for _, id := range slices.Sorted(maps.Keys(c.archives)) {
		h := c.archives[id]
		archive := &pb.ArchiveGlance_Archive{
			Id: id, Reachable: h.Address != "", Silent: h.Leaving || now.Sub(h.at) > archiveSilentAfter, Trouble: h.Archive.Trouble,
			ExportStep: h.Archive.ExportStep, ExportedUpTo: h.Archive.ExportedUpTo, Exports: h.Archive.Exports,
		}
		for stage, standing := range h.Archive.Stages {
			if step, has := registrar.Reach(standing, uint32(stage)); has {
				archive.Copies = append(archive.Copies, &pb.Position{Stage: uint32(stage), Step: step})
			}
			archive.Spans, archive.Computes = append(archive.Spans, standing.Spans...), archive.Computes || standing.Computes
		}
		glance.Archives = append(glance.Archives, archive)
	}
	return glance
}
