package warrant

import (
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint/alarm"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Weights are what a stage's replicas have shown of the states behind a step.
type Weights struct {
	// Tally is of the state after the last step. Before is the sketch that won in that step, and Earlier in the one before. They may be nil.
	Tally           alarm.Tally
	Before, Earlier *pb.Sketch
	// LacksSecond says that the run is in production, and that the winners share one computer.
	LacksSecond bool
	Replicas    []Replica
}

// A Replica is one seat's part in the step.
type Replica struct {
	ID   uint64
	Name string
	// Vote may be nil. Counts says that the result has a gradient of it, and IsUnsketched that this is known to have come without a sketch.
	Vote                 *pb.Sketch
	Counts, IsUnsketched bool
	Passes               Passes
}

// Passes are those that a pipeline's worker may have run. Their outputs are in other stages' sums, whatever has become of its own,
// and even if it has only repeated them for a repair.
type Passes struct {
	// These are the states on which it was cleared to run them: that after the last step and, with overlap, the two before.
	OnLatest, OnBefore, OnEarlier []*pb.Sketch
	// MayBeOnVote says that some may have been on the state with which it votes, whichever that is.
	MayBeOnVote bool
	// AreUnshown says that it has shown no state, and will not.
	AreUnshown bool
	// AreRevoked says that their worker is.
	AreRevoked bool
}

// Weigh returns the objection to a step that rests on weights which have not won, or nil. It is final if passes were run on such.
func Weigh(w Weights) *Objection {
	for _, r := range w.Replicas {
		if why := w.WhySpoilt(r); why != "" {
			return &Objection{Why: why, IsFinal: true}
		}
	}
	t := w.Tally
	isOutvoted := func(r Replica) bool { return r.Counts && !alarm.Has(t.Winner, r.ID) }
	isUnheard := func(r Replica) bool { return r.Counts && r.Vote == nil && !r.IsUnsketched } // but by an earlier leader
	switch {
	case t.Winner == nil && (t.Tied || !t.Settled && len(t.Camps) > 0 || w.Before != nil && slices.ContainsFunc(w.Replicas, isUnheard)):
		return &Objection{Why: "no state of the stage's weights had a majority: see which replicas were late"}
	case t.Winner == nil: // its trainers send no sketches
		return nil
	case slices.ContainsFunc(w.Replicas, isOutvoted):
		return &Objection{Why: "a member's weights were not the stage's, and the result was not made again without it"}
	case w.LacksSecond:
		return &Objection{Why: "only one computer had shown the stage's weights, and a production run needs two: add a volunteer, or run the script in the archive"}
	}
	return nil
}

// WhySpoilt is empty unless a replica's passes keep every stage from applying the step.
func (w Weights) WhySpoilt(r Replica) string {
	switch {
	case r.Passes.AreRevoked:
		return fmt.Sprintf("%s was revoked, and its microbatches were in every stage's gradient", r.Name)
	case w.HasStrayed(r) || r.Passes.MayBeOnVote && w.IsOutvoted(r):
		return fmt.Sprintf("%s did microbatches on other weights than its stage's, which spoils every stage's gradient: "+
			"it reloads; if that recurs, check its training loop and its hardware", r.Name)
	case r.Passes.AreUnshown && w.Tally.Winner != nil:
		return fmt.Sprintf("%s did microbatches on weights that nobody could check: have its trainer send its sketch with `pipeline` too", r.Name)
	}
	return ""
}

// IsOutvoted reports whether a replica has shown another state than the winners.
func (w Weights) IsOutvoted(r Replica) bool {
	return w.Tally.Winner != nil && r.Vote != nil && !alarm.Has(w.Tally.Winner, r.ID)
}

// HasStrayed reports whether a replica was cleared on a state that has not won. A winner's own may be at the edge of its camp's tolerance.
func (w Weights) HasStrayed(r Replica) bool {
	isOld := func(used *pb.Sketch) bool { return differ(used, w.Before) }
	isOlder := func(used *pb.Sketch) bool { return differ(used, w.Earlier) }
	isNew := func(used *pb.Sketch) bool {
		return differ(used, w.Tally.Winner.GetSketch()) && (!alarm.Has(w.Tally.Winner, r.ID) || differ(used, r.Vote))
	}
	return slices.ContainsFunc(r.Passes.OnEarlier, isOlder) || slices.ContainsFunc(r.Passes.OnBefore, isOld) || slices.ContainsFunc(r.Passes.OnLatest, isNew)
}

func differ(a, b *pb.Sketch) bool { return a != nil && b != nil && drift.Between(a, b).Diverged() }

func restsOnSoundWeights(s Stage) *Objection { return Weigh(s.Weights) }
