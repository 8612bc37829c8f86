package keepers

import (
	"bytes"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/assert"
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

// A Commit is one that only an archive's disk may still hold up.
type Commit struct {
	Receipt, Last *pb.Receipt
	Source        *pb.Source // of its result
	// HasStart says that an archive without a copy of the stage is given a state to begin one with.
	HasStart bool
	// NewLeader says that the last leader's archive may have yet to find this one, and MayHaveArchive that there is a sign of one.
	NewLeader, MayHaveArchive  bool
	PastDeadline, PastLastCall bool
}

// A Wait is how a commit stands with the archives.
type Wait uint8

const (
	// GoesWithout means that none has the result, nor is waited for.
	GoesWithout Wait = iota
	Waits
	Deposited
)

// NeedsArchive reports whether a commitment is one to Await.
func NeedsArchive(r *pb.Receipt) bool { return len(r.Members) < commit.Copies && !r.Deposited }

// Await has a commit wait while an archive that is able to has yet to put its result on disk.
// One disk alone waits as long as a round can, and also for an archive that is behind. Two wait until the deadline.
func (a *Archives) Await(now time.Time, c Commit) Wait {
	assert.That(NeedsArchive(c.Receipt), "the members' disks are too few")
	d := &a.deposits[c.Receipt.Stage]
	var reports []*pb.Report
	var workDone uint64
	for _, report := range a.Heard(now, commit.SilentAfter) {
		reports, workDone = append(reports, report), workDone+report.Archive.WorkDone
	}
	isOffered := c.isResult(d.GetSnapshot())
	doubt := doubt{mayHaveFailed: isOffered && now.Sub(d.offeredAt) > commit.QuietAfter, mayBeQueued: c.isAlone() && d.goesOn(now, workDone)}
	if slices.ContainsFunc(reports, func(r *pb.Report) bool { return slices.ContainsFunc(r.Archive.Deposits, c.isResult) }) {
		d.standstill = standstill{}
		return Deposited
	}
	isExpected := len(reports) == 0 && c.MayHaveArchive && c.NewLeader
	able, hasCopy := d.follow(now, c.Receipt, slices.DeleteFunc(reports, func(r *pb.Report) bool { return !c.suits(r, doubt) }))
	if !able && !isExpected {
		return GoesWithout
	}
	if !isOffered {
		d.Source, d.offeredAt, d.told = c.Source, now, false
	}
	// An archive that has no copy, and does not get one, could make no use of the result.
	isOfUse := hasCopy || !able || now.Sub(d.since) <= commit.SilentAfter
	switch {
	case c.PastLastCall:
	case c.isAlone() && isOfUse, !c.PastDeadline, now.Sub(d.offeredAt) < commit.QuietAfter:
		return Waits
	}
	return GoesWithout
}

// follow takes the reports of the archives that could take a result. It says whether they get on, and whether one has a copy of the stage.
func (d *deposit) follow(now time.Time, r *pb.Receipt, reports []*pb.Report) (getsOn, hasCopy bool) {
	var progress, fetchedBytes uint64
	for _, report := range reports {
		standing := StandingIn(report, int(r.Stage))
		reach, has := registrar.Reach(standing, r.Stage)
		hasCopy = hasCopy || has
		progress, fetchedBytes = progress+report.Archive.WorkDone+reach, fetchedBytes+standing.GetFetchedBytes()
	}
	return len(reports) > 0 && !d.outlasts(now, r.Step, progress, fetchedBytes), hasCopy
}

func (c Commit) isAlone() bool { return len(c.Receipt.Members) == 1 }

func (c Commit) isResult(named *pb.Snapshot) bool {
	r := c.Receipt
	return named.GetStep() == r.Step && named.GetStage() == r.Stage && bytes.Equal(named.GetDigest(), r.Digest)
}

// A doubt is how to take an archive's word that it is in trouble.
type doubt struct {
	mayHaveFailed bool // or else it speaks of an earlier result
	mayBeQueued   bool // its fetches share one link, and another is getting on
}

// suits reports whether an archive has a copy of the stage, or is given a state to begin one with, and knows of nothing in its way.
func (c Commit) suits(report *pb.Report, doubt doubt) bool {
	stage := c.Receipt.Stage
	archive, standing := report.Archive, StandingIn(report, int(stage))
	if archive.Trouble.GetWriteError() != "" {
		return false
	}
	if standing == nil {
		return c.isAlone() || c.NewLeader
	}
	fails := !doubt.mayBeQueued && slices.Contains(archive.FailingDeposits, stage)
	reach, hasCopy := registrar.Reach(standing, stage)
	if !hasCopy {
		getsOne := c.HasStart || (c.isAlone() && standing.Fetching != nil)
		return getsOne && !fails
	}
	if fails && doubt.mayHaveFailed {
		return false
	}
	isUnhindered := !standing.Lacking || doubt.mayBeQueued
	switch level := reach + c.Last.Aborts(); {
	case level >= c.Last.GetStep(): // what it may lack is an older file
		return true
	case level+1 == c.Last.GetStep(): // it learns of a commit with the next deposit, at the latest
		hasNext := slices.ContainsFunc(archive.Deposits, func(d *pb.Snapshot) bool { return d.GetStage() == stage && d.GetStep() == reach+1 })
		return isUnhindered || hasNext
	}
	return isUnhindered && c.isAlone()
}

// Offer is the deposit of a stage's step, or nil.
func (a *Archives) Offer(stage int, step uint64) *pb.Source {
	if a.deposits[stage].GetSnapshot().GetStep() != step {
		return nil
	}
	return a.deposits[stage].Source
}

// TakeNews reports, once, whether a stage has a new offer for a step.
func (a *Archives) TakeNews(stage int, step uint64) bool {
	told := a.deposits[stage].told
	a.deposits[stage].told = true
	return !told && a.Offer(stage, step) != nil
}
