package archiver

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A Deposit is the result of a step that fewer than three peers can keep, which is fetched before its commit. It counts
// for nothing until a receipt names its digest, and then it is that step's result.
type Deposit struct {
	*pb.Snapshot
	File member.File

	copy   *member.Copy
	lent   *lentFile
	layout vector.Layout
	askAll bool // its fetch has stalled, so holders behind NAT are spared no longer
}

// A lentFile outlasts its copy once it has been given to a shelf.
type lentFile struct {
	member.File
	given bool
}

func (f *lentFile) Remove() {
	if !f.given {
		f.File.Remove()
	}
}

// Doubt has the host read a deposit again after a failed read, which is no reason to remove it.
func (f *lentFile) Doubt() {
	if file, ok := f.File.(member.Doubter); ok && !f.given {
		file.Doubt()
	} else {
		f.Remove()
	}
}

// A depository is one stage's deposits.
type depository struct {
	fetching *Deposit
	deposits []*Deposit // whole, and on disk
	sealing  bool
	fails    bool // nobody gives the one that is offered
}

// Work is what the host must do for a stage's deposits.
type Work struct {
	// Asked are the peers to connect to. Then post the member's letters.
	Asked []*pb.Source_Holder
	// Seal is nil, or has arrived whole. Sync it, and call Deposited.
	Seal *Deposit
}

// HoldDeposit takes a file, which has the given chunks. Deposited must follow.
func (a *Archive) HoldDeposit(of *pb.Snapshot, file member.File, fingerprint vector.Fingerprint, chunks vector.Set) *Deposit {
	d := &Deposit{Snapshot: of, File: file, lent: &lentFile{File: file}, layout: allreduce.LayoutOfFile(of, a.chunkValues)}
	d.copy = a.member.AddCopy(of.Step, vector.Digest(of.Digest), d.lent, d.layout, fingerprint, chunks)
	return d
}

// Deposited takes whether a deposit would survive a loss of power.
func (a *Archive) Deposited(d *Deposit, ok bool) {
	s := a.Stage(d.Stage)
	s.sealing = false
	if ok {
		s.deposits = append(s.deposits, d)
	} else {
		a.member.DropCopy(d.copy)
	}
}

func (d *Deposit) is(result *pb.Snapshot) bool {
	return d.Step == result.GetStep() && bytes.Equal(d.Digest, result.GetDigest())
}

// Next goes on with a stage's deposits, once Stages is known. Call it before each Tick of that stage's replica, which
// would fetch their results again. An error is the host's, and the work is to be done all the same.
func (a *Archive) Next(now time.Time, index uint32) (work Work, err error) {
	s := a.stages[index]
	defer func() { // a stage's first state is as urgent as any deposit, as that stage waits for it
		s.Shelf.Yields = len(s.states()) > 0 && slices.ContainsFunc(a.stages, func(other *Stage) bool { return other.fetching != nil && other.advice.Deposit != nil })
	}()
	s.deposits = slices.DeleteFunc(s.deposits, func(d *Deposit) bool { return a.decide(s, d) })
	offer := s.advice.Deposit.GetSnapshot()
	if d := s.fetching; d != nil && (d.Step <= s.Shelf.Advice().Goal.Step || offer != nil && !d.is(offer)) {
		a.member.DropCopy(d.copy)
		s.fetching = nil
	}
	s.fails = false
	if offer == nil || s.sealing || slices.ContainsFunc(s.deposits, func(d *Deposit) bool { return d.is(offer) }) {
		return work, nil
	}
	if s.fetching == nil {
		file, err := a.host.NewDeposit(offer)
		if err != nil {
			return work, err
		}
		s.fetching = a.HoldDeposit(offer, file, vector.NewFingerprint(allreduce.LayoutOfFile(offer, a.chunkValues)), nil)
	}
	if s.fetching.copy.Result() == nil {
		work.Asked, s.fails = a.ask(now, s.fetching, s.advice.Deposit.Holders)
	} else {
		work.Seal, s.fetching, s.sealing = s.fetching, nil, true
	}
	return work, nil
}

// decide shelves a deposit that has been committed, and reports whether it is done with.
func (a *Archive) decide(s *Stage, d *Deposit) bool {
	receipt, result := s.Shelf.Receipt(d.Step), d.copy.Result()
	if result != nil && receipt == nil && d.Step > s.Shelf.Advice().SafeStep {
		return false
	}
	if result != nil && bytes.Equal(receipt.GetDigest(), d.Digest) {
		as := proto.CloneOf(d.Snapshot)
		as.History = receipt.History
		if a.host.Commit(d.File, as, receipt) != nil {
			return false
		}
		var chunks vector.Set
		chunks.AddRange(0, d.layout.Chunks())
		s.Shelf.AddResult(as, d.File, result.Fingerprint(), chunks)
		d.lent.given = true
	}
	a.member.DropCopy(d.copy)
	return true
}

// ask keeps a fetch going, and reports whether it is stuck.
func (a *Archive) ask(now time.Time, d *Deposit, holders []*pb.Source_Holder) ([]*pb.Source_Holder, bool) {
	var ids []uint64
	for _, holder := range holders {
		if holder.Address != "" || holders[0].Address == "" || d.askAll { // those behind NAT dial the archive
			ids = append(ids, holder.Id)
		}
	}
	asked, stalled := a.member.FetchCopy(now, d.copy, ids)
	d.askAll = d.askAll || stalled > member.StuckAfter/2
	return slices.DeleteFunc(slices.Clone(holders), func(h *pb.Source_Holder) bool { return !slices.Contains(asked, h.Id) }), stalled > member.StuckAfter
}

// reportDeposits lists those that are of use: the disk also has all that leads to them, or all of that which can be had.
func (s *Stage) reportDeposits(report *pb.ArchiveReport, standing *pb.Standing, index uint32) {
	for _, d := range s.deposits {
		if d.copy.Result() != nil && (covers(standing.Spans, d.Step-1, d.Step-1) || (standing.Lacking && len(standing.Spans) > 0)) {
			report.Deposits = append(report.Deposits, d.Snapshot)
		}
	}
	if s.fails {
		report.FailingDeposits = append(report.FailingDeposits, index)
	}
}
