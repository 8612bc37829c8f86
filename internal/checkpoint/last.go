package checkpoint

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// MostUnvouched is how many states of a stage an archive keeps that nothing has borne out.
const MostUnvouched = 4

// lastOf lists what an archive should have if a stage ended now: its newest state that is vouched for, and any later ones
// that its seats have saved. Nobody may be left to bear those out, and then only the organiser can choose among them.
func (c Census) lastOf(s *stock) (last []*pb.Source) {
	vouched := s.newest.GetSnapshot().GetStep()
	for _, source := range s.sources {
		isGiver := func(p Peer) bool { return p.ID == source.Snapshot.GivenBy && !p.Archive && s.hasSeated(p) }
		if at := source.Snapshot; !IsVouched(at) && at.Step > vouched && slices.ContainsFunc(c.peers, isGiver) {
			last = append(last, shortlist(source))
		}
	}
	slices.SortStableFunc(last, func(a, b *pb.Source) int { return cmp.Compare(b.Snapshot.Step, a.Snapshot.Step) })
	last = slices.DeleteFunc(last[:min(len(last), MostUnvouched)], func(source *pb.Source) bool { return source.Snapshot.Step < s.changedAt })
	if trusted := s.trustedAt(vouched); trusted != nil {
		last = append(last, shortlist(trusted))
	}
	return last
}
