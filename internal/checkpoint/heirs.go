package checkpoint

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A newcomer may have a member's state for long before it can hand in, as in a pause. Nothing on its own disk shows whose
// bytes those are, so the conductor remembers that for when the member has gone. What the newcomer has computed from
// there is given to nobody, so it keeps the way by which it came.

const mostHeirlooms = 4

// Heirlooms returns those that are known of a stage, with any state that a key which has not trained shares with a better one.
// It reports whether there is a new one.
func (c Census) Heirlooms(stage uint32, known []*pb.Snapshot) (_ []*pb.Snapshot, isNews bool) {
	s := c.stock(stage)
	isOld := func(at *pb.Snapshot) bool { return at.Step+RecomputedSteps < s.changedAt }
	known = slices.DeleteFunc(slices.Clone(known), isOld)
	for _, h := range s.held {
		if h.Step == 0 || h.holder.Archive || s.hasCounted(h.holder) || isOld(h.Snapshot) {
			continue
		}
		source := s.find(h.Snapshot)
		at, isFull := source.GetSnapshot(), len(known) >= mostHeirlooms
		if s.ranks[source] < ofAMember || hasSame(known, at) || (isFull && at.Step <= known[0].Step) {
			continue
		}
		if isFull {
			known = known[1:]
		}
		named := &pb.Snapshot{Stage: stage, Step: at.Step, History: at.History, SizeBytes: at.SizeBytes, Digest: at.Digest, GivenBy: at.GivenBy}
		known, isNews = append(known, named), true
		slices.SortStableFunc(known, func(a, b *pb.Snapshot) int { return cmp.Compare(a.Step, b.Step) })
	}
	return known, isNews
}

// noteBases finds, for each of the stage's peers that has not trained, its newest state that others would be given.
func (s *stock) noteBases(peers []Peer) {
	s.bases = map[uint64]*pb.Snapshot{}
	for _, p := range peers {
		if p.Stage == s.stage && !s.hasCounted(p) {
			s.bases[p.ID] = nil
		}
	}
	for _, h := range s.held {
		base, isHeir := s.bases[h.holder.ID]
		if source := s.find(h.Snapshot); isHeir && h.Step > base.GetStep() && IsVouched(source.Snapshot) && s.ranks[source] >= ofAMember {
			s.bases[h.holder.ID] = h.Snapshot
		}
	}
}

// KeepWay amends the advice for a peer that has not trained, so that another could come by the same way.
// That ends once the stage has gone further than a newcomer would replay.
func (c Census) KeepWay(id uint64, advice *pb.Advice) {
	s := c.stock(advice.Goal.Stage)
	longest := 2 * cmp.Or(advice.SaveEvery, SaveEvery)
	if s.sketched && advice.SaveEvery == 0 && s.agreedStep+1 < s.changedAt {
		longest = RecomputedSteps
	}
	base, isHeir := s.bases[id]
	if !isHeir || s.rollbacks.Results(base.GetStep(), s.changedAt) > longest {
		return
	}
	advice.SafeStep = min(advice.SafeStep, base.GetStep())
	advice.Spare = slices.DeleteFunc(advice.Spare, func(at *pb.Snapshot) bool { return at.Stage == advice.Goal.Stage && at.Step == base.GetStep() })
}

// isHeldBack reports whether a source is offered to nobody, as only a key that has not trained stands for it.
func (s *stock) isHeldBack(source *pb.Source) bool {
	return source.Snapshot.Step > 0 && s.ranks[source] == ofAnyKey && s.memberMayGoOn
}

// heldBack lists the stages in which a newcomer is offered nothing, as the only states are held back and no member answers.
func (c Census) heldBack() (stages []uint32) {
	for _, s := range c.stages {
		waits := func(p Peer) bool { return p.Stage == s.stage && !p.Silent && p.furthest(s.stage, s.rollbacks) == 0 }
		isHeld := func(source *pb.Source) bool { return IsVouched(source.Snapshot) && s.isHeldBack(source) }
		if s.newest == nil && s.membersHave == 0 && slices.ContainsFunc(s.sources, isHeld) && slices.ContainsFunc(c.peers, waits) {
			stages = append(stages, uint32(s.stage))
		}
	}
	return stages
}

// discountHeldBack sees that a state which is held back makes no step safe.
func (s *stock) discountHeldBack() {
	var given uint64
	for _, source := range s.sources {
		if IsVouched(source.Snapshot) && !s.isHeldBack(source) {
			given = max(given, source.Snapshot.Step)
		}
	}
	s.safeStep, s.twiceStep, s.votedStep = min(s.safeStep, given), min(s.twiceStep, given), min(s.votedStep, given)
}

func hasSame(among []*pb.Snapshot, s *pb.Snapshot) bool {
	return slices.ContainsFunc(among, func(other *pb.Snapshot) bool { return Same(other, s) })
}
