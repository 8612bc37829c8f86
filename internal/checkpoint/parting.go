package checkpoint

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Nothing tells a run that it has ended: its peers just leave, and the last would take the newest state with them.
// So a peer first parts. It is out of the rounds, but its snapshots still vote and are served, until it is let go.

// isNeeded reports whether a parting peer has a newer snapshot than would be left without all who part.
// An archive's copy is enough once it has what would check it, and so are two peers that stay, can be dialled, and are vouched for,
// unless fewer keys stand for their bytes.
func (s *stock) isNeeded(parting holding, held []holding) bool {
	staying := map[uint64]bool{}
	for _, h := range held {
		switch {
		case h.Step < parting.Step || h.holder.Standing.Parting:
		case h.holder.Archive:
			if better := s.betterThan(h.Snapshot); IsVouched(h.Snapshot) && !h.holder.Standing.Mending && (better == nil || Same(better.Snapshot, h.Snapshot)) {
				return false
			}
		case h.holder.Address != "" && IsVouched(h.Snapshot) && s.ranks[s.find(h.Snapshot)] >= s.ranks[s.find(parting.Snapshot)]:
			staying[h.holder.ID] = true
		}
	}
	return len(staying) < vouchers
}

// detain notes the parting peers that an archive needs, and what it should take from them.
func (s *stock) detain(held []holding, peers []Peer) {
	for _, h := range held {
		isFirstFor := func(p Peer) bool { return p.Archive && Same(p.Standing.First, h.Snapshot) && p.Standing.Trainer == nil }
		if !h.holder.Standing.Parting || (h.Step == 0 && !slices.ContainsFunc(peers, isFirstFor)) || !s.isNeeded(h, held) {
			continue
		}
		s.detained = append(s.detained, h.holder.ID)
		if source := s.trustedAt(h.Step); source.GetSnapshot().GetStep() > s.parting.GetSnapshot().GetStep() {
			s.parting = source
		}
	}
}

// letsGo reports whether the census has seen a peer part, and found nothing that it must stay for.
func (c Census) letsGo(id uint64) bool {
	return slices.Contains(c.parting, id) && !slices.ContainsFunc(c.stages, func(s stock) bool { return slices.Contains(s.detained, id) })
}

// noteHandOver notes the peers that should stay for a newcomer, even with no archive: it is on its way to their state,
// and they are too few to spare one.
func (s *stock) noteHandOver(peers []Peer) {
	var current []uint64
	staying, hasHeir := 0, false
	for _, p := range peers {
		isComing := p.Standing.Fetching != nil || slices.ContainsFunc(p.Standing.Saved, (*pb.Snapshot).GetCopied) || (p.Standing.MakesFirst && p.Standing.Trainer != nil)
		switch {
		case p.Silent || p.Archive:
		case p.furthest(s.stage, s.rollbacks) >= max(1, s.changedAt):
			if current = append(current, p.ID); !p.Standing.Parting {
				staying++
			}
		case p.Stage == s.stage && isComing && !p.Standing.Parting && !p.Standing.Stuck:
			hasHeir = true
		}
	}
	if hasHeir && (staying == 0 || len(current) == 1) {
		s.handingOver = current
	}
}

// lastHolders lists the peers without which nobody would come within a step of a stage's furthest state.
func (c Census) lastHolders() (all []*pb.ArchiveGlance_LastHolder) {
	for stage, s := range c.stages {
		var last Peer
		var first, second uint64
		for _, p := range c.peers {
			switch furthest := p.furthest(stage, s.rollbacks); {
			case p.Revoked:
			case furthest > first:
				last, first, second = p, furthest, first
			default:
				second = max(second, furthest)
			}
		}
		if !last.Archive && min(first, s.changedAt) > second+1 {
			all = append(all, &pb.ArchiveGlance_LastHolder{Stage: uint32(stage), Id: last.ID, Name: last.Name})
		}
	}
	return all
}
