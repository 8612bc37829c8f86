package sim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// That deaths cost a round nothing but time, and how much of that.

// An AttritionTally counts what only the attrition stories have.
type AttritionTally struct {
	Deaths int
	// Waits counts the rounds with deaths by their wait, in steps of a twentieth of the floor. The last has all longer ones.
	Waits [10 * waitsPerFloor]int
}

const waitsPerFloor = 20

func (t *AttritionTally) add(other AttritionTally) {
	t.Deaths += other.Deaths
	for i, n := range other.Waits {
		t.Waits[i] += n
	}
}

// WaitRatio is the wait, in floors, within which a share of the rounds ended.
func (t *AttritionTally) WaitRatio(share float64) float64 {
	return float64(quantile(t.Waits[:], share)) / waitsPerFloor
}

// quantile is how many of a histogram's first slots hold some share of its counts.
func quantile(counts []int, share float64) int {
	all, within := 0, 0
	for _, n := range counts {
		all += n
	}
	return 1 + slices.IndexFunc(counts, func(n int) bool { within += n; return float64(within) >= share*float64(all) })
}

// checkSurvivors sees that a round commits, and counts every peer that has lived through it. Only if the dead were
// most of the stage must it abort instead. checkShortfall sees that they were, and no survivor may be among the missing.
func (j *judge) checkSurvivors(r *pb.Receipt) {
	if r.Aborted != "" && !fellShort(r) {
		j.violate(commits, "step %d is aborted: %s", r.Step, r.Aborted)
	}
	for _, m := range j.w.machines {
		counts := slices.ContainsFunc(r.Members, func(in *pb.Receipt_Member) bool { return in.Id == m.id })
		if r.Aborted != "" { // it names no members
			counts = slices.Contains(j.w.ledger.placed(0, r.Step), m.id) && !slices.ContainsFunc(r.Dropped, func(d *pb.Drop) bool { return d.Id == m.id })
		}
		if !m.isEligible(r.Step) || counts {
			continue
		}
		why := "the plan has no place for it"
		if i := slices.IndexFunc(r.Dropped, func(d *pb.Drop) bool { return d.Id == m.id }); i >= 0 {
			why = r.Dropped[i].Detail
		}
		j.violate(nobodyLeft, "%s (%v) is sound, but left out of step %d: %s", m.name, m.kind, r.Step, why)
	}
}

// noteWait makes a round's wait last until now, if the peer is one that it waits for.
func (j *judge) noteWait(p *peer, step uint64) {
	if j.w.climate != deaths || step > j.w.attrition.rounds || !p.isEligible(step) {
		return
	}
	waits := &j.w.tally.Waits
	slot := func(until time.Duration) *int {
		return &waits[min(len(waits)-1, int(waitsPerFloor*(until-j.clocks[stepKey{0, step}].firstHeardAt)/j.w.attrition.floor))]
	}
	if earlier, counted := j.waitedUntil[step]; counted {
		*slot(earlier)--
	}
	j.waitedUntil[step] = j.w.now
	*slot(j.w.now)++
}
