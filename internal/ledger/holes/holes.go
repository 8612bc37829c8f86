// Package holes notes which of a stage's earlier steps a sum has yet to have. A recovery may go on without their receipts,
// and a witness bring those later. It is pure.
package holes

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// most bounds a record. Beyond it, the oldest are forgotten.
const most = 256

// Have reports whether a step is in one.
func Have(holes []*pb.Hole, stage uint32, step uint64) bool { return find(holes, stage, step) >= 0 }

func find(holes []*pb.Hole, stage uint32, step uint64) int {
	return slices.IndexFunc(holes, func(h *pb.Hole) bool { return h.Stage == stage && h.From <= step && step < h.To })
}

// Despite is as After, for a step of which the sum has had only a part. That is left in a hole.
func Despite(holes []*pb.Hole, last uint64, r *pb.Receipt) []*pb.Hole {
	if r.Step <= last {
		return holes
	}
	added := &pb.Hole{Stage: r.Stage, From: last + 1, To: r.Step + 1}
	if n := len(holes) - 1; n >= 0 && holes[n].To == added.From {
		added.From, holes = holes[n].From, holes[:n]
	}
	return slices.Concat(holes[max(0, len(holes)+1-most):], []*pb.Hole{added})
}

// After gives those of a sum that reaches to a last step, once it has had a receipt too, and whether that is new to it.
// They are in order. It changes none in place.
func After(holes []*pb.Hole, last uint64, r *pb.Receipt) (_ []*pb.Hole, isNew bool) {
	var rest []*pb.Hole
	add := func(from, to uint64) {
		if from < to {
			rest = append(rest, &pb.Hole{Stage: r.Stage, From: from, To: to})
		}
	}
	switch i := find(holes, r.Stage, r.Step); {
	case r.Step == last+1:
		return holes, true
	case r.Step > last:
		add(last+1, r.Step)
		holes = slices.Concat(holes, rest)
	case i >= 0:
		add(holes[i].From, r.Step)
		add(r.Step+1, holes[i].To)
		holes = slices.Concat(holes[:i], rest, holes[i+1:])
	default:
		return holes, false
	}
	return holes[max(0, len(holes)-most):], true
}
