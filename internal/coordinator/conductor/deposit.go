package conductor

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A step asks for one disk more than a commit needs. Where it has too few members for that, an archive is that disk:
// it is offered the result before the commit, which waits for it.

// A deposit is the result that a stage last offered.
type deposit struct {
	*pb.Source
	offeredAt time.Time
	told      bool
}

// awaitsArchive reports whether a commit should wait, as an archive that is able to has yet to put its result on disk.
// One disk alone waits as long as a round can, and also for an archive that is behind. Several wait until the deadline.
// It notes in the commitment if one has.
func (s *stage) awaitsArchive(now time.Time, commitment *pb.Receipt) bool {
	isAlone := len(commitment.Members) == 1
	if len(commitment.Members) > commit.Copies {
		return false
	}
	isResult := func(named *pb.Snapshot) bool {
		return named != nil && named.Stage == commitment.Stage && named.Step == commitment.Step && bytes.Equal(named.Digest, commitment.Digest)
	}
	isOffered, heard, able := isResult(s.deposit().GetSnapshot()), false, false
	mayHaveFailed := isOffered && now.Sub(s.deposit().offeredAt) > commit.QuietAfter // or else it speaks of an earlier result
	for _, archive := range s.archives.Heard(now, commit.SilentAfter) {
		if commitment.Deposited = slices.ContainsFunc(archive.Archive.Deposits, isResult); commitment.Deposited {
			return false
		}
		heard, able = true, able || s.canDeposit(archive.Archive, isAlone, mayHaveFailed)
	}
	// The last leader's archive needs a moment to find this one.
	if isExpected := !heard && s.lastBeforeTerm.GetDeposited() && now.Sub(s.bornAt) < commit.SilentAfter; !able && !isExpected {
		return false
	}
	if !isOffered {
		*s.deposit() = deposit{Source: s.sourceOf(commitment), offeredAt: now}
	}
	if isAlone {
		return now.Before(s.round.LastCall())
	}
	return now.Before(s.round.LastCall()) && (s.elapsed(now) < s.deadline || now.Sub(s.deposit().offeredAt) < commit.QuietAfter)
}

// canDeposit reports whether an archive has a copy of the stage or is fetching its first, and gets on with that.
func (s *stage) canDeposit(archive *pb.ArchiveReport, evenIfBehind, mayHaveFailed bool) bool {
	if s.index >= len(archive.Stages) || archive.Trouble.GetWriteError() != "" {
		return false
	}
	standing, fails := archive.Stages[s.index], slices.Contains(archive.FailingDeposits, uint32(s.index))
	if standing.Trainer == nil {
		return evenIfBehind && standing.Fetching != nil && !fails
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
	slices.SortStableFunc(source.Holders, func(a, b *pb.Source_Holder) int { return cmp.Compare(min(len(b.Address), 1), min(len(a.Address), 1)) })
	return source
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
