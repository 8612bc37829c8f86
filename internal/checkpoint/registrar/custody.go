package registrar

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A fetcher is told of so many holders.
const mostHolders = 12

// custody is who keeps what of a stage.
type custody struct {
	custodians, savers []*Peer
	// listed are the checkpoints that are kept, oldest first. That of step 0 has no record.
	listed []listing
	// floor is the step of the first. base is the same, but for any that are listed only as nobody has the others.
	floor, base uint64
	proof       checkpoint.Proof          // of the disks that stay
	partedAt    map[uint64]uint64         // by leaver: the last step that it answers for
	audits      map[uint64]audit          // by computing archive
	lackedBytes uint64                    // see shortfall
	boundaries  []listing                 // beside those listed
	best        []uint64                  // steps, in order
	bestListed  []listing                 // those of them that nothing else keeps
	archived    map[uint64][]*pb.Snapshot // by archive: what it last said that it has
	heldBack    *pb.Span                  // or nil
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

func (s *stage) listingOf(record *pb.Checkpoint) listing {
	file := s.fileIn(record)
	named := &pb.Named{Source: s.source(snapshotOf(record.Step, file)), Sketch: file.Sketch, Settled: record.Settled, Basis: file.Basis, UnauditedStep: file.UnauditedStep}
	return listing{Named: named, record: record}
}

// list adds an older checkpoint than those listed. With no record it is that of step 0.
func (s *stage) list(record *pb.Checkpoint) {
	s.floor = record.GetStep()
	if record != nil {
		s.listed = append(s.listed, s.listingOf(record))
	} else if s.first != nil {
		s.listed = append(s.listed, listing{Named: &pb.Named{Source: s.source(s.first), Settled: true, Basis: pb.Checkpoint_BASIS_FIRST}})
	}
}

// isLoadable reports whether a span is of the stage, and begins with a checkpoint that anybody may load.
func (s *stage) isLoadable(span *pb.Span) bool {
	return span.Stage == s.index && (span.FromStep == 0 || s.at(span.FromStep).GetSettled()) && span.ToStep <= s.decided()
}

// listCheckpoints falls back on older ones while nobody has a stage's newer: the last that is left of that stage, and the
// last that is left of the whole line. Some disk may lead on from there, or else the organiser can go back to it.
func (l *line) listCheckpoints() {
	for _, s := range l.members {
		s.listNewest()
	}
	var shared []uint64
	if slices.ContainsFunc(l.members, (*stage).lacksStart) {
		shared = l.lastHeld(l.members...)
	}
	for _, s := range l.members {
		older := shared
		if s.lacksStart() {
			older = append(l.lastHeld(s), shared...)
		}
		for _, step := range older {
			if step < s.floor {
				s.list(s.at(step))
			}
		}
		slices.Reverse(s.listed)
		for i, l := range s.listed {
			s.listed[i].fetchers = those(s.peers, func(p *Peer) bool { return p.Holder.Address != "" && checkpoint.Same(p.Fetching, l.Source.Snapshot) })
			slices.SortStableFunc(s.listed[i].fetchers, func(a, b *Peer) int { return cmp.Compare(a.FetchedBytes, b.FetchedBytes) })
		}
	}
}

func (s *stage) lacksStart() bool {
	return !s.view.Incomplete && s.base > 0 && !slices.ContainsFunc(s.listed, func(l listing) bool { return l.Settled && s.isToBeHad(l.Source.Snapshot.Step) })
}

// isToBeHad takes no single volunteer's word for a listed file once most of the stage's trainers have long been stuck.
func (s *stage) isToBeHad(step uint64) bool {
	if step < s.base || s.Believes(s.viewedAt, s.index) {
		return s.isHeld(step)
	}
	holders := those(s.stock, func(p *Peer) bool { return Holds(p.Standing, s.fileAt(step)) })
	return len(holders) > 1 || len(holders) == 1 && holders[0].Archive
}

// lastHeld has the step of the newest settled checkpoint whose files of some stages are all to be had, if there is one.
func (l *line) lastHeld(stages ...*stage) []uint64 {
	isHeld := func(step uint64) bool {
		return !slices.ContainsFunc(stages, func(s *stage) bool { return !s.isToBeHad(step) })
	}
	for _, record := range slices.Backward(l.present) {
		if record.Settled && isHeld(record.Step) {
			return []uint64{record.Step}
		}
	}
	if isHeld(0) && stages[0].last.LastInherited() == 0 {
		return []uint64{0}
	}
	return nil
}

// listNewest lists, newest first, the last two settled checkpoints and the last two since. A pause or a stall makes an extra one,
// maybe of the very state that has caused it. That pushes no regular one out: the first of each of the last two intervals stays.
func (s *stage) listNewest() {
	s.listed = nil
	settled, unsettled, regular, interval := 0, 0, 0, s.interval()
	for i, record := range slices.Backward(s.present) {
		if !record.Settled {
			unsettled++
			if settled == 0 && unsettled <= 2 {
				s.list(record)
			}
			continue
		}
		isRegular := lastSettled(s.present[:i])/interval < record.Step/interval
		settled++
		if settled <= 2 || isRegular && s.isHeld(record.Step) {
			s.list(record)
		}
		regular += unless(!isRegular)
		if regular == 2 {
			break
		}
	}
	// No results lead from step 0 to the first checkpoint of a run that an older release began.
	if settled == 0 || s.last.LastInherited() == 0 && (settled == 1 || regular < 2 && s.isHeld(0)) {
		s.list(nil)
	}
	s.base = s.floor
}

func lastSettled(records []*pb.Checkpoint) uint64 {
	for _, record := range slices.Backward(records) {
		if record.Settled {
			return record.Step
		}
	}
	return 0
}

func (s *stage) isHeld(step uint64) bool {
	file := s.fileAt(step)
	return slices.ContainsFunc(s.stock, func(p *Peer) bool { return Holds(p.Standing, file) || step == 0 && p.MakesFirst })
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
