package checkpoint

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// An archive is told of this many peers in each stage.
	mostPeers = 32
	// MostResultsTold is how many of a stage's results a disk lists while any stage stalls.
	MostResultsTold = 128
)

// A reach is how far those who can be heard have come in one stage.
type reach struct {
	// furthest is the last step that a trainer or an archive has, or a snapshot that a trainer would be given.
	furthest uint64
	// stuckAt has the steps of the trainers to which nobody gives the next result.
	stuckAt []uint64
	// archived is the last step that an archive has. isStranded says that a trainer has no state, and finds none.
	archived   uint64
	isStranded bool
	// first is what a stuck peer has read in the ledger of the first weights, or nil.
	first *pb.Snapshot
	// spans are the steps whose states somebody can make.
	spans []*pb.Span
	// results are the steps whose results somebody has. They lead on from a state on any disk.
	results map[uint64]bool
	// archives are those that answer.
	archives []*pb.ArchiveCopy
	// peers have the newest snapshots. They are the keepers, so they have the newest results too.
	peers []*pb.Source_Holder
}

func takeReach(peers []Peer, stage int, last *pb.Receipt) (r reach) {
	stands := func(inStage uint32, step uint64) bool {
		return int(inStage) == stage && step <= last.GetStep() && !Rollbacks(last.GetRollbacks()).Undid(step)
	}
	savedAt := map[uint64]uint64{}
	r.results = map[uint64]bool{}
	for _, p := range peers {
		if p.Silent {
			continue
		}
		if p.Archive && (len(r.archives) == 0 || r.archives[len(r.archives)-1].Holder.Id != p.ID) { // it is counted for each stage
			r.archives = append(r.archives, &pb.ArchiveCopy{Holder: p.holder()})
		}
		if p.Archive {
			r.archives[len(r.archives)-1].FetchedBytes += p.Standing.FetchedBytes
		}
		for _, saved := range p.Standing.Saved {
			if stands(saved.Stage, saved.Step) {
				savedAt[p.ID] = max(savedAt[p.ID], saved.Step)
			}
		}
		isStuck := p.Standing.Stuck && !p.Standing.Parting && !p.Archive
		if first := p.Standing.First; isStuck && first != nil && int(first.Stage) == stage {
			r.first = first
		}
		if at := p.Standing.Trainer; at != nil && stands(at.Stage, at.Step) {
			r.spans = append(r.spans, &pb.Span{Stage: at.Stage, FromStep: at.Step, ToStep: at.Step})
			if r.furthest = max(r.furthest, at.Step); p.Archive {
				r.archives[len(r.archives)-1].Step, r.archived = at.Step, max(r.archived, at.Step)
			} else if isStuck {
				r.stuckAt = append(r.stuckAt, at.Step)
			}
		} else if isStuck && p.headsFor() == stage {
			r.isStranded = true
		}
		for _, span := range p.Standing.Spans {
			if stands(span.Stage, span.FromStep) {
				r.spans = append(r.spans, span)
			}
		}
		for _, at := range p.Standing.Results {
			if stands(at.Stage, at.Step) {
				r.results[at.Step] = true
			}
		}
		if !p.Archive && (p.Stage == stage || savedAt[p.ID] > 0) {
			r.peers = append(r.peers, p.holder())
		}
	}
	slices.SortStableFunc(r.peers, func(a, b *pb.Source_Holder) int { return cmp.Compare(savedAt[b.Id], savedAt[a.Id]) })
	r.peers = r.peers[:min(len(r.peers), mostPeers)]
	return r
}

// stallsAt returns the step beyond which a stage's trainers cannot get, because nobody offers more than a stuck one has.
// Another trainer may claim to have more, but that is of no use until it saves.
func (s *stock) stallsAt() (step uint64, stalls bool) {
	step = max(s.archived, s.newest.GetSnapshot().GetStep())
	if len(s.stuckAt) == 0 {
		return 0, s.isStranded && !slices.ContainsFunc(s.sources, func(o *pb.Source) bool { return s.leadsOn(o.Snapshot) })
	}
	stuckAt := slices.Max(s.stuckAt)
	return stuckAt, step <= stuckAt && stuckAt < s.decided
}

// leadsOn reports whether a snapshot may be begun with. One of step 0 may be of weights that have given way to others.
func (s *stock) leadsOn(from *pb.Snapshot) bool {
	return IsVouched(from) && (from.Step > 0 || s.first == nil || Same(from, s.first))
}

// isStalled reports whether any stage stalls.
func (c Census) isStalled() bool {
	return slices.ContainsFunc(c.stages, func(s stock) bool { _, stalls := s.stallsAt(); return stalls })
}

// commonStep returns the newest step, up to a limit, whose state each of some stages can make from what answers.
// It is told of steps that have aborted in all of them.
func (c Census) commonStep(stages []stock, limit uint64, aborted map[uint64]bool) (step uint64, found bool) {
	makesFirst := slices.ContainsFunc(c.peers, func(p Peer) bool { return p.Standing.MakesFirst })
	spans := make([][]*pb.Span, len(stages))
	for i := range stages {
		spans[i] = stages[i].pooledSpans(makesFirst, aborted)
	}
	fits := func(step uint64) bool {
		for i, s := range stages {
			if s.rollbacks.Undid(step) || !slices.ContainsFunc(spans[i], func(span *pb.Span) bool { return span.FromStep <= step && step <= span.ToStep }) {
				return false
			}
		}
		return true
	}
	for _, span := range slices.Concat(spans...) {
		if end := min(span.ToStep, limit); (!found || end > step) && fits(end) {
			step, found = end, true
		}
	}
	return step, found
}

// pooledSpans takes each span as far as the results of all disks lead.
func (s *stock) pooledSpans(makesFirst bool, aborted map[uint64]bool) (pooled []*pb.Span) {
	spans, ends := s.spans, map[uint64]uint64{}
	if makesFirst {
		spans = append(slices.Clip(spans), &pb.Span{})
	}
	for _, span := range spans {
		if _, known := ends[span.ToStep]; !known && !s.rollbacks.Undid(span.ToStep) {
			ends[span.ToStep] = s.rollbacks.Span(&pb.Snapshot{Step: span.ToStep}, func(step uint64) bool { return s.results[step] || aborted[step] }).ToStep
		}
		pooled = append(pooled, &pb.Span{FromStep: span.FromStep, ToStep: max(span.ToStep, ends[span.ToStep])})
	}
	return pooled
}

// headsFor is the stage whose state a peer needs. A plan that cannot begin before that stage's step ends may name another.
func (p Peer) headsFor() int {
	if first := p.Standing.First; first != nil {
		return int(first.Stage)
	}
	if at := p.Standing.Trainer; at != nil {
		return int(at.Stage)
	}
	return p.Stage
}

func (p Peer) holder() *pb.Source_Holder {
	return &pb.Source_Holder{Id: p.ID, Address: p.Address, Relay: p.Relay}
}

// chooseCommon finds the newest step of which every stage has a snapshot that an archive could take.
func (c Census) chooseCommon() {
	var best []*pb.Source
	for _, first := range c.stock(0).sources {
		if best != nil && first.Snapshot.Step <= best[0].Snapshot.Step {
			continue
		}
		var common []*pb.Source
		for i := range c.stages {
			s := &c.stages[i] // a pipeline needs its states of one step, whatever they rest on
			if source := s.trustedAt(first.Snapshot.Step); source != nil && s.isWithinReach(source) && (!c.mayDrift || !s.isBygone(source.Snapshot)) {
				common = append(common, source)
			}
		}
		if len(common) == len(c.stages) {
			best = common
		}
	}
	for stage, source := range best {
		s, at := &c.stages[stage], source.Snapshot
		isWorthRoom := s.decided <= at.Step+2*SaveEvery && (!c.mayDrift || at.SizeBytes < s.largeBytes)
		s.common, s.isCommonDue = source, isWorthRoom && s.isOneKeys(at) && s.anyArchiveLacks(at.Step, c.peers)
	}
}

func (s *stock) anyArchiveLacks(step uint64, peers []Peer) bool {
	return slices.ContainsFunc(peers, func(p Peer) bool {
		return p.Archive && !slices.ContainsFunc(s.held, func(h holding) bool { return h.holder.ID == p.ID && h.Step == step })
	})
}

// isWithinReach reports whether the archives can connect to a snapshot's holders. Those that nothing can dial dial them.
func (s *stock) isWithinReach(source *pb.Source) bool {
	return source.Holders[0].Address != "" || !slices.ContainsFunc(s.archives, func(a *pb.ArchiveCopy) bool { return a.Holder.Address == "" })
}

func (s *stock) trustedAt(step uint64) (best *pb.Source) {
	for _, source := range s.sources {
		fit := source.Snapshot.Step == step && IsVouched(source.Snapshot) && s.isCredible(source)
		if fit && (best == nil || s.isBetterForArchive(source, best)) {
			best = source
		}
	}
	return best
}

// isBetterForArchive prefers the bytes that more keys hold, of those that it can get.
func (s *stock) isBetterForArchive(source, than *pb.Source) bool {
	if s.isWithinReach(source) != s.isWithinReach(than) {
		return s.isWithinReach(source)
	}
	return cmp.Or(cmp.Compare(s.ranks[source], s.ranks[than]), s.compareWork(source, than), s.compareTrust(source, than)) > 0
}
