package replica

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A step that only one machine computes commits on that machine's sketch. Whoever applies it later holds that against its own,
// and marks its saves with the first step that was computed on other weights. Two machines that agree on that pause the run.

// noteBase takes the receipt of the step that the trainer is about to apply.
func (r *Replica) noteBase(receipt *pb.Receipt) {
	isRecorded := func(n *pb.Named) bool { return isSound(n) && n.GetSource().GetSnapshot().GetStep() >= r.astrayStep }
	if r.shelf.Rollbacks().Undid(r.astrayStep) || slices.ContainsFunc(r.shelf.Advice().GetCheckpoints(), isRecorded) {
		r.astrayStep = 0
	}
	if r.astrayStep == 0 && receipt.Aborted == "" && differ(r.lineage.sketches[receipt.Step-1], receipt.Sketch) {
		r.astrayStep = receipt.Step
	}
}

// Marked is the sketch, which may be nil, to store with the trainer's save of a step.
func (r *Replica) Marked(step uint64, sketch *pb.Sketch) *pb.Sketch {
	if sketch == nil || r.astrayStep > step {
		return sketch
	}
	return &pb.Sketch{Parts: sketch.Parts, AstrayStep: r.astrayStep}
}
