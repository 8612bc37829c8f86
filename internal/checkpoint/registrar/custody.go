package registrar

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A fetcher is told of so many holders.
	mostHolders = 12
	// Results are kept for a computing archive that is away or behind, within these.
	mostHeldBackSteps, mostHeldBackBytes = 1000, 2 << 30
)

// custody is who keeps what of a stage.
type custody struct {
	custodians, savers []*Peer
	// listed are the last two settled checkpoints and the last two since, oldest first. That of step 0 has no record.
	listed []listing
	floor  uint64 // the step of the older settled one
	// archivedAt is the last step that a computing archive is known to have come to, if any has.
	archivedAt *uint64
}

type listing struct {
	*pb.Named
	record *pb.Checkpoint
	// fetchers serve the part that they have. They are in order of how much that is.
	fetchers []*Peer
}

// Holds reports whether a peer says that it has a file, whole and synced.
func Holds(standing *pb.Standing, file *pb.Snapshot) bool {
	return slices.ContainsFunc(standing.GetSaved(), func(saved *pb.Snapshot) bool { return checkpoint.Same(saved, file) }) ||
		slices.ContainsFunc(standing.GetSaves(), func(save *pb.Save) bool { return checkpoint.Same(save.Snapshot, file) })
}

// source has a file's holders, the custodians first.
func (s *stage) source(file *pb.Snapshot) *pb.Source {
	source := &pb.Source{Snapshot: file}
	for _, p := range slices.Concat(s.custodians, s.stock) {
		if len(source.Holders) < mostHolders && Holds(p.Standing, file) && !slices.Contains(source.Holders, p.Holder) {
			source.Holders = append(source.Holders, p.Holder)
		}
	}
	return source
}

// list adds an older checkpoint than those listed. With no record it is that of step 0.
func (s *stage) list(record *pb.Checkpoint) {
	if s.floor = record.GetStep(); record != nil {
		file := s.fileIn(record)
		named := &pb.Named{Source: s.source(snapshotOf(record.Step, file)), Sketch: file.Sketch, Settled: record.Settled, Basis: file.Basis, UnauditedStep: file.UnauditedStep}
		s.listed = append(s.listed, listing{Named: named, record: record})
	} else if s.first != nil {
		s.listed = append(s.listed, listing{Named: &pb.Named{Source: s.source(s.first), Settled: true, Basis: pb.Checkpoint_BASIS_FIRST}})
	}
}

// detour is an older checkpoint from which some disk leads to those listed, if nobody has a file of those.
func (s *stage) detour() (step uint64, found bool) {
	if slices.ContainsFunc(s.listed, func(l listing) bool { return l.Settled && len(l.Source.Holders) > 0 }) {
		return 0, false
	}
	for _, p := range s.stock {
		for _, span := range p.Spans {
			if s.isLoadable(span) && span.FromStep < s.floor && s.floor <= span.ToStep {
				step, found = max(step, span.FromStep), true
			}
		}
	}
	return step, found
}

// isLoadable reports whether a span is of the stage, and begins with a checkpoint that anybody may load.
func (s *stage) isLoadable(span *pb.Span) bool {
	return span.Stage == s.index && (span.FromStep == 0 || s.at(span.FromStep).GetSettled()) && span.ToStep <= s.decided()
}

func (s *stage) listCheckpoints() {
	s.listed = nil
	settled, unsettled := 0, 0
	for _, record := range slices.Backward(s.present) {
		if record.Settled {
			settled++
		} else if unsettled++; settled > 0 || unsettled > 2 {
			continue
		}
		if s.list(record); settled == 2 {
			break
		}
	}
	// No results lead from step 0 to the first checkpoint of a run that an older release began.
	if settled == 0 || (settled == 1 && s.last.LastInherited() == 0) {
		s.list(nil)
	} else if step, leadsOn := s.detour(); leadsOn {
		s.list(s.at(step))
	}
	slices.Reverse(s.listed)
	for i, l := range s.listed {
		s.listed[i].fetchers = those(s.peers, func(p *Peer) bool { return p.Holder.Address != "" && checkpoint.Same(p.Fetching, l.Source.Snapshot) })
		slices.SortStableFunc(s.listed[i].fetchers, func(a, b *Peer) int { return cmp.Compare(a.FetchedBytes, b.FetchedBytes) })
	}
	for _, p := range those(s.peers, func(p *Peer) bool { return p.Archive && p.Computes && s.hasState(p) }) {
		s.archivedAt = &p.Trainer.Step
	}
}

// safeStep is the last whose result may go.
func (s *stage) safeStep() uint64 {
	if at := s.archivedAt; at != nil && s.rollbacks().Results(*at, s.decided()) <= min(mostHeldBackSteps, mostHeldBackBytes/s.resultBytes()) {
		return min(s.floor, *at)
	}
	return s.floor
}

// settled is the newest checkpoint that anybody may load, or nil.
func (s *stage) settled() *pb.Source {
	for _, l := range slices.Backward(s.listed) {
		if l.Settled {
			return l.Source
		}
	}
	return nil
}

// Reach returns the furthest step of a stage to which a disk's checkpoints and results lead, if it has any.
func Reach(standing *pb.Standing, stage uint32) (step uint64, has bool) {
	for _, span := range standing.GetSpans() {
		if span.Stage == stage {
			step, has = max(step, span.ToStep), true
		}
	}
	return step, has
}

// Needs reports whether a parting peer should stay: for a checkpoint that wants its save, or for a custodian that is still
// taking what would leave with it.
func (r *Registrar) Needs(id uint64, stage int) bool {
	s := r.stages[stage]
	p := find(s.peers, id)
	if p == nil || !p.Parting {
		return true // it has yet to be seen parting
	}
	if s.isWanted(p, s.step) || (s.wantsLast() && s.isWanted(p, s.changedAt())) {
		return true
	}
	return slices.ContainsFunc(s.custodians, func(heir *Peer) bool { return s.isTaking(heir, p) })
}

// isWanted reports whether a peer has the state after a step, and too few who stay have saved it.
func (s *stage) isWanted(p *Peer, step uint64) bool {
	staying := those(s.peers, func(other *Peer) bool { return !other.Archive && !other.isLeaving() && s.saveOf(other, step) != nil })
	return step <= s.decided() && (s.saveOf(p, step) != nil || s.canReplay(p, step)) && (len(staying) < 2 || len(s.stayers()) < enoughToAgree)
}

// isTaking waits for an archive that is full too, as it says so for some seconds after there is room again.
func (s *stage) isTaking(heir, from *Peer) bool {
	staying := those(s.stock, func(p *Peer) bool { return !p.Parting && p != heir })
	// One key may claim what it lacks.
	wouldLeave := func(has func(*Peer) bool) bool {
		return (heir.Archive || !heir.Full) && !has(heir) && len(those(staying, has)) < 2
	}
	for _, l := range s.listed {
		holds := func(p *Peer) bool { return Holds(p.Standing, l.Source.Snapshot) }
		if l.record == s.newest() && holds(from) && wouldLeave(holds) {
			return true
		}
	}
	leadsOn := func(p *Peer) bool { // for a newcomer, which loads no checkpoint that is not settled
		takesAny := p.Archive && s.settled() == nil && !slices.ContainsFunc(from.Spans, s.isLoadable) // no span could do
		return slices.ContainsFunc(p.Spans, func(span *pb.Span) bool { return (takesAny || s.isLoadable(span)) && !s.isBehind(span.ToStep) })
	}
	return (heir.Full || !heir.isHeldUp()) && s.isBehind(0) && len(s.stayers()) == 0 && wouldLeave(leadsOn)
}

// releases reports whether no checkpoint wants anything more of a finishing trainer.
func (s *stage) releases(p *Peer) bool {
	isAtWork := s.isDrawn(p.id()) && s.file == nil
	isPending := s.step <= s.decided() || s.wantsLast()
	return !isAtWork && (!isPending || len(s.stayers()) >= enoughToAgree || !s.hasPassed(p, s.changedAt()))
}

// Holders says, for the planner, of which stage each peer has a state that is not long past. It is nil if none has any.
func (r *Registrar) Holders() (holders map[uint64]int) {
	for _, s := range r.stages {
		isRecent := func(at *pb.Snapshot) bool {
			return at != nil && at.Stage == s.index && at.Step >= s.floor && !s.rollbacks().Undid(at.Step)
		}
		for _, p := range s.stock {
			if p.Archive || (!slices.ContainsFunc(p.Saved, isRecent) && !slices.ContainsFunc(p.Saves, func(save *pb.Save) bool { return isRecent(save.Snapshot) })) {
				continue
			}
			if holders == nil {
				holders = map[uint64]int{}
			}
			if other, twice := holders[p.id()]; !twice || len(s.stock) < len(r.stages[other].stock) {
				holders[p.id()] = int(s.index)
			}
		}
	}
	return holders
}

// LargestBytes is the size of the largest stage's state, or 0 if the ledger names none.
func (r *Registrar) LargestBytes() (largest uint64) {
	for _, s := range r.stages {
		largest = max(largest, s.stateBytes())
	}
	return largest
}

// HasStart reports whether somebody could give a newcomer a checkpoint of a stage.
func (r *Registrar) HasStart(stage int) bool { return len(r.stages[stage].settled().GetHolders()) > 0 }
