package registrar

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// To be newer does not make a checkpoint a replacement: wrecked steps can commit for any number of intervals. So the best stay too.

// A step's loss is that of the state before it, so the very best may have been wrecked by its own step. The other then was not.
const bestKept = 2

// noteStanding has a record say how training stood in its step.
func (l *line) noteStanding(record *pb.Checkpoint) {
	for _, s := range l.members {
		if receipt := s.receipts[record.Step]; receipt != nil {
			record.Loss, record.Norm = cmp.Or(record.Loss, receipt.Totals().GetLoss()), max(record.Norm, receipt.Scale.GetNorm())
		}
	}
}

// byMerit puts the lowest loss first. Without losses, it goes by how large the gradients had been until then. The newer of equals is better.
func byMerit(a, b *pb.Checkpoint) int {
	orWorst := func(figure float64) float64 { return cmp.Or(figure, math.Inf(1)) }
	return cmp.Or(cmp.Compare(orWorst(a.Loss), orWorst(b.Loss)), cmp.Compare(orWorst(a.Norm), orWorst(b.Norm)), cmp.Compare(b.Step, a.Step))
}

// chooseBest takes those of the whole run, and of the present edition, whose data may be harder. One that nobody has just now keeps
// its place, as its holder may return, and the next best is kept beside it.
func (s *stage) chooseBest() {
	ranked, held := slices.SortedFunc(slices.Values(s.present), byMerit), s.heldSteps()
	s.best = nil
	for _, from := range []uint64{0, s.view.Controls.GetEdition().GetFirstStep()} {
		named, had := 0, 0
		for _, record := range ranked {
			if record.Step < from || had == bestKept {
				continue
			}
			isHad := slices.Contains(held, record.Step) || s.isArchived(record.Step)
			named++
			if isHad {
				had++
			}
			if isHad || named <= bestKept {
				s.best = append(s.best, record.Step)
			}
		}
	}
	slices.Sort(s.best)
	s.best = slices.Compact(s.best)
}

// Best has the steps of the checkpoints that an archive is to keep of a stage, whatever their age.
func (r *Registrar) Best(stage int) []uint64 { return r.stages[stage].best }

// hasRoomForBest is false of a disk that would fill, and so stop the run.
func (s *stage) hasRoomForBest(standing *pb.Standing) bool {
	return !standing.Full && allows(standing, s.neededBytes()+uint64(len(s.bestListed))*s.stateBytes())
}
