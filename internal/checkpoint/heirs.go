package checkpoint

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A newcomer may have a member's state for long before it can hand in, as in a pause. Nothing on its own disk shows whose
// bytes those are, so the conductor remembers that for when the member has gone.

const mostHeirlooms = 4

// Heirlooms returns those that are known of a stage, with any state that a key which has not trained shares with a better one.
// It reports whether there is a new one.
func (c Census) Heirlooms(stage uint32, known []*pb.Snapshot) (_ []*pb.Snapshot, isNews bool) {
	s := c.stock(stage)
	isOld := func(at *pb.Snapshot) bool { return at.Step+RecomputedSteps < s.changedAt }
	known = slices.DeleteFunc(slices.Clone(known), isOld)
	for _, h := range s.held {
		if h.Step == 0 || !h.Copied || h.holder.Archive || s.hasCounted(h.holder) || isOld(h.Snapshot) {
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

func hasSame(among []*pb.Snapshot, s *pb.Snapshot) bool {
	return slices.ContainsFunc(among, func(other *pb.Snapshot) bool { return Same(other, s) })
}
