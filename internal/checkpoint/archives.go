package checkpoint

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// An archive reports twice a second. It has no seat, so it is given longer than a member.
	archiveSilentAfter = 5 * time.Second
	// WriteErrorLasts is how long an archive reports a failed write. A fetch that cannot write tries again well within that.
	WriteErrorLasts = 10 * time.Second
)

// Archives are what the conductor knows of the run's archives. The zero value has heard of none.
type Archives struct {
	heard map[uint64]heardArchive
	inUse bool
	since time.Time // of the first census

	partsSince map[uint64]time.Time // by peer
}

type heardArchive struct {
	*pb.Report
	at time.Time
}

func (h heardArchive) isSilent(now time.Time) bool {
	return h.Leaving || now.Sub(h.at) > archiveSilentAfter
}

// Hear takes an archive's report, and answers it for each stage.
func (a *Archives) Hear(now time.Time, id uint64, report *pb.Report, census Census, resultBytes uint64) (all []*pb.ArchiveAdvice) {
	if a.heard == nil {
		a.heard = map[uint64]heardArchive{}
	}
	if old := a.heard[id]; old.GetLife() != report.Life || old.GetNumber() < report.Number {
		a.heard[id] = heardArchive{report, now}
	}
	for stage, s := range census.stages {
		standing := &pb.Standing{}
		if stages := report.Archive.Stages; stage < len(stages) {
			standing = stages[stage]
		}
		advice := census.advise(standing, &pb.Position{Stage: uint32(stage), Step: s.decided}, resultBytes)
		all = append(all, &pb.ArchiveAdvice{Advice: advice, Common: s.common, Peers: s.peers, Parting: s.parting})
		all[stage].Last, all[stage].Replayed = census.lastOf(&s)
		all[stage].Awaited = len(s.detained) > 0
		for _, saved := range standing.Saved {
			if twice := s.betterThan(saved); twice != nil {
				all[stage].Twice = append(all[stage].Twice, shortlist(twice))
			}
			if !saved.Opposed && s.isOpposed(saved, census.peers) {
				all[stage].Opposed = append(all[stage].Opposed, saved)
			}
		}
	}
	return all
}

// isOpposed reports whether a replica has recomputed steps that a snapshot has on another's word, and has differed from that one.
// If the other has gone there is no tie, and only an export is kept from the snapshot.
func (s *stock) isOpposed(archived *pb.Snapshot, peers []Peer) bool {
	goesAgainst := func(own *pb.Snapshot) bool {
		return own.Contradicted && own.Traced && int(own.Stage) == s.stage && own.WordStep < archived.Step && own.Step > s.agreedStep
	}
	return !IsAgreed(archived) && archived.Step > s.agreedStep && slices.ContainsFunc(peers, func(p Peer) bool {
		return !p.Archive && !p.Silent && !p.Revoked && p.ID != archived.GivenBy && s.hasSeated(p) && slices.ContainsFunc(p.Standing.Saved, goesAgainst)
	})
}

// Heard yields the last reports of the archives that have made one lately, in the order of their IDs.
func (a *Archives) Heard(now time.Time, within time.Duration) iter.Seq2[uint64, *pb.Report] {
	return func(yield func(uint64, *pb.Report) bool) {
		for _, id := range slices.Sorted(maps.Keys(a.heard)) {
			if h := a.heard[id]; !h.Leaving && now.Sub(h.at) <= within && !yield(id, h.Report) {
				return
			}
		}
	}
}

// Peers returns the archives as a census counts them: once for each stage.
func (a *Archives) Peers(now time.Time) (peers []Peer) {
	for id, h := range a.heard {
		for _, standing := range h.Archive.Stages {
			if !h.isSilent(now) {
				peers = append(peers, Peer{ID: id, Address: h.Address, Stage: -1, Archive: true, Standing: standing})
			}
		}
	}
	return peers
}

// Stay says whether a peer that wants to leave should wait. It is nil while an archive may only be unheard yet.
func (a *Archives) Stay(now time.Time, id uint64, census Census) *bool {
	switch {
	case a.CanTake(now):
		return new(!census.letsGo(id))
	case a.mayHaveRoom(now, id) && !census.letsGo(id),
		slices.ContainsFunc(census.stages, func(s stock) bool { return slices.Contains(s.handingOver, id) }):
		return new(true)
	case a.since.IsZero() || now.Sub(a.since) < archiveSilentAfter:
		return nil
	}
	return new(false)
}

// CanTake reports whether any archive answers, and can write.
func (a *Archives) CanTake(now time.Time) bool {
	for _, h := range a.heard {
		if !h.isSilent(now) && h.Archive.Trouble.GetWriteError() == "" {
			return true
		}
	}
	return false
}

// mayHaveRoom reports whether an archive answers whose last failed write may be from before a peer began to part.
func (a *Archives) mayHaveRoom(now time.Time, id uint64) bool {
	const reportingTakes = 2 * time.Second
	for range a.Heard(now, archiveSilentAfter) {
		return now.Sub(cmp.Or(a.partsSince[id], now)) < WriteErrorLasts+reportingTakes
	}
	return false
}

// Watch takes a new census.
func (a *Archives) Watch(now time.Time, census Census) {
	before := a.partsSince
	a.partsSince = map[uint64]time.Time{}
	for _, id := range census.parting {
		a.partsSince[id] = cmp.Or(before[id], now)
	}
	a.since = cmp.Or(a.since, now)
	a.inUse = a.inUse || census.stalled || slices.ContainsFunc(census.stages, func(s stock) bool { return len(s.sources) > 0 })
}

// areCounting reports whether an archive that answers may yet turn out to have a stage's step. After a restart it
// must first read its disk, and then the ledger.
func (a *Archives) areCounting(now time.Time, stage int, step uint64) bool {
	for _, h := range a.heard {
		stages := h.Archive.Stages
		switch {
		case h.isSilent(now):
		case stage >= len(stages):
			return true
		case stages[stage].Trainer != nil && stages[stage].Trainer.Step < step && !stages[stage].Stuck && h.Archive.Trouble.GetWriteError() == "":
			return true
		}
	}
	return false
}

// haveResult reports whether an archive that answers has a step's result. If its copy has a gap before that, a trainer
// asks the dead first, and so seems stuck for a while.
func (a *Archives) haveResult(now time.Time, stage int, step uint64) bool {
	for _, h := range a.heard {
		if stages := h.Archive.Stages; !h.isSilent(now) && stage < len(stages) &&
			slices.ContainsFunc(stages[stage].Results, func(at *pb.Position) bool { return at.Step == step }) {
			return true
		}
	}
	return false
}

// allLack reports whether the run has archives, and each has said that it cannot go on from its copy of a stage.
func (a *Archives) allLack(now time.Time, stage int) bool {
	for _, h := range a.heard {
		if stages := h.Archive.Stages; h.isSilent(now) || stage >= len(stages) || !stages[stage].Stuck || stages[stage].Unread {
			return false
		}
	}
	return len(a.heard) > 0
}

// Glance is nil in a run that has neither a state nor an archive.
func (a *Archives) Glance(now time.Time, census Census, losses *Losses) *pb.ArchiveGlance {
	if !a.inUse && len(a.heard) == 0 {
		return nil
	}
	glance := &pb.ArchiveGlance{Losses: losses.Glance(), LastHolders: census.lastHolders(), HeldBack: census.heldBack()}
	for _, id := range slices.Sorted(maps.Keys(a.heard)) {
		h := a.heard[id]
		archive := &pb.ArchiveGlance_Archive{
			Id: id, Reachable: h.Address != "", Silent: h.isSilent(now), ExportStep: h.Archive.ExportStep, Trouble: h.Archive.Trouble, Firm: h.Archive.Firm,
			Doubt: h.Archive.Doubt,
		}
		for _, standing := range h.Archive.Stages {
			if standing.Trainer != nil {
				archive.Copies, archive.Spans = append(archive.Copies, standing.Trainer), append(archive.Spans, standing.Spans...)
			}
		}
		glance.Archives = append(glance.Archives, archive)
	}
	return glance
}
