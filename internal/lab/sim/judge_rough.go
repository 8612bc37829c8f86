package sim

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// That rough lines cost a round little more than they must.

const (
	keepingPace Promise = "rough lines cost no more than their floor"

	// A round may take this many floors, and a second for its round trips. That is looser than the lab's bars, since a
	// frame's head here is up to a tenth of its size.
	mostFloors = 1.75
	// The first rounds find out what the links can do.
	firstTimedRound = 3
)

// checkHouseholds sees that a round commits with everybody in it.
func (j *judge) checkHouseholds(r *pb.Receipt) {
	if r.Aborted != "" {
		j.violate(nobodyLeft, "step %d is aborted, though nothing has failed: %s", r.Step, r.Aborted)
	}
	for _, drop := range r.Dropped {
		j.violate(nobodyLeft, "%s is dropped from step %d, though nothing has failed: %s", j.w.nameOf(drop.Id), r.Step, drop.Detail)
	}
}

// checkPace is called as each member gets a result.
func (j *judge) checkPace(step uint64) {
	if j.w.climate != households || step < firstTimedRound {
		return
	}
	start := j.clocks[stepKey{0, step}].startedAt
	wait := j.w.now - start
	if wait < time.Duration(mostFloors*float64(j.w.roughFloor)) {
		return // no floor is lower than the steady one
	}
	if floor := j.w.floorFrom(start); wait > time.Duration(mostFloors*float64(floor))+time.Second {
		j.violate(keepingPace, "step %d took %v, which is %.2f times its floor", step, wait.Round(time.Millisecond), wait.Seconds()/floor.Seconds())
	}
}
