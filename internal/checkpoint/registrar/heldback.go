package registrar

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Results are kept for a computing archive that is away or behind, within these.
const mostHeldBackSteps, mostHeldBackBytes = 1000, 2 << 30

// mostHeldBack is in steps. A large model's results get the room of a few of its states, so that its archive can reboot.
func (s *stage) mostHeldBack() uint64 {
	const rebootSteps, states = 96, 4
	return min(mostHeldBackSteps, max(mostHeldBackBytes/s.resultBytes(), min(rebootSteps, states*s.stateBytes()/s.resultBytes())))
}

// An audit is how far an archive's script has come. After a restart it goes on from what it has saved.
type audit struct{ savedStep, liveStep uint64 }

// noteAuthor lets a new leader know of a computing archive that is away, and has made no checkpoint yet.
func (s *stage) noteAuthor(first *pb.FirstWeights) {
	if _, isKnown := s.audits[first.AuthorId]; first.Author == identity.ArchiveName && !isKnown {
		s.audits[first.AuthorId] = audit{}
	}
}

func (s *stage) lastComputedBy(id uint64) uint64 {
	for _, record := range slices.Backward(s.present) {
		if file := s.fileIn(record); file.Basis == pb.Checkpoint_BASIS_ARCHIVE && file.ComputedBy[0].Id == id {
			return record.Step
		}
	}
	return 0
}

// holdBack works out which results before the floor must stay, and how many of those are to be had.
func (s *stage) holdBack() {
	for _, p := range those(s.peers, func(p *Peer) bool { return p.Archive && p.Computes && s.hasState(p) }) {
		savedStep := s.lastComputedBy(p.id())
		for _, save := range p.Saves {
			savedStep = max(savedStep, save.Snapshot.GetStep())
		}
		s.audits[p.id()] = audit{savedStep, p.Trainer.Step}
	}
	from := s.floor
	for _, a := range s.audits {
		for _, step := range []uint64{a.savedStep, a.liveStep} {
			step = s.rollbacks().Kept(step)
			if s.rollbacks().Results(step, s.decided()) <= s.mostHeldBack() {
				from = min(from, step)
			}
		}
	}
	s.heldBack = nil
	if from == s.floor {
		return
	}
	s.heldBack = &pb.Span{Stage: s.index, FromStep: from, ToStep: from}
	for _, p := range those(s.peers, s.reportsHeldBack) {
		s.heldBack.ToStep = max(s.heldBack.ToStep, min(p.HeldBack.ToStep, s.floor))
	}
}

func (s *stage) reportsHeldBack(p *Peer) bool {
	return p.HeldBack != nil && p.HeldBack.Stage == s.index && p.HeldBack.FromStep <= s.heldBack.FromStep
}

func (s *stage) heldBackOf(p *Peer) checkpoint.Proof {
	if !s.reportsHeldBack(p) {
		return 0
	}
	return checkpoint.SyncedPart(p.HeldBack)
}

// safeStep is the last whose result a peer may delete.
func (s *stage) safeStep(proof checkpoint.Proof, standing *pb.Standing) uint64 {
	switch {
	case !proof.Replaces(s.floor):
		return 0
	case s.hasRoomToHoldBack(standing):
		return s.heldBack.FromStep
	}
	return s.floor
}
