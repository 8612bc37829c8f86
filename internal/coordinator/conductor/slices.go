package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/planner"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A change must show in the reports before the next is thought of.
const reviseEvery = 500 * time.Millisecond

func (s *stage) owns(seat *seat) bool {
	return slices.ContainsFunc(s.slices, func(slice allreduce.Slice) bool { return slice.Owner == seat.index })
}

func chunksOf(owner *seat, list []allreduce.Slice) (chunks int) {
	for _, slice := range list {
		if slice.Owner == owner.index {
			chunks += slice.To - slice.From
		}
	}
	return chunks
}

// hasOrphans reports whether some of the slices have an owner that cannot keep them.
func (s *stage) hasOrphans(list []allreduce.Slice) bool {
	return slices.ContainsFunc(list, func(slice allreduce.Slice) bool { return !s.mayOwn(s.peers[slice.Owner]) })
}

// reslice asks the planner who should own what: afresh before the first hand-in, and after it from how far the bytes have come.
func (s *stage) reslice(now time.Time, due bool) {
	settled, orphaned := s.round.IsSettled() && len(s.slices) > 0, s.hasOrphans(s.slices)
	if settled && (!orphaned || s.pacer.Takes.Rest <= commit.RoundTrips || !s.hasTimeToMove(now)) {
		return // stand-ins will do for what is left
	}
	seeksOwners := len(s.slices) == 0 && (due || s.changed || s.ownerlessAt.IsZero())
	lacksOwners := orphaned || s.hasOrphans(s.mirrors) || seeksOwners
	broken := s.round.IsRetrying() || lacksOwners
	var plan planner.Plan
	switch begun := s.hasBytesMoving(); {
	case !begun && (broken || s.changed || (due && (s.rehearsing() || s.isCut()))):
		plan = s.situation(now).Cut()
	case begun && !settled && (broken || s.isRevisionDue(now, due)) && s.hasTimeToMove(now):
		plan, s.revisedAt = s.withoutTheDoomed(s.situation(now)).Revise(), now
	case broken:
		plan = s.situation(now).Mend()
	default:
		return
	}
	s.wantsGuests = plan.WantsOwners() || slices.ContainsFunc(s.slices, func(slice allreduce.Slice) bool { return s.peers[slice.Owner].IsUnheard(now) })
	if plan.Layout == nil && (settled || (!broken && s.started())) {
		return
	}
	s.ownerlessAt = cmp.Or(s.ownerlessAt, now)
	if plan.Layout != nil {
		s.ownerlessAt = time.Time{}
		s.adoptCopies(plan)
	}
	s.setLayout(now, plan.Layout)
}

// isRevisionDue has a crowd look less often for gains where nothing has happened.
func (s *stage) isRevisionDue(now time.Time, due bool) bool {
	if s.crowded && !s.changed {
		return due && now.Sub(s.revisedAt) >= idlePaceEvery
	}
	return (due || s.changed) && now.Sub(s.revisedAt) >= reviseEvery
}

// adoptCopies has the mirrors get the parts that a plan asks for. No seat is taken off again within a round.
func (s *stage) adoptCopies(plan planner.Plan) {
	s.mirroredAll = plan.CopiesAll || (s.mirroredAll && s.started())
	for i, seat := range s.seats {
		seat.mirrored = plan.Copied[i] || (seat.mirrored && s.started())
	}
}

// mirroredSeats are those whose parts owners copy first. A peer that may be dead cannot wait for the next plan.
func (s *stage) mirroredSeats(now time.Time) []byte {
	if len(s.mirrors) == 0 {
		return nil
	}
	var seats vector.Set
	for _, seat := range s.seats {
		seat.mirrored = seat.mirrored || (s.started() && seat.mayBeDead(now))
		if seat.mirrored && seat.isMember() {
			seats.Add(seat.index)
		}
	}
	return seats.Append(nil)
}

func (s *stage) setLayout(now time.Time, layout forecast.Layout) {
	owners, mirrors := layout.Slices()
	if len(s.slices) == 0 {
		s.ownedAt = now
	}
	moved := !slices.Equal(owners, s.slices)
	isNew := moved || !slices.Equal(mirrors, s.mirrors)
	if !isNew && !s.round.IsRetrying() && s.started() {
		return
	}
	s.changed = s.changed || isNew
	wasToTake, was := s.outlook.End, s.slices
	s.route(now, layout)
	if !s.started() {
		return
	}
	if moved {
		s.disturbedAt = now
		s.log.Info("resliced", "stage", s.index, "step", s.step, "after", s.elapsed(now), "slices", len(owners),
			"was_to_take", seconds(wasToTake), "takes", seconds(s.outlook.End))
	}
	s.countUploads(now)
	for _, seat := range those(s.seats, func(seat *seat) bool { return chunksOf(seat, s.slices) < chunksOf(seat, was) }) {
		if s.hasFallenLink(seat) {
			seat.flush, seat.wasLightened = true, true // seconds of its line are taken up by the bytes of slices that it no longer owns
		}
		if s.up(seat).Full {
			seat.shedAt = now
		}
	}
	// A group that had no member or no owner at the first hand-in has its first slices only now.
	s.firstSlices = append(s.firstSlices, slices.DeleteFunc(s.messages(s.slices), func(slice *pb.Slice) bool {
		return slices.ContainsFunc(s.firstSlices, func(first *pb.Slice) bool { return first.Group == slice.Group })
	})...)
}
