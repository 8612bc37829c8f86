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
// The bytes of a key that has not trained are among those whatever its sketch, and are also listed as replayed if another key has saved that step.
func (c Census) lastOf(s *stock) (last, replayed []*pb.Source) {
	vouched := s.newest.GetSnapshot().GetStep()
	for _, source := range s.sources {
		isGiver := func(p Peer) bool { return p.ID == source.Snapshot.GivenBy && !p.Archive && s.hasSeated(p) }
		switch at := source.Snapshot; {
		case at.Step <= vouched || at.Step < s.changedAt || !slices.ContainsFunc(c.peers, isGiver):
		case !IsVouched(at):
			last = append(last, shortlist(source))
		case !s.isCredible(source):
			doubted := &pb.Source{Snapshot: WithSketch(Vouched(at, false), &pb.Sketch{}), Holders: source.Holders}
			if last = append(last, shortlist(doubted)); len(replayed) < MostUnvouched && len(s.saversOf(at.Step, at.GivenBy)) > 0 {
				replayed = append(replayed, shortlist(source))
			}
		}
	}
	slices.SortStableFunc(last, func(a, b *pb.Source) int { return cmp.Compare(b.Snapshot.Step, a.Snapshot.Step) })
	last = last[:min(len(last), MostUnvouched)]
	if trusted := s.trustedAt(vouched); trusted != nil {
		last = append(last, shortlist(trusted))
	}
	return last, replayed
}
