package checkpoint

import "slices"

// Nothing tells a run that it has ended: its peers just leave, and the last would take the newest state with them.
// So a peer first parts. It is out of the rounds, but its snapshots still vote and are served, until it is let go.

// isNeeded reports whether a parting peer has a newer snapshot than would be left without all who part.
// An archive's copy is enough, and so are two peers that stay, can be dialled, and are vouched for.
func (s *stock) isNeeded(parting holding, held []holding) bool {
	staying := map[uint64]bool{}
	for _, h := range held {
		switch {
		case h.Step < parting.Step || h.holder.Standing.Parting:
		case h.holder.Archive:
			if better := s.heldTwice(h.Snapshot); IsVouched(h.Snapshot) && (better == nil || Same(better.Snapshot, h.Snapshot)) {
				return false
			}
		case h.holder.Address != "" && IsVouched(h.Snapshot):
			staying[h.holder.ID] = true
		}
	}
	return len(staying) < vouchers
}

// detain notes the parting peers that an archive needs, and what it should take from them.
func (s *stock) detain(held []holding) {
	for _, h := range held {
		if h.Step == 0 || !h.holder.Standing.Parting || !s.isNeeded(h, held) {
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
