// Package message converts the types of packages step and worker to and from those that are sent and stored.
//
// Decoding never fails. What it gives may be false, which the cores must judge, but no set in it is wider than its step.
package message

import (
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
)

// mostCells is the width of a ring's first stage in the largest step that a run may have.
const mostCells = 2_000_000

// FromCells lists a set as the lengths of its gaps and runs, in turn.
func FromCells(set step.Set) (lengths []uint32) {
	end := 0
	for cell := range set.All() {
		if cell > end || lengths == nil {
			lengths = append(lengths, uint32(cell-end), 0)
		}
		lengths[len(lengths)-1]++
		end = cell + 1
	}
	return lengths
}

// ToCells undoes FromCells, and leaves out the cells from width on.
func ToCells(lengths []uint32, width int) (set step.Set) {
	limit, end := int64(min(width, mostCells)), int64(0)
	for ; len(lengths) >= 2 && end < limit; lengths = lengths[2:] {
		from := min(end+int64(lengths[0]), limit)
		end = min(from+int64(lengths[1]), limit)
		set.AddRange(int(from), int(end))
	}
	return set
}

// CountCells counts those of a list.
func CountCells(lengths []uint32) (count int) {
	for run := 1; run < len(lengths); run += 2 {
		count += int(lengths[run])
	}
	return count
}

// FromKey converts a key.
func FromKey(k step.Key) *pb.StepKey {
	return &pb.StepKey{Step: k.Step, Plan: k.Plan, Base: k.Base, Entry: k.Entry}
}

// ToKey takes nil for the zero key.
func ToKey(m *pb.StepKey) step.Key {
	return step.Key{Step: m.GetStep(), Plan: m.GetPlan(), Base: m.GetBase(), Entry: m.GetEntry()}
}

// FromShape converts a shape.
func FromShape(s step.Shape) *pb.StepShape {
	return &pb.StepShape{Stages: uint32(s.Stages), Microbatches: uint32(s.Microbatches), Ring: s.Ring}
}

// ToShape takes nil for the zero shape.
func ToShape(m *pb.StepShape) step.Shape {
	return step.Shape{Stages: int(m.GetStages()), Microbatches: int(m.GetMicrobatches()), Ring: m.GetRing()}
}

func fromShare(s step.Share) *pb.Share {
	return &pb.Share{Seat: uint32(s.Seat), Cells: FromCells(s.Cells)}
}

func toShares(list []*pb.Share, width int) []step.Share {
	return each(list, func(m *pb.Share) step.Share { return step.Share{Seat: int(m.Seat), Cells: ToCells(m.Cells, width)} })
}

// FromContribution leaves the peer out.
func FromContribution(c step.Contribution) *pb.Contribution {
	return &pb.Contribution{Life: c.Incarnation, Seat: uint32(c.Seat), Serial: c.Serial, Cells: FromCells(c.Cells), Weight: c.Weight}
}

// ToContribution takes the peer from the caller.
func ToContribution(m *pb.Contribution, peer uint64, width int) step.Contribution {
	id := step.ID{Worker: step.Worker{Peer: peer, Incarnation: m.Life}, Seat: int(m.Seat), Serial: m.Serial}
	return step.Contribution{ID: id, Cells: ToCells(m.Cells, width), Weight: m.Weight}
}

func each[From, To any](list []From, convert func(From) To) (converted []To) {
	for _, item := range list {
		converted = append(converted, convert(item))
	}
	return converted
}
