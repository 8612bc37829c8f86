package wayback

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// mostBegun is more steps than a stage can have begun and not decided.
	mostBegun = 3
	// A fresh plan's number is the time in milliseconds, so that it is beyond those of a way back that nobody tells of. In case
	// the clock is slow, it is also so far beyond the highest that is known.
	planLeap = 1 << 10
)

// A Timeline has some of a run's plans, by version. Others may be missing between them.
type Timeline struct {
	Plans map[uint64]*pb.Plan
	// Ends has the step from which each has given way to the next version, where that is known.
	Ends map[uint64]uint64
}

// Ordered has the oldest first.
func (t Timeline) Ordered() []*pb.Plan {
	return slices.SortedFunc(maps.Values(t.Plans), func(a, b *pb.Plan) int { return cmp.Compare(a.Version, b.Version) })
}

// Reconcile drops the plans that an earlier recovery has made for steps which turn out to be decided, and then those that
// a later version begins before. Last has each stage's receipt, or nil.
func (t Timeline) Reconcile(last []*pb.Receipt) {
	var next *pb.Plan
	for _, plan := range slices.Backward(t.Ordered()) {
		refutes := func(r *pb.Receipt) bool {
			return r != nil && r.Plan < plan.Version && plan.FirstStepIn(int(r.Stage)) <= r.Step
		}
		if slices.ContainsFunc(last, refutes) || next != nil && next.FirstStep < plan.FirstStep {
			delete(t.Plans, plan.Version)
			continue
		}
		if end, isKnown := t.Ends[plan.Version]; next == nil {
			delete(t.Ends, plan.Version)
		} else if next.Version == plan.Version+1 || isKnown && end > next.FirstStep {
			t.Ends[plan.Version] = next.FirstStep
		}
		next = plan
	}
}

// A Restart is where a run goes on from.
type Restart struct {
	Settings *pb.Settings
	Controls *pb.Controls
	// Last has each stage's receipt, or nil.
	Last []*pb.Receipt
	// KnownPlan is the highest version that anybody has named.
	KnownPlan, ClockMs uint64
}

// Resume gives every open step a plan, and ends the timeline with a fresh one, whose number no lost plan has had.
// A run that has had no plan gets none.
func (t Timeline) Resume(from Restart) {
	var open []uint64
	var foremost *pb.Receipt
	known := from.KnownPlan
	for _, r := range from.Last {
		if r != nil {
			open, known = append(open, r.Step+1), max(known, r.Plan)
		}
		if r.GetStep() > foremost.GetStep() {
			foremost = r
		}
	}
	t.Reconcile(from.Last)
	plans, newest := t.Ordered(), &pb.Plan{}
	if len(plans) > 0 {
		newest = plans[len(plans)-1]
	} else if known == 0 {
		return
	}
	fresh := &pb.Plan{
		Version: max(max(known, newest.Version)+planLeap, from.ClockMs), FirstStep: foremost.GetStep() + 1,
		Stages: newest.Stages, Idled: newest.Idled, Controls: from.Controls,
	}
	if newest.FirstStep <= fresh.FirstStep+mostBegun { // or else steps are lost, and their plans would only stand in the way
		fresh.FirstStep = max(fresh.FirstStep, newest.FirstStep)
	}
	if t.Plans[fresh.Version] = fresh; len(plans) > 0 {
		t.Ends[newest.Version] = fresh.FirstStep
	}
	t.Reconcile(from.Last)
	if open == nil {
		open = []uint64{1}
	} else if len(open) < len(from.Last) { // a stage begins with the first plan that is kept
		open = append(open, t.Ordered()[0].FirstStep)
	}
	t.fillHoles(slices.Min(open), fresh, from.Settings, foremost)
}

// fillHoles lets a plan begin sooner where that of a step to come is missing. To stretch the one before would revive what
// the organiser has replaced.
func (t Timeline) fillHoles(hindmost uint64, fresh *pb.Plan, settings *pb.Settings, foremost *pb.Receipt) {
	var before *pb.Plan
	isRecounted := false
	for _, plan := range t.Ordered() {
		holeFrom, isKnown := t.Ends[before.GetVersion()]
		if !isKnown || before == nil {
			holeFrom = before.GetFirstStep()
		}
		isPulled := max(holeFrom, hindmost) < plan.FirstStep && plan.Version > 1
		if isRecounted = isRecounted || isPulled; isRecounted || plan == fresh {
			plan = proto.CloneOf(plan)
			t.Plans[plan.Version] = plan
			if isPulled {
				beginAt(plan, max(holeFrom, hindmost))
			}
			plan.Surplus = surplusOf(settings, before, plan, foremost)
		}
		if before != nil {
			t.Ends[before.Version] = holeFrom
			if plan.Version == before.Version+1 {
				t.Ends[before.Version] = plan.FirstStep
			}
		}
		before = plan
	}
}

func beginAt(plan *pb.Plan, step uint64) {
	plan.FirstStep = step
	for stage, first := range plan.StageFirstSteps {
		plan.StageFirstSteps[stage] = min(first, step)
	}
}

// surplusOf goes by the last receipt where it can, as that one's plan may not have come back.
func surplusOf(settings *pb.Settings, before, plan *pb.Plan, last *pb.Receipt) int64 {
	if last == nil || plan.FirstStep != last.Step+1 || last.Microbatches == 0 {
		return controls.Surplus(settings, before, plan)
	}
	return int64(last.MicrobatchesBefore + uint64(last.Microbatches) - last.Step*uint64(controls.Pipeline(settings, plan).GetMicrobatches()))
}
