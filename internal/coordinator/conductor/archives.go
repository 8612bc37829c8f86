package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/keepers"
	"github.com/commonweal/swarmweave/internal/pb"
)

// orderArchive answers an archive. It is no volunteer, so no plan places it.
func (c *Conductor) orderArchive(id uint64) {
	order := &pb.Order{Epoch: c.epoch}
	for _, s := range c.stages {
		advice := c.registrar.AdviseArchive(id, cmp.Or(c.archives.Standing(id, s.index), &pb.Standing{}), s.index)
		c.pin(s, advice)
		advice.Boundaries = slices.Concat(c.controls.GetBoundaries(), c.registrar.Best(s.index))
		c.registrar.AdviseBackups(id, c.archives.Standing(id, s.index), s.index, advice)
		advice.Deposit, advice.MakesFirst = s.offer(), advice.MakesFirst || s.makesFirst()
		order.ArchiveAdvice = append(order.ArchiveAdvice, advice)
	}
	settings := pb.ShallowCopy(c.settings)
	settings.Terms = controls.Terms(c.settings, c.controls)
	settings.Weights, order.ArchiveAdvice[0].Settings = nil, settings // their description may have megabytes
	c.share(func(all *shared) { all.out.Orders = append(all.out.Orders, Dispatch{id, order}) })
}

// pin adds the steps of the backups to some advice.
func (c *Conductor) pin(s *stage, advice *pb.ArchiveAdvice) {
	advice.BackedUp, advice.BackingUp = controls.Pins(c.controls, uint32(s.index))
	advice.BackedUpBefore, advice.InheritedStep = controls.PinBefore(c.controls, uint32(s.index)), s.last.LastInherited()
}

// ExpectArchive takes one that is connected, though it has yet to report.
func (c *Conductor) ExpectArchive(id uint64) { c.archives.Expect(id) }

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

func (s *stage) objection() (own *pb.Verdict) {
	if len(s.last.GetTie()) > 0 {
		own = s.contradiction
	}
	return s.archives.Objection(s.tickedAt, s.index, s.last.GetRollbacks(), own)
}

// MayHaveComputingArchive reports whether an archive may be there whose script makes first weights.
// A run's first conductor begins with its recipe, so it may not have heard the archives that were connected before.
func (c *Conductor) MayHaveComputingArchive(now time.Time, connected []uint64) bool {
	if now.Sub(c.bornAt) >= keepers.SilentAfter {
		connected = nil
	}
	return c.archives.MayCompute(now, connected)
}

// glanceAtStates is nil in a run that has neither a state nor an archive.
func (c *Conductor) glanceAtStates(now time.Time) *pb.ArchiveGlance {
	hasState := func(s *stage) bool { return s.last.GetStateful() || s.last.GetSketched() }
	if !c.archives.Any() && c.registrar.Holders() == nil && !slices.ContainsFunc(c.stages, hasState) {
		return nil
	}
	glance := &pb.ArchiveGlance{Losses: c.Losses(), LastHolders: c.registrar.LastHolders(), Archives: c.archives.Glance(now)}
	for _, s := range c.stages {
		glance.Stages = append(glance.Stages, c.registrar.Glance(s.index))
		glance.Stages[s.index].Objection = cmp.Or(s.objection(), c.registrar.Dispute(s.index))
		var pins pb.ArchiveAdvice
		var all []*pb.Standing
		c.pin(s, &pins)
		for _, archive := range glance.Archives {
			all = append(all, c.archives.Standing(archive.Id, s.index))
		}
		for i, archive := range glance.Archives {
			if c.registrar.LacksBackups(all[i], all, s.index, &pins) {
				archive.Trouble = pb.ShallowCopy(cmp.Or(archive.Trouble, &pb.DiskTrouble{}))
				archive.Trouble.LacksBackup = true
			}
		}
	}
	return glance
}
