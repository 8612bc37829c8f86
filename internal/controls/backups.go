package controls

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Several backups may be under way, as when every coordinator makes one at the same hour. Each has a reservation of its own.

// Backups that are killed, or whose steps no archive has, leave theirs behind, so only the newest are kept.
const mostReservations = 8

func (c Change) isOfABackup() bool { return len(c.BackedUp)+len(c.BackingUp)+len(c.Releases) > 0 }

// reserved returns the reservations after the change. A whole backup ends those of earlier steps.
func (c Change) reserved(old *pb.Controls) (all []*pb.Span) {
	released, count := maps.Clone(c.Releases), map[uint32]int{}
	for _, span := range slices.Backward(slices.Concat(old.GetBackingUp(), spans(c.BackingUp))) {
		if released[span.Stage] == [2]uint64{span.FromStep, span.ToStep} {
			delete(released, span.Stage) // another backup may have reserved the same
		} else if span.ToStep >= c.BackedUp[span.Stage][0] && count[span.Stage] < mostReservations {
			all = append(all, span)
			count[span.Stage]++
		}
	}
	slices.Reverse(all)
	return all
}

// pinned returns the last backup's steps after the change. One that ends after a later one does not take its place.
func (c Change) pinned(old *pb.Controls) []*pb.Span {
	if len(c.BackedUp) == 0 {
		return old.GetBackedUp()
	}
	all := maps.Clone(c.BackedUp)
	for _, last := range old.GetBackedUp() {
		own := all[last.Stage]
		isReserved := func(s *pb.Span) bool { return s.Stage == last.Stage && s.FromStep <= own[0] && own[0] <= s.ToStep }
		switch {
		case last.ToStep <= own[0]:
		case slices.ContainsFunc(old.BackingUp, isReserved):
			all[last.Stage] = [2]uint64{min(own[0], last.FromStep), max(own[1], last.ToStep)}
		default:
			all[last.Stage] = [2]uint64{last.FromStep, last.ToStep}
		}
	}
	return spans(all)
}

// pinnedBefore returns the steps of the backup before the one that is pinned. A command may be killed before it says that it
// has succeeded, and the organiser then still counts on that one.
func pinnedBefore(old *pb.Controls, pinned []*pb.Span) []*pb.Span {
	if slices.EqualFunc(old.GetBackedUp(), pinned, func(a, b *pb.Span) bool { return proto.Equal(a, b) }) {
		return old.GetBackedUpBefore()
	}
	return old.GetBackedUp()
}

// IsOvertaken reports whether the controls that came of a change keep another backup's steps, and not all of the one which it names.
func (c Change) IsOvertaken(after *pb.Controls) bool {
	return slices.ContainsFunc(after.GetBackedUp(), func(kept *pb.Span) bool {
		own, isNamed := c.BackedUp[kept.Stage]
		return isNamed && (kept.FromStep > own[0] || kept.ToStep < own[1])
	})
}

// Pins returns a stage's steps of the last backup, or nil, and its reservations. The controls may be nil.
func Pins(of *pb.Controls, stage uint32) (last *pb.Span, reserved []*pb.Span) {
	isOthers := func(span *pb.Span) bool { return span.Stage != stage }
	return spanOf(of.GetBackedUp(), stage), slices.DeleteFunc(slices.Clone(of.GetBackingUp()), isOthers)
}

// PinBefore returns a stage's steps of the backup before the last, or nil.
func PinBefore(of *pb.Controls, stage uint32) *pb.Span { return spanOf(of.GetBackedUpBefore(), stage) }

func spanOf(all []*pb.Span, stage uint32) *pb.Span {
	if i := slices.IndexFunc(all, func(span *pb.Span) bool { return span.Stage == stage }); i >= 0 {
		return all[i]
	}
	return nil
}

func spans(byStage map[uint32][2]uint64) (all []*pb.Span) {
	for _, stage := range slices.Sorted(maps.Keys(byStage)) {
		all = append(all, &pb.Span{Stage: stage, FromStep: byStage[stage][0], ToStep: byStage[stage][1]})
	}
	return all
}
