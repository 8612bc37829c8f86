package registrar

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// noteLeavers fixes the step that each answers for, or it could never leave a run that goes on.
func (s *stage) noteLeavers() {
	parting := map[uint64]bool{}
	for _, p := range s.stock {
		if _, isNoted := s.partedAt[p.id()]; p.Parting && !isNoted {
			s.partedAt[p.id()] = s.changedAt()
		}
		parting[p.id()] = p.Parting
	}
	maps.DeleteFunc(s.partedAt, func(id, _ uint64) bool { return !parting[id] })
	heldUpAt := map[uint64]time.Time{}
	for _, p := range those(s.custodians, (*Peer).isHeldUp) {
		heldUpAt[p.id()] = cmp.Or(s.heldUpAt[p.id()], s.viewedAt)
	}
	s.heldUpAt = heldUpAt
}

// hasAskedAround reports whether an heir is still held up after all whom it was told of have had the time to answer.
// It hears of other stages' peers only once it is held up, and may at first be so by a lost state.
func (s *stage) hasAskedAround(p *Peer) bool {
	at, isCustodian := s.heldUpAt[p.Holder.GetId()]
	return p.isHeldUp() && (!isCustodian || s.viewedAt.Sub(at) >= leastPatience)
}

// noteKeepers takes a step that may have counted on a leaver's disk.
func (s *stage) noteKeepers(receipt *pb.Receipt) {
	for _, id := range keepersOf(receipt) {
		if _, isParting := s.partedAt[id]; isParting {
			s.partedAt[id] = receipt.Step
		}
	}
}

// Needs reports whether a parting peer should stay: for a checkpoint that wants its save, or for an heir to its files of any stage.
func (r *Registrar) Needs(id uint64) bool {
	p := find(r.view.Peers, id)
	if p == nil || !p.Parting {
		return true // it has yet to be seen parting
	}
	return slices.ContainsFunc(r.stagesOf(p.Standing, p.Stage), func(s *stage) bool {
		return s.isWanted(p, s.step) || s.isOwed(p) || (s.wantsLast() && s.isWanted(p, s.changedAt()))
	})
}

// isWanted reports whether a peer has the state after a step, and too few who stay have saved it.
func (s *stage) isWanted(p *Peer, step uint64) bool {
	staying := those(s.peers, func(other *Peer) bool { return !other.Archive && !other.isLeaving() && s.saveOf(other, step) != nil })
	return step <= s.decided() && (s.saveOf(p, step) != nil || s.canReplay(p, step)) && (len(staying) < 2 || len(s.stayers()) < enoughToAgree)
}

// heirs are the custodians, and those who cannot speak for themselves just now. One that nobody has heard yet has nothing.
func (s *stage) heirs() []*Peer {
	heirs := slices.Concat(s.custodians, those(s.view.Absent, func(p *Peer) bool { return p.Stage == int(s.index) }))
	mayCome := func(planned int) bool { return planned < 0 || planned == int(s.index) }
	isToBeRefilled := len(heirs) == 0 && (len(s.view.Staying) >= len(s.stages) || slices.ContainsFunc(s.view.Staying, mayCome))
	if s.view.Incomplete || isToBeRefilled {
		heirs = append(heirs, &Peer{Standing: &pb.Standing{}})
	}
	return heirs
}

// isOwed reports whether a leaver has something that is not proved to outlast it, and that somebody could take: the newest
// checkpoint's file, the results that are held back for an archive, or the way to its last step.
func (s *stage) isOwed(leaver *Peer) bool {
	heirs := s.heirs()
	isOwed := func(heirs []*Peer, step uint64, claim func(*Peer) checkpoint.Proof) bool {
		return len(heirs) > 0 && !s.agreed(heirs, claim).Replaces(step)
	}
	newest := s.fileAt(s.newest().GetStep())
	if Holds(leaver.Standing, newest) && isOwed(heirs, newest.Step, func(p *Peer) checkpoint.Proof { return fileOf(p, newest) }) {
		return true
	}
	roomy := those(heirs, func(p *Peer) bool { return s.hasRoomToHoldBack(p.Standing) })
	if has := leaver.HeldBack.GetToStep(); s.heldBack != nil && has > s.heldBack.FromStep && isOwed(roomy, min(has, s.heldBack.ToStep), s.heldBackOf) {
		return true
	}
	// It may have results that no span of its own shows, but an heir that stays held up has asked it for those in vain.
	own, _ := Reach(&pb.Standing{Spans: s.spansOf(leaver)}, s.index)
	claim := s.wayOf
	if s.settled() == nil && !slices.ContainsFunc(leaver.Spans, s.isLoadable) { // there is no start that anybody may load
		claim = func(p *Peer) checkpoint.Proof { return s.furthestOf(p, func(*pb.Span) bool { return true }) }
	}
	heirs = those(heirs, func(p *Peer) bool { return p.Full || !s.hasAskedAround(p) || own > 0 && !claim(p).Replaces(own) })
	hasFiles := leaver.HasResults || len(leaver.Saved)+len(leaver.Saves)+len(leaver.Spans) > 0
	return hasFiles && s.partedAt[leaver.id()] > 0 && isOwed(heirs, s.partedAt[leaver.id()], claim)
}
