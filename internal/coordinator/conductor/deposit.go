package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/coordinator/keepers"
	"github.com/commonweal/swarmweave/internal/pb"
)

// awaitsArchive reports whether a commit should wait for an archive's disk, and notes in the commitment if one has its result.
// A commit that is held for other stages is asked again, with its clock stopped.
func (s *stage) awaitsArchive(now time.Time, commitment *pb.Receipt) bool {
	if !keepers.NeedsArchive(commitment) {
		return false
	}
	clock := now
	if s.isDecided() {
		clock = now.Add(s.took - s.elapsed(now))
	}
	knowsOne := func(seat *seat) bool { return seat.last.GetStanding().GetKnowsArchive() }
	wait := s.archives.Await(now, keepers.Commit{
		Receipt: commitment, Last: s.last, Source: s.sourceOf(commitment), HasStart: s.registrar.HasStart(s.index) || s.makesFirst(),
		NewLeader:      now.Sub(s.bornAt) < commit.SilentAfter,
		MayHaveArchive: s.lastBeforeTerm.GetDeposited() || slices.ContainsFunc(s.seats, knowsOne), // no abort shows that there is one, nor a step of three
		PastDeadline:   s.elapsed(clock) >= s.deadline, PastLastCall: !clock.Before(s.round.LastCall()),
	})
	if wait == keepers.Deposited && !s.isDecided() { // a verdict has other readers
		commitment.Deposited = true
	}
	return wait == keepers.Waits
}

// offer is the deposit of the open step, or nil.
func (s *stage) offer() *pb.Source { return s.archives.Offer(s.index, s.step) }

func (s *stage) makesFirst() bool {
	return slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.last.GetStanding().GetMakesFirst() })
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

// offerDeposits tells the archives at once of any that are new. It reads all stages, so none may be at work meanwhile.
func (c *Conductor) offerDeposits(now time.Time) {
	isNews := false
	for _, s := range c.stages {
		isNews = c.archives.TakeNews(s.index, s.step) || isNews
	}
	if !isNews {
		return
	}
	for id := range c.archives.Heard(now, commit.SilentAfter) {
		c.orderArchive(id)
	}
}

// hearDeposits ends the rounds that may only have waited for an archive's word.
func (c *Conductor) hearDeposits(now time.Time) {
	for _, s := range c.stages {
		if s.offer() != nil && s.isOpen() {
			s.decide(now)
		}
	}
}
