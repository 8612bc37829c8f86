package crew

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A Worker is a peer as its stage's round has ended.
type Worker struct {
	*Stint
	ID, PresentLife uint64
	Name            string
	Stage           int
	// Shift is its account of the step, or nil.
	Shift  *pb.Shift
	Weight float64
	// Sum is what the stage's average has from it, of the step's Microbatches. It may be nil.
	Sum          *pb.Sum
	Microbatches uint32

	IsMember, DidMicrobatches bool
	// Blame is what an inquiry has found of its weight, or nil.
	Blame *Blame
}

// Backward has the microbatches whose backward pass counts.
func (w Worker) Backward() vector.Set { return pipeline.FromGaps(w.Sum.GetBackward(), w.Microbatches) }

// Losses has those whose loss counts, in the first stage of a ring.
func (w Worker) Losses() vector.Set { return pipeline.FromGaps(w.Sum.GetLosses(), w.Microbatches) }

// A Batch is the microbatches in a stage's average.
type Batch struct {
	vector.Set
	// Overlapping are two workers that count the same one, or nil.
	Overlapping []Worker
}

// Join unites one kind of set over a stage's workers.
func Join(workers []Worker, setOf func(Worker) vector.Set) (batch Batch) {
	for _, w := range workers {
		own := setOf(w)
		if batch.Overlapping == nil && own.Intersect(batch.Set).CountWithout() > 0 {
			overlaps := func(other Worker) bool { return own.Intersect(setOf(other)).CountWithout() > 0 }
			batch.Overlapping = []Worker{workers[slices.IndexFunc(workers, overlaps)], w}
		}
		batch.AddAll(own)
	}
	return batch
}

// NoteSum keeps the first word on what a hand-in is made of, as a later life of the peer may offer it again and not know.
func (s *Stint) NoteSum(handIn uint64, sum *pb.Sum) {
	if s.SumOf(handIn) == nil {
		s.handIn, s.sum = handIn, sum
	}
}

// SumOf is nil if nobody has said what the hand-in is made of.
func (s *Stint) SumOf(handIn uint64) *pb.Sum {
	if s.handIn != handIn {
		return nil
	}
	return s.sum
}

// A stage's record names at most so many microbatches, to fit a write. The next leader must hear the others from their peers, or abort.
const mostRecorded = 1 << 14

// ToRecord is what the next leader is to be left.
func (c *Crew) ToRecord() *pb.Passage {
	passage, named := pb.ShallowCopy(c.Recorded), 0
	for _, id := range c.IDs {
		stint := c.Stints[id]
		if named += len(stint.sum.GetBackward()) + len(stint.sum.GetLosses()); stint.sum != nil && named <= mostRecorded {
			passage.Shares = append(passage.Shares, &pb.Passage_Share{Id: id, HandIn: stint.handIn, Sum: stint.sum})
		}
	}
	return passage
}
