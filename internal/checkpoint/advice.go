package checkpoint

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A peer keeps this many of its stage's snapshots, so that one which was just offered is still there.
	keptSnapshots = 2
	// A fetcher is told of this many holders.
	mostHolders = 12
	// A peer is told of this many weights of step 0, beside those that it takes for the first.
	mostStarts = 4
	// SaveEvery is how many steps pass between the snapshots of a peer that is no keeper, or of an archive.
	SaveEvery = 16
)

// WantsSave reports whether a peer should have its trainer's state after a step. The keepers of the result are
// few, fast, reachable and on several sites, so they save each step, and joiners find a fresh snapshot.
// All others save now and then, and at the same steps, so that losing every keeper loses nothing.
// Only a peer that computes has the running statistics. So if no keeper does, the heaviest member saves too.
func WantsSave(receipt *pb.Receipt, id uint64) bool {
	var heaviest *pb.Receipt_Member
	isKept := false
	for _, m := range receipt.Members {
		if m.Id == id && m.OnDisk {
			return true
		}
		if isKept = isKept || (m.OnDisk && m.Weight > 0); m.Weight > heaviest.GetWeight() {
			heaviest = m
		}
	}
	return receipt.Step%SaveEvery == 0 || (!isKept && heaviest != nil && heaviest.Id == id)
}

// Advise tells a peer what it can fetch on its way to the goal, and what it must keep for others.
func (c Census) Advise(standing *pb.Standing, goal *pb.Position, resultBytes uint64) *pb.Advice {
	advice := c.advise(standing, goal, resultBytes)
	c.economise(advice, standing)
	if standing.Stuck && standing.Trainer != nil {
		advice.Strays = c.strays(goal.Stage, c.stock(goal.Stage).rollbacks.Next(standing.Trainer.Step))
	}
	if s := c.stock(goal.Stage); s.sketched && s.placed <= SafeCopies { // in a tie, it may have to recompute with nobody's help
		advice.SafeStep = min(advice.SafeStep, s.newestVouched(standing, s.dispute).GetStep())
	}
	return advice
}

// advise is all that an archive is told. It does not economise, as its older snapshots are what mends a damaged one.
func (c Census) advise(standing *pb.Standing, goal *pb.Position, resultBytes uint64) *pb.Advice {
	own := c.stockFor(standing, goal.Stage)
	advice := &pb.Advice{Goal: goal, ResultBytes: resultBytes, SafeStep: own.safeStep, Rollbacks: own.rollbacks, Archives: own.archives, Stalled: c.stalled}
	advice.Dispute, advice.Sketched = own.dispute, own.sketched
	advice.SaveWanted = len(own.stuckAt) > 0 && slices.Max(own.stuckAt) >= own.newest.GetSnapshot().GetStep()
	if own.drifting && !standing.Drifted && own.fresh(nil) == nil { // the keepers may all have drifted, or failed to save
		advice.SaveWanted = true
	}
	offer := own.offer
	if standing.Stuck && offer.GetSnapshot().GetStep() <= standing.Trainer.GetStep() {
		offer = own.newest // it may have fewer holders, but it is the only way on
	}
	var first *pb.Source
	if own.safeStep == 0 {
		first = own.find(standing.First) // the ledger vouches for it, however few hold it
	}
	begun := own.find(standing.Fetching)
	if forged := standing.Fetching; begun == nil && forged.GetCompare() && slices.Contains(standing.Forgers, forged.GivenBy) {
		begun = own.trustedAt(forged.Step)
	}
	if begun != nil && !IsVouched(begun.Snapshot) {
		begun = nil
	}
	sources := []*pb.Source{begun, offer, first}
	if offer == nil || !IsAgreed(offer.Snapshot) {
		sources = append(sources, own.starts(standing.First)...)
	}
	for _, source := range slices.Compact(sources) {
		if source != nil {
			advice.Sources = append(advice.Sources, shortlist(source))
		}
	}
	if fresh := own.fresh(standing); standing.Drifted && fresh != nil {
		advice.Fresh = shortlist(fresh)
	}
	for _, other := range c.stages {
		// It may have the last copies for a stage that it has left, and after a restart it cannot tell which.
		if other.votedStep < other.decided {
			advice.SafeStep = min(advice.SafeStep, other.safeStep)
		}
	}
	for _, saved := range standing.Saved {
		if c.stock(saved.Stage).rollbacks.Undid(saved.Step) {
			advice.Undone = append(advice.Undone, saved)
		} else if c.isSpare(saved, standing, goal) {
			advice.Spare = append(advice.Spare, saved)
		}
	}
	return advice
}

// starts lists what one replica's word may be recomputed from. Only the ledger can say which weights of step 0 are the
// stage's first, and what a peer has heard from it may be out of date. So it is told of all, and chooses.
func (s *stock) starts(heardOf *pb.Snapshot) []*pb.Source {
	if s.agreed == nil || s.agreed.Snapshot.Step > 0 {
		return []*pb.Source{s.agreed}
	}
	heard := s.find(heardOf)
	others := slices.DeleteFunc(slices.Clone(s.sources), func(o *pb.Source) bool { return o == heard || o.Snapshot.Step > 0 || !IsVouched(o.Snapshot) })
	slices.SortStableFunc(others, func(a, b *pb.Source) int { return s.compareTrust(b, a) })
	return append([]*pb.Source{heard}, others[:min(len(others), mostStarts)]...)
}

// strays lists peers that are not of a stage, and have a result of a step. One that has restarted cannot tell of which
// stage that is, so the youngest come next after those that can.
func (c Census) strays(stage uint32, step uint64) (holders []*pb.Source_Holder) {
	var sure, unsure []Peer
	for _, p := range c.peers {
		if p.Silent || p.Archive || p.Stage == int(stage) {
			continue
		}
		if slices.ContainsFunc(p.Standing.Results, func(at *pb.Position) bool { return at.Step == step && at.Stage == stage }) {
			sure = append(sure, p)
		} else if slices.ContainsFunc(p.Standing.Results, func(at *pb.Position) bool { return at.Step == step }) {
			unsure = append(unsure, p)
		}
	}
	slices.SortStableFunc(unsure, func(a, b Peer) int { return cmp.Compare(a.Standing.AgeMs, b.Standing.AgeMs) })
	for _, p := range append(sure, unsure...)[:min(len(sure)+len(unsure), mostHolders)] {
		holders = append(holders, p.holder())
	}
	return holders
}

func shortlist(source *pb.Source) *pb.Source {
	return &pb.Source{Snapshot: source.Snapshot, Holders: source.Holders[:min(len(source.Holders), mostHolders)]}
}

func (c Census) isSpare(saved *pb.Snapshot, standing *pb.Standing, goal *pb.Position) bool {
	if c.isWanted(saved) {
		return false
	}
	newer, vouched := c.countNewer(saved, standing)
	return (newer >= keptSnapshots && (vouched || !IsVouched(saved))) || (saved.Stage != goal.Stage && saved.Step < c.stock(saved.Stage).twiceStep)
}

// isWanted reports whether a snapshot is offered to joiners or to a replica that has drifted, is being fetched, or is part
// of the newest whole model, to which a pipeline could roll back, or is to be compared with that.
// One that the census has not counted may be any of those.
func (c Census) isWanted(saved *pb.Snapshot) bool {
	stock := c.stock(saved.Stage)
	if !slices.ContainsFunc(stock.held, func(h holding) bool { return Same(h.Snapshot, saved) }) {
		return true
	}
	if stock.isCommonDue && saved.Step == stock.common.Snapshot.Step { // in a stage that is ahead, it is gone before an archive can name it
		return true
	}
	isFetchedOrCompared := func(s *pb.Snapshot) bool {
		return Same(s, saved) || (s.Compare && s.Stage == saved.Stage && s.Step == saved.Step)
	}
	isRival := func(s *pb.Snapshot) bool { return isFetchedOrCompared(s) && !Same(s, saved) }
	return slices.ContainsFunc(c.compared, isRival) || Same(saved, stock.offer.GetSnapshot()) || stock.isLastAgreed(saved) || Same(saved, stock.copied) || Same(saved, stock.common.GetSnapshot()) ||
		(stock.drifting && Same(saved, stock.fresh(nil).GetSnapshot())) || slices.ContainsFunc(c.fetching, isFetchedOrCompared)
}

// isLastAgreed reports whether a snapshot is what a newcomer would recompute from, as later ones rest on one replica's word.
func (s *stock) isLastAgreed(saved *pb.Snapshot) bool {
	isStart := func(o *pb.Source) bool { return Same(saved, o.GetSnapshot()) }
	return s.agreed != nil && saved.Step == s.agreed.Snapshot.Step && !IsAgreed(s.newest.Snapshot) && slices.ContainsFunc(s.starts(nil), isStart)
}

// countNewer counts a peer's later snapshots of the same stage that stand, and says whether its disk has any of them as vouched for.
// A copy of one replica's word replaces nothing until the trainer has gone by it.
func (c Census) countNewer(saved *pb.Snapshot, standing *pb.Standing) (newer int, vouched bool) {
	for _, other := range standing.Saved {
		if other.Stage == saved.Stage && other.Step > saved.Step && !c.stock(saved.Stage).rollbacks.Undid(other.Step) {
			newer, vouched = newer+1, vouched || (IsVouched(other) && !isLeftAside(other) && !c.stock(saved.Stage).dispute.Voids(other))
		}
	}
	return newer, vouched
}
