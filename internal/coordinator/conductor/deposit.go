package conductor

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/checkpoint/registrar"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Where a step has too few members for three disks, an archive is one more: it is offered the result before the commit,
// which waits for it. No other step does.

// A deposit is the result that a stage last offered.
type deposit struct {
	*pb.Source
	offeredAt time.Time
	told      bool
	standstill
	activity
}

// An activity is how much work the archives have done, for any stage, and when that was last seen to change.
type activity struct {
	workDone uint64
	workedAt time.Time
}

// goesOn notes the archives' work, and reports whether they have just done some.
func (a *activity) goesOn(now time.Time, workDone uint64) bool {
	if workDone != a.workDone {
		*a = activity{workDone, now}
	}
	return now.Sub(a.workedAt) <= commit.SilentAfter
}

// A standstill is how far the archives had got when a step last waited for them, and since when they have got no further.
type standstill struct {
	progress, fetchedBytes, step uint64
	since                        time.Time
}

// outlasts notes the archives' progress, and reports whether they have made none since an earlier step waited.
// An archive whose disk hangs still reports, and would otherwise hold up every step. So would a fetch that keeps starting over.
func (s *standstill) outlasts(now time.Time, step, progress, fetchedBytes uint64) bool {
	if s.since.IsZero() || progress != s.progress || fetchedBytes > s.fetchedBytes {
		*s = standstill{progress, fetchedBytes, step, now}
	}
	return step > s.step && now.Sub(s.since) > commit.SilentAfter
}

// awaitsArchive reports whether a commit should wait, as an archive that is able to has yet to put its result on disk.
// One disk alone waits as long as a round can, and also for an archive that is behind. Two wait until the deadline.
// It notes in the commitment if one has. A commit that is held for other stages is asked again, with its clock stopped.
func (s *stage) awaitsArchive(now time.Time, commitment *pb.Receipt) bool {
	isAlone := len(commitment.Members) == 1
	if len(commitment.Members) >= commit.Copies || commitment.Deposited {
		return false
	}
	isResult := func(named *pb.Snapshot) bool {
		return named != nil && named.Stage == commitment.Stage && named.Step == commitment.Step && bytes.Equal(named.Digest, commitment.Digest)
	}
	isOffered, heard, able := isResult(s.deposit().GetSnapshot()), false, false
	mayHaveFailed := isOffered && now.Sub(s.deposit().offeredAt) > commit.QuietAfter // or else it speaks of an earlier result
	isGiven := s.registrar.HasStart(s.index) || s.makesFirst()
	var workDone, progress, fetchedBytes uint64
	for _, archive := range s.archivesHeard(now, commit.SilentAfter) {
		workDone += archive.Archive.WorkDone
	}
	mayBeQueued := isAlone && s.deposit().goesOn(now, workDone)
	var hasCopy bool
	for _, archive := range s.archivesHeard(now, commit.SilentAfter) {
		if slices.ContainsFunc(archive.Archive.Deposits, isResult) {
			if s.deposit().standstill = (standstill{}); !s.decided { // a verdict has other readers
				commitment.Deposited = true
			}
			return false
		}
		if heard = true; s.canDeposit(now, archive, isAlone, isGiven, mayHaveFailed, mayBeQueued) {
			standing := standingIn(archive, s.index)
			reach, has := registrar.Reach(standing, uint32(s.index))
			able, hasCopy = true, hasCopy || has
			progress, fetchedBytes = progress+archive.Archive.WorkDone+reach, fetchedBytes+standing.GetFetchedBytes()
		}
	}
	able = able && !s.deposit().outlasts(now, s.step, progress, fetchedBytes)
	// The last leader's archive needs a moment to find this one. No abort shows that there is one, nor a step of three.
	mayHaveOne := s.lastBeforeTerm.GetDeposited() || slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.last.GetStanding().GetKnowsArchive() })
	if isExpected := !heard && mayHaveOne && now.Sub(s.bornAt) < commit.SilentAfter; !able && !isExpected {
		return false
	}
	if !isOffered {
		d := s.deposit()
		d.Source, d.offeredAt, d.told = s.sourceOf(commitment), now, false
	}
	clock := now
	if s.decided {
		clock = now.Add(s.took - s.elapsed(now))
	}
	// An archive that has no copy, and does not get one, could make no use of the result.
	if isAlone && (hasCopy || !able || now.Sub(s.deposit().since) <= commit.SilentAfter) {
		return clock.Before(s.round.LastCall())
	}
	return clock.Before(s.round.LastCall()) && (s.elapsed(clock) < s.deadline || now.Sub(s.deposit().offeredAt) < commit.QuietAfter)
}

func (s *stage) makesFirst() bool {
	return slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.last.GetStanding().GetMakesFirst() })
}

// canDeposit reports whether an archive has a copy of the stage, or is given a state to begin one with, and knows of nothing in its way.
// Its fetches share one link, so while any gets on, one that it calls stuck may only be queued behind that.
func (s *stage) canDeposit(now time.Time, report *pb.Report, evenIfBehind, isGiven, mayHaveFailed, mayBeQueued bool) bool {
	archive, standing := report.Archive, standingIn(report, s.index)
	if archive.Trouble.GetWriteError() != "" {
		return false
	}
	if standing == nil {
		return evenIfBehind || now.Sub(s.bornAt) < commit.SilentAfter
	}
	fails := !mayBeQueued && slices.Contains(archive.FailingDeposits, uint32(s.index))
	reach, hasCopy := registrar.Reach(standing, uint32(s.index))
	if !hasCopy {
		return (isGiven || (evenIfBehind && standing.Fetching != nil)) && !fails
	}
	// It learns of a commit with the next deposit, at the latest. So one that keeps up may lack the last.
	keepsUp := reach+1+s.last.Aborts() >= s.last.GetStep()
	hasNext := slices.ContainsFunc(archive.Deposits, func(d *pb.Snapshot) bool { return int(d.GetStage()) == s.index && d.GetStep() == reach+1 })
	isHeldUp := standing.Lacking && reach+s.last.Aborts() < s.last.GetStep() && (!keepsUp || !hasNext) // or else it lacks an older file
	return (!isHeldUp || mayBeQueued) && (!fails || !mayHaveFailed) && (keepsUp || evenIfBehind)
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
	for id := range c.archivesHeard(now, commit.SilentAfter) {
		c.orderArchive(id)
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
