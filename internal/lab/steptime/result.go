package steptime

import (
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

// The first steps fill the pipeline, and are left out of the timings.
const warmSteps = 3

// A Result is what a run has come to.
type Result struct {
	// FloorS is what the microbatches need of the slowest stage's trainers and lines, with no fault.
	FloorS float64
	// GapsS has the times between two outcomes.
	GapsS                          []float64
	Aborts, Entries, Fences, Moved int
	// Passes and Cells are in microbatches.
	Passes, Cells float64
	// These add up, over the steps, when half, nine in ten and all had got so far, from the step's opening.
	lastPass, handedIn, delivered [3]float64
	lifeS                         float64
}

// MeanS is the mean step.
func (r Result) MeanS() (mean float64) {
	for _, gapS := range r.GapsS {
		mean += gapS / float64(len(r.GapsS))
	}
	return mean
}

// LongestS is the longest gap.
func (r Result) LongestS() float64 { return slices.Max(r.GapsS) }

func (r Result) String() string {
	steps := float64(len(r.GapsS))
	mean := func(sums [3]float64) string {
		return fmt.Sprintf("%.1f/%.1f/%.1f", sums[0]/steps, sums[1]/steps, sums[2]/steps)
	}
	return fmt.Sprintf("mean step %.2f s, longest gap %.1f, floor %.1f; last pass %s, handed in %s, delivered %s, life %.1f; "+
		"%d aborts, %d fences, %d entries, %d cells moved, %.1f%% redone",
		r.MeanS(), r.LongestS(), r.FloorS, mean(r.lastPass), mean(r.handedIn), mean(r.delivered), r.lifeS/steps,
		r.Aborts, r.Fences, r.Entries, r.Moved, 100*(r.Passes/r.Cells-1))
}

// A try is what the world knows of an open step.
type try struct {
	openedAt, passes float64
	seats            []*node
	rounds           []round
	marks            map[*node]*marks
	hasHandIn        bool
}

// marks are the last times at which a node did something for a step.
type marks struct{ passed, handedIn, delivered, computedS float64 }

func (t *try) marksOf(n *node) *marks {
	if t.marks[n] == nil {
		t.marks[n] = &marks{}
	}
	return t.marks[n]
}

func (w *world) notePass(n *node, task worker.Task, share, tookS float64) {
	if t := w.tries[task.Key]; t != nil {
		m := t.marksOf(n)
		t.passes, m.passed, m.computedS = t.passes+share, w.now+tookS, m.computedS+tookS
	}
}

func (w *world) noteRecord(t *try, r step.Record) {
	for _, seating := range r.Seats {
		t.seats = append(t.seats, w.byID[seating.Worker])
	}
	for _, fence := range r.Fences {
		w.result.Fences++
		w.say("step %d fences %s for fault %d", r.Step, t.seats[fence.Seat-1], fence.Fault)
	}
	for _, yield := range r.Yields {
		w.result.Moved += yield.Cells.CountWithout()
		w.say("step %d takes %d cells from %s", r.Step, yield.Cells.CountWithout(), t.seats[yield.Seat-1])
	}
	for _, grant := range r.Grants {
		if w.now > t.openedAt {
			w.say("step %d   gives %d to %s", r.Step, grant.Cells.CountWithout(), t.seats[grant.Seat-1])
		}
	}
}

func (n *node) String() string {
	return fmt.Sprintf("%s (stage %d, %.1f/s)", n.Name, n.stage, n.work.Rate)
}

func (w *world) tally(r step.Record) {
	t, result := w.tries[r.Key], &w.result
	if r.Abort != nil {
		result.Aborts++
		w.say("step %d aborts: %s", r.Step, r.Abort.Detail)
	}
	if t == nil || r.Step <= min(warmSteps, uint64(w.Work.Rounds/2)) {
		return
	}
	result.GapsS, result.lifeS = append(result.GapsS, w.now-w.decidedAt), result.lifeS+w.now-t.openedAt
	result.Passes, result.Cells = result.Passes+t.passes, result.Cells+float64(w.Work.Stages*w.Work.Microbatches)
	w.say("step %d ENDS after a gap of %.1f s", r.Step, w.now-w.decidedAt)
	t.addQuantiles(w, "last pass", &result.lastPass, func(m *marks) float64 { return m.passed })
	t.addQuantiles(w, "handed in", &result.handedIn, func(m *marks) float64 { return m.handedIn })
	t.addQuantiles(w, "delivered", &result.delivered, func(m *marks) float64 { return m.delivered })
}

func (t *try) addQuantiles(w *world, phase string, sums *[3]float64, at func(*marks) float64) {
	var times []float64
	var last *node
	for _, n := range t.seats {
		if m := t.marks[n]; m != nil && at(m) > 0 {
			if times = append(times, at(m)-t.openedAt); last == nil || at(m) > at(t.marks[last]) {
				last = n
			}
		}
	}
	if last == nil {
		return
	}
	slices.Sort(times)
	own := [3]float64{times[len(times)/2], times[len(times)*9/10], times[len(times)-1]}
	for i := range sums {
		sums[i] += own[i]
	}
	w.say("    %s %.1f, the last %s, which computed for %.1f s", phase, own, last, t.marks[last].computedS)
}
