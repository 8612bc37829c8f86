package conductor

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Where a step has too few members for three disks, an archive is one more: it is offered the result before the commit,
// which waits for it. No other step does.

// A deposit is the result that a stage last offered.
type deposit struct {
	*pb.Source
	first     *pb.Source // see firstOf
	offeredAt time.Time
	told      bool
	standstill
}

// A standstill is how far the archives had got when a step last waited for them, and since when they have got no further.
type standstill struct {
	progress, step uint64
	since          time.Time
}

// outlasts notes the archives' progress, and reports whether they have made none since an earlier step waited.
// An archive whose disk hangs still reports, and would otherwise hold up every step.
func (s *standstill) outlasts(now time.Time, step, progress uint64) bool {
	if s.since.IsZero() || progress != s.progress {
		*s = standstill{progress, step, now}
	}
	return step > s.step && now.Sub(s.since) > commit.SilentAfter
}

// awaitsArchive reports whether a commit should wait, as an archive that is able to has yet to put its result on disk.
// One disk alone waits as long as a round can, and also for an archive that is behind. Two wait until the deadline.
// It notes in the commitment if one has.
func (s *stage) awaitsArchive(now time.Time, commitment *pb.Receipt) bool {
	isAlone := len(commitment.Members) == 1
	if len(commitment.Members) >= commit.Copies {
		return false
	}
	isResult := func(named *pb.Snapshot) bool {
		return named != nil && named.Stage == commitment.Stage && named.Step == commitment.Step && bytes.Equal(named.Digest, commitment.Digest)
	}
	isOffered, heard, able := isResult(s.deposit().GetSnapshot()), false, false
	mayHaveFailed := isOffered && now.Sub(s.deposit().offeredAt) > commit.QuietAfter // or else it speaks of an earlier result
	var first *pb.Source
	offersState := s.offersState()
	if !offersState {
		first = s.firstOf(commitment)
	}
	mayBeUncounted := !isOffered || now.Sub(s.deposit().offeredAt) < commit.SilentAfter // a saved state, by the census
	// With nothing to fetch, an archive begins at once or never: it may have a damaged state that it hopes to read again.
	mayBegin := first.GetSnapshot() != nil || (first != nil && mayBeUncounted)
	isGiven := mayBegin || (isAlone && (offersState || mayBeUncounted) && s.hasSaved(commitment.Members[0].Id))
	var progress uint64
	for _, archive := range s.archives.Heard(now, commit.SilentAfter) {
		if commitment.Deposited = slices.ContainsFunc(archive.Archive.Deposits, isResult); commitment.Deposited {
			s.deposit().standstill = standstill{}
			return false
		}
		if heard = true; s.canDeposit(now, archive.Archive, isAlone, isGiven, mayHaveFailed) {
			able, progress = true, progress+s.progressOf(archive.Archive)
		}
	}
	able = able && !s.deposit().outlasts(now, s.step, progress)
	// The last leader's archive needs a moment to find this one. No abort shows that there is one, nor a step of three.
	mayHaveOne := s.lastBeforeTerm.GetDeposited() || slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.last.GetStanding().GetKnowsArchive() })
	if isExpected := !heard && mayHaveOne && now.Sub(s.bornAt) < commit.SilentAfter; !able && !isExpected {
		return false
	}
	if !isOffered {
		*s.deposit() = deposit{Source: s.sourceOf(commitment), offeredAt: now, standstill: s.deposit().standstill}
	}
	if s.deposit().first = first; isAlone {
		return now.Before(s.round.LastCall())
	}
	return now.Before(s.round.LastCall()) && (s.elapsed(now) < s.deadline || now.Sub(s.deposit().offeredAt) < commit.QuietAfter)
}

// progressOf changes whenever an archive gets on.
func (s *stage) progressOf(archive *pb.ArchiveReport) uint64 {
	if s.index >= len(archive.Stages) {
		return archive.WorkDone
	}
	return archive.WorkDone + archive.Stages[s.index].Trainer.GetStep() + archive.Stages[s.index].FetchedBytes
}

// hasSaved reports whether a member has a state that an archive will take once it hears of it.
func (s *stage) hasSaved(id uint64) bool {
	return slices.ContainsFunc(s.seatOf[id].last.GetStanding().GetSaved(), func(saved *pb.Snapshot) bool {
		isOwnWord := saved.Step == s.last.GetStep() && s.last.OnlySeat() == id
		return int(saved.Stage) == s.index && saved.Step > 0 && (checkpoint.IsVouched(saved) || isOwnWord)
	})
}

// offersState reports whether an archive without a copy would be offered a state of some step after 0.
func (s *stage) offersState() bool {
	advice := s.census.Advise(&pb.Standing{}, &pb.Position{Stage: uint32(s.index), Step: s.last.GetStep()}, 0)
	return slices.ContainsFunc(advice.Sources, func(source *pb.Source) bool { return source.Snapshot.GetStep() > 0 })
}

// firstOf is what an archive can begin its copy with while no later state is offered, or nil. It has no snapshot
// if every trainer makes that. A hand-in has fixed the first weights that its peer names.
func (s *stage) firstOf(commitment *pb.Receipt) (first *pb.Source) {
	for _, member := range commitment.Members {
		seat := s.seatOf[member.Id]
		standing := seat.last.GetStanding()
		i := slices.IndexFunc(standing.GetSaved(), func(saved *pb.Snapshot) bool {
			return int(saved.Stage) == s.index && saved.Step == 0 && checkpoint.IsVouched(saved) && checkpoint.Same(saved, standing.First)
		})
		switch {
		case standing.GetMakesFirst():
			first = cmp.Or(first, &pb.Source{})
		case i >= 0 && first.GetSnapshot() == nil:
			named := standing.First
			first = &pb.Source{Snapshot: &pb.Snapshot{Stage: named.Stage, Digest: named.Digest, SizeBytes: named.SizeBytes, History: named.History, GivenBy: member.Id}}
		}
		if i >= 0 && checkpoint.Same(first.GetSnapshot(), standing.First) {
			first.Holders = append(first.Holders, &pb.Source_Holder{Id: member.Id, Address: seat.address()})
			sortHolders(first)
		}
	}
	return first
}

func (s *stage) makesFirst() bool {
	return slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.last.GetStanding().GetMakesFirst() })
}

// canDeposit reports whether an archive has a copy of the stage, or is given a state to begin one with, and knows of nothing in its way.
func (s *stage) canDeposit(now time.Time, archive *pb.ArchiveReport, evenIfBehind, isGiven, mayHaveFailed bool) bool {
	if archive.Trouble.GetWriteError() != "" {
		return false
	}
	if s.index >= len(archive.Stages) { // it has just started, and is reading its disk, or has had no conductor to advise it
		return evenIfBehind || now.Sub(s.bornAt) < commit.SilentAfter
	}
	standing, fails := archive.Stages[s.index], slices.Contains(archive.FailingDeposits, uint32(s.index))
	if standing.Trainer == nil {
		return (isGiven || (evenIfBehind && standing.Fetching != nil)) && !fails
	}
	// It learns of a commit with the next deposit, at the latest. So one that keeps up may lack the last.
	keepsUp := standing.Trainer.GetStep()+1+s.last.Aborts() >= s.last.GetStep()
	return !standing.Stuck && (!fails || !mayHaveFailed) && (keepsUp || evenIfBehind)
}

func (s *stage) sourceOf(r *pb.Receipt) *pb.Source {
	layout := allreduce.LayoutOf(r, s.chunkValues)
	source := &pb.Source{Snapshot: &pb.Snapshot{Stage: r.Stage, Step: r.Step, Digest: r.Digest, SizeBytes: uint64(layout.Bytes()), ResultBits: uint32(layout.Bits)}}
	for _, member := range r.Members {
		if !member.Unconfirmed {
			source.Holders = append(source.Holders, &pb.Source_Holder{Id: member.Id, Address: s.seatOf[member.Id].address()})
		}
	}
	sortHolders(source)
	return source
}

// sortHolders puts those first that can be dialled.
func sortHolders(source *pb.Source) {
	slices.SortStableFunc(source.Holders, func(a, b *pb.Source_Holder) int { return cmp.Compare(min(len(b.Address), 1), min(len(a.Address), 1)) })
}

func (s *stage) deposit() *deposit { return &s.deposits[s.index] }

// offer is the deposit of the open step, or nil.
func (s *stage) offer() *pb.Source {
	if s.deposit().GetSnapshot().GetStep() != s.step {
		return nil
	}
	return s.deposit().Source
}

// offerDeposits tells the archives at once of any that are new. It reads all stages, so none may be at work meanwhile.
func (c *Conductor) offerDeposits(now time.Time) {
	isNews := false
	for _, s := range c.stages {
		isNews, s.deposit().told = isNews || (s.offer() != nil && !s.deposit().told), true
	}
	if !isNews {
		return
	}
	for id, report := range c.archives.Heard(now, commit.SilentAfter) {
		c.hearArchive(now, Arrival{ID: id, Report: report})
	}
}

// hearDeposits ends the rounds that may only have waited for an archive's word.
func (c *Conductor) hearDeposits(now time.Time) {
	for _, s := range c.stages {
		if s.offer() != nil && !s.decided && !s.recovering {
			s.decide(now)
		}
	}
}
