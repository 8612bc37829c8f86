package registrar

import (
	"maps"
	"slices"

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
	return slices.ContainsFunc(r.stagesOf(p.id(), p.Standing, p.Stage), func(s *stage) bool {
		return s.isWanted(p, s.step) || s.isOwed(p) || (s.wantsLast() && s.isWanted(p, s.changedAt()))
	})
}

// isWanted reports whether a peer has the state after a step, and those who stay have yet to show that they can do without it.
// Until a file is agreed or an archive's script is drawn, any two saves may prove to differ, with no trainer left to replay.
func (s *stage) isWanted(p *Peer, step uint64) bool {
	staying := those(s.peers, func(other *Peer) bool { return !other.Archive && !other.isLeaving() && s.saveOf(other, step) != nil })
	isSpare := step == s.step && (s.file != nil || s.basis == pb.Checkpoint_BASIS_ARCHIVE) && len(staying) > 1 && len(s.stayers()) >= enoughToAgree
	return step <= s.decided() && (s.saveOf(p, step) != nil || s.canReplay(p, step)) && !isSpare
}

// heirs are the custodians, and those who cannot speak for themselves just now. One that nobody has heard yet has nothing.
func (s *stage) heirs() []*Peer {
	heirs := slices.Concat(s.custodians, those(s.view.Absent, func(p *Peer) bool { return p.Stage == int(s.index) }))
	mayCome := func(planned int) bool { return planned < 0 || planned == int(s.index) }
	isToBeRefilled := len(s.custodians) == 0 && (len(s.view.Staying) >= len(s.stages) || slices.ContainsFunc(s.view.Staying, mayCome))
	if s.view.Incomplete || isToBeRefilled {
		heirs = append(heirs, &Peer{Standing: &pb.Standing{}})
	}
	return heirs
}

// isOwed reports whether a leaver has something that is not proved to outlast it, and that somebody could take: the file of the newest
// checkpoint, an edition's or one of the best, the results that are held back for an archive, or the way to its last step.
func (s *stage) isOwed(leaver *Peer) bool {
	heirs := s.heirs()
	isOwed := func(heirs []*Peer, step uint64, claim func(*Peer) checkpoint.Proof) bool {
		return len(heirs) > 0 && !s.agreed(heirs, claim).Replaces(step)
	}
	steps := append(s.boundarySteps(), s.newest().GetStep())
	for _, l := range slices.Concat(s.boundaries, s.listed) {
		file := l.Source.Snapshot
		if slices.Contains(steps, file.Step) && Holds(leaver.Standing, file) && isOwed(heirs, file.Step, func(p *Peer) checkpoint.Proof { return fileOf(p, file) }) {
			return true
		}
	}
	for _, l := range s.bestListed {
		file, able := l.Source.Snapshot, those(heirs, func(p *Peer) bool { return s.hasRoomForBest(p.Standing) })
		if Holds(leaver.Standing, file) && isOwed(able, file.Step, func(p *Peer) checkpoint.Proof { return fileOf(p, file) }) {
			return true
		}
	}
	roomy := those(heirs, func(p *Peer) bool { return s.hasRoomToHoldBack(p.Standing) })
	if has := leaver.HeldBack.GetToStep(); s.heldBack != nil && has > s.heldBack.FromStep && isOwed(roomy, min(has, s.heldBack.ToStep), s.heldBackOf) {
		return true
	}
	claim := s.wayOf
	if s.settled() == nil && !slices.ContainsFunc(leaver.Spans, s.isLoadable) { // there is no start that anybody may load
		claim = func(p *Peer) checkpoint.Proof { return s.furthestOf(p, func(*pb.Span) bool { return true }) }
	}
	heirs = those(heirs, func(p *Peer) bool { return p.Full || !p.isHeldUp() || s.hasMore(leaver, p, claim(p)) })
	hasFiles := len(leaver.Results)+len(leaver.Saved)+len(leaver.Saves)+len(leaver.Spans) > 0
	return hasFiles && s.partedAt[leaver.id()] > 0 && isOwed(heirs, s.partedAt[leaver.id()], claim)
}

// hasMore reports whether a leaver has anything beyond an heir's way that the heir lacks. No span shows the results past a gap,
// nor those of a stage that the leaver was moved from.
func (s *stage) hasMore(leaver, heir *Peer, way checkpoint.Proof) bool {
	own, _ := Reach(&pb.Standing{Spans: s.spansOf(leaver)}, s.index)
	has := map[[2]uint64]bool{}
	for _, r := range heir.Results {
		has[[2]uint64{r.Step, r.ShortDigest}] = true
	}
	return own > 0 && !way.Replaces(own) || slices.ContainsFunc(leaver.Results, func(r *pb.Standing_Result) bool {
		isOnWay := s.floor < r.Step && r.Step <= s.partedAt[leaver.id()] && !s.rollbacks().Undid(r.Step)
		return isOnWay && !way.Replaces(r.Step) && !has[[2]uint64{r.Step, r.ShortDigest}]
	}) || slices.ContainsFunc(s.listed, func(l listing) bool {
		file := l.Source.Snapshot
		return !way.Replaces(file.Step) && Holds(leaver.Standing, file) && !Holds(heir.Standing, file)
	})
}
