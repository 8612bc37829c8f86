package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A round that has lost microbatches, and has no deadline left for their repair, is called off. It must not abort for that.

const mostCalledOff = 3

// lastsToFit is the least time for which a round has a whole deadline left.
func (w *world) lastsToFit() time.Duration { return w.deadline()/3 + 2*time.Second }

func (t *try) fencedIn(stage uint32) (count int) {
	for _, seat := range t.seats {
		if seat.Stage == stage {
			count += seat.fences
		}
	}
	return count
}

// noteRepair ends the clock of such a round. The next has a clock of its own.
func (j *judge) noteRepair(by *term, key stepKey) {
	t, clock := j.tries[key.step], j.clocks[key]
	switch {
	case t == nil || clock == nil:
	case j.isWhole(by, key):
		clock.fences = t.fencedIn(key.stage)
	case t.fencedIn(key.stage) > clock.fences && j.w.now-clock.firstHeardAt > j.w.lastsToFit():
		t.calledOffAt = j.w.now
		delete(j.clocks, key)
	}
}

// calledOffAt is when a round of the step last was, or 0.
func (j *judge) calledOffAt(step uint64) time.Duration {
	if t := j.tries[step]; t != nil {
		return t.calledOffAt
	}
	return 0
}

// checkCalledOff takes any receipt.
func (j *judge) checkCalledOff(r *pb.Receipt) {
	hasLost := slices.ContainsFunc(r.Repairs, func(repair *pb.Repair) bool { return repair.Cells > 0 })
	for i, ms := range r.CalledOffMs {
		if ran := time.Duration(ms) * time.Millisecond; !hasLost || i >= mostCalledOff || ran < j.w.lastsToFit() {
			j.violate(hardEnds, "step %d of stage %d has had a round called off after %v, for the repairs %v", r.Step, r.Stage, ran, r.Repairs)
		}
		j.w.tally.CalledOff++
	}
	mayCallOff := len(r.CalledOffMs) < mostCalledOff && j.w.liar == nil
	if strings.Contains(r.Aborted, "had not been computed again") && mayCallOff && j.hasWorkers(j.tries[r.Step]) {
		j.violate(commits, "step %d is aborted amid its repair, though every stage has a sound worker: %s", r.Step, r.Aborted)
	}
}
