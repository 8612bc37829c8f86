package checkpoint

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A replica that has drifted is offered a snapshot that is at most this many steps old, so that it still has the results since.
const freshSteps = 2

// IsVouched reports whether a snapshot may be taken for the stage's state. One that was saved with a sketch may not
// until its holder has compared that with the next receipt's, or most of those who saved the same step agree with it.
func IsVouched(s *pb.Snapshot) bool { return s.Sketch == nil }

// isDoubted reports whether a snapshot's holder came to a wrong state from it, and so has given it an empty sketch.
func isDoubted(s *pb.Snapshot) bool { return s.Sketch != nil && len(s.Sketch.Parts) == 0 }

// isDisputed reports whether a snapshot may be the wrong side of a tie, or a receipt speaks against it. Not even a stage's only
// replica may vouch for such a one.
func (s *stock) isDisputed(snapshot *pb.Snapshot) bool {
	return !IsVouched(snapshot) && (snapshot.Contradicted || (s.disputed > 0 && snapshot.Step <= s.disputed))
}

// WithSketch returns a copy of a snapshot that has another sketch. With none, it is vouched for.
func WithSketch(s *pb.Snapshot, sketch *pb.Sketch) *pb.Snapshot {
	copied := proto.CloneOf(s)
	copied.Sketch = sketch
	return copied
}

// A holding is one peer's copy of a snapshot.
type holding struct {
	*pb.Snapshot
	holder Peer
}

// vouchByVote lets the snapshots of one step vouch for each other, as the last step of a run has no next receipt.
// That takes two and most parties to any tie, or the one peer that is alone in a stage whose last step had no other.
func (s *stock) vouchByVote(held []holding, parties int, isAlone func(Peer) bool) {
	byStep := map[uint64][]*holding{}
	for i := range held {
		byStep[held[i].Step] = append(byStep[held[i].Step], &held[i])
	}
	for _, savers := range byStep {
		voters := slices.DeleteFunc(slices.Clone(savers), func(h *holding) bool { return drift.Check(h.Sketch) != nil })
		var votes []*pb.Sketch
		for _, h := range voters {
			votes = append(votes, h.Sketch)
		}
		needed := max(vouchers, parties/2+1)
		if len(voters) == 1 && isAlone(voters[0].holder) && !s.isDisputed(voters[0].Snapshot) { // outlasting the other side does not win a tie
			needed = 1
		}
		if camps := drift.Camps(votes); len(camps) > 0 && len(camps[0]) >= needed && 2*len(camps[0]) > len(savers) {
			reference := drift.Reference(votes, camps[0])
			for _, i := range camps[0] {
				// A joiner should not begin with another's drift. But at the end, the archive may reach no other copy.
				if drift.Between(votes[i], reference).Close() || voters[i].holder.Standing.Parting {
					voters[i].Snapshot = WithSketch(voters[i].Snapshot, nil)
				}
			}
		}
	}
}

// fresh returns what a replica that has drifted should load: the snapshot that it has begun to fetch, or else the
// newest that is close to the stage's reference. It is nil until there is one.
// A fetch that has brought nothing, from holders that nobody can dial, may never begin, and so binds nobody.
func (s *stock) fresh(standing *pb.Standing) (best *pb.Source) {
	begun := s.find(standing.GetFetching())
	if begun != nil && begun.Snapshot.Close && (begun.Holders[0].Address != "" || standing.FetchedBytes > 0) {
		return begun
	}
	for _, source := range s.sources {
		if at := source.Snapshot; at.Close && at.Step+freshSteps >= s.decided && at.Step > best.GetSnapshot().GetStep() {
			best = source
		}
	}
	return best
}
