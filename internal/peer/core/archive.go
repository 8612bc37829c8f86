package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/archiver"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A Vault is an archive's folder. No method blocks for long.
type Vault interface {
	// Its NewStage must call AddStage.
	archiver.Host
	// Condition is that of the disk.
	Condition() archiver.Disk
	// Seal syncs a deposit, and then calls Deposited.
	Seal(*archiver.Deposit)
	// Assess adds to a report what only the folder shows.
	Assess(now time.Time, report *pb.ArchiveReport)
}

// An Archive is the part of a peer that keeps every stage's state.
type Archive struct {
	Copies *archiver.Archive
	// Settings are the run's, or nil until a leader has told them.
	Settings *pb.Settings
	// IsRestored says that all the files of an earlier life have been taken up.
	IsRestored bool

	core    *Core
	vault   Vault
	mandate replica.Mandate
	stages  []*Holdings
}

// NewArchive makes the peer an archive, with the records of an earlier life.
func (c *Core) NewArchive(vault Vault, mandate replica.Mandate, records []*pb.Checkpoint) *Archive {
	c.archive = &Archive{core: c, vault: vault, mandate: mandate}
	c.archive.Copies = archiver.New(c.Member, c.config.ChunkValues, vault, records...)
	return c.archive
}

// AddStage returns the holdings of the next stage.
func (a *Archive) AddStage(now time.Time, files shelf.Host, do func(replica.Chores)) *Holdings {
	h := a.core.NewHoldings(now, files, do)
	a.instruct(h)
	a.stages = append(a.stages, h)
	return h
}

func (a *Archive) instruct(h *Holdings) {
	mandate := a.mandate
	mandate.IsRefused = h.refusal != ""
	h.Instruct(mandate)
}

func (a *Archive) heed(order *pb.Order) {
	if !a.IsRestored || len(order.ArchiveAdvice) == 0 {
		return
	}
	a.Settings = cmp.Or(order.ArchiveAdvice[0].Settings, a.Settings)
	a.Copies.Heed(order.ArchiveAdvice, a.vault.Condition())
	for _, advice := range order.ArchiveAdvice {
		a.core.links.Locate(advice.Peers)
	}
	for _, h := range a.stages { // which may be other archives. One that it cannot dial is never asked.
		a.core.links.Locate(h.Shelf.Holders())
	}
	a.core.host.Wake(CallsDue)
}

// Report shows nothing until all the files of an earlier life are checked, as a part would understate what is safe.
func (a *Archive) Report(now time.Time) *pb.ArchiveReport {
	if !a.IsRestored {
		return &pb.ArchiveReport{HasScript: a.mandate.HasScript}
	}
	report := a.Copies.Report(now)
	// One with another recipe can make no first weights, so nobody is to wait for them.
	report.HasScript = a.mandate.HasScript && !slices.ContainsFunc(a.stages, func(h *Holdings) bool { return h.refusal != "" })
	a.vault.Assess(now, report)
	return report
}

// Tend goes on copying a stage, and is in place of the Tend of its holdings.
func (a *Archive) Tend(now time.Time, stage uint32) {
	work, _ := a.Copies.Next(now, stage) // a failed write has been noted, and is tried again
	a.core.links.Locate(work.Asked)
	for _, holder := range work.Asked {
		a.core.Connect(now, []uint64{holder.Id})
	}
	if work.Seal != nil {
		a.vault.Seal(work.Seal)
	}
	a.instruct(a.stages[stage])
	a.stages[stage].Tend(now)
}

// Deposited takes what has come of sealing a deposit.
func (a *Archive) Deposited(d *archiver.Deposit, isOnDisk bool) {
	a.Copies.Deposited(d, isOnDisk)
	a.core.host.Wake(ReportDue)
}
