package registrar

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// An archive's script may err twice alike where no sketch shows it. So two members compare its file with their own saves,
// and one of them must second it. One key alone cannot oppose the archive, or any forger could keep its files out.
const seconders = 2

// wantsSeconders is false in a production run, where a member is in the archive's team.
func (s *stage) wantsSeconders() bool {
	return s.basis == pb.Checkpoint_BASIS_ARCHIVE && !s.view.IsProduction
}

// askSeconders names the members that are to compare an archive's file. It names none if one has those very bytes, or too few have a save.
func (s *stage) askSeconders(archive *Peer) {
	theirs, asked := s.saveOf(archive, s.step).GetSnapshot(), s.seconders
	s.seconders = nil
	if !s.wantsSeconders() || theirs == nil || s.hasTwin(theirs) {
		return
	}
	able := those(s.peers, func(p *Peer) bool {
		return !p.Archive && !p.Full && s.saveOf(p, s.step) != nil && s.isCandidate(p, s.step) && s.faults[p.id()].news == 0
	})
	if len(able) < seconders {
		return
	}
	rank(able, func(p *Peer) []int { // custodians take the file anyway
		return []int{unless(find(asked, p.id()) != nil), s.faults[p.id()].count, unless(slices.Contains(s.custodians, p)), int(s.slowness(p)), s.lot(s.id, p)}
	})
	s.seconders, s.proposal = able[:seconders], &pb.Source{Snapshot: theirs, Holders: []*pb.Source_Holder{archive.Holder}}
}

func (s *stage) hasTwin(file *pb.Snapshot) bool {
	return slices.ContainsFunc(s.peers, func(p *Peer) bool { return !p.Archive && checkpoint.Same(s.saveOf(p, s.step).GetSnapshot(), file) })
}

// opinions are the seconders' verdicts of one kind.
func (s *stage) opinions(agrees bool) (verdicts []*pb.Verdict) {
	for _, p := range s.seconders {
		if v := p.Verdict; v.GetAttempt() == s.id && checkpoint.Same(v.Compared, s.proposal.Snapshot) && v.Agrees == agrees {
			verdicts = append(verdicts, v)
		}
	}
	return verdicts
}

// awaitsSecond reports whether members may yet oppose an archive's file.
func (s *stage) awaitsSecond(now time.Time, file *pb.Snapshot) bool {
	if s.seconders != nil {
		return s.opinions(true) == nil
	}
	return s.wantsSeconders() && !s.hasTwin(file) && s.awaitsSaves(now, onceAfter)
}
