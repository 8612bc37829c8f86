package sim

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Lagging is a training story without microbatches, in whose storm one stage falls far behind the others, and peers come and go.
const Lagging Story = "lagging"

// A lag holds back the trainers of one stage until the faults are over. The others go on until they are far ahead.
type lag struct {
	stage int
	by    time.Duration // each of its steps
}

const (
	laggingLasts = 60 * time.Second
	farBehindAt  = 15 * time.Second // about
	mostLag      = 30               // steps, which it must make up when the faults are over
)

func (w *world) lags(stage int) bool { return w.lag != nil && w.lag.stage == stage && w.now < w.calmAt }

func (w *world) brewLag() {
	w.lag.stage, w.lag.by = w.IntN(int(w.settings.Stages)), pick(w.dice, 2*time.Second, w.deadline()/2)
	late := func() time.Duration { return farBehindAt + w.upTo(laggingLasts-farBehindAt) }
	for range 1 + w.IntN(4) {
		kind := pick(w.dice, sleep, election, election, zombie, stall, changeOfMind, changeOfMind)
		at, lasts := pick(w.dice, writingPlan, storingPlan), w.upTo(pick(w.dice, time.Second, 8*time.Second))
		w.after(late(), func() {
			w.ambushes[at] = append(w.ambushes[at], func() { w.strike(kind, lasts) })
			w.strike(arrival, time.Second)
		})
	}
	for range w.IntN(3) {
		w.after(late(), func() {
			if ids := w.ledger.placed(w.lag.stage, w.ledger.openStep(w.lag.stage)); len(ids) > 1 {
				if p := w.running(pick(w.dice, ids...)); p != nil {
					w.strikeOne(p.machine, pick(w.dice, fault{"@ leaves", leave}, fault{"@ crashes", crash}), w.upTo(10*time.Second))
				}
			}
		})
	}
}

var changeOfMind = fault{"the last to join leaves", func(w *world, _ *machine, until time.Duration) {
	for _, m := range slices.Backward(w.machines) {
		if m.peer != nil {
			w.after(w.upTo(2*time.Second), func() { w.strikeOne(m, fault{"@ leaves", leave}, until-w.now+2*time.Second) })
			return
		}
	}
}}

// checkBegun lets a step abort for which nobody has handed in only if each of its peers has had its time, or can never do it.
// A pipeline's step is begun by any of its stages. A stage of one may skip to where it has more disks.
func (j *judge) checkBegun(r *pb.Receipt) {
	w := j.w
	ids := w.ledger.placed(int(r.Stage), r.Step)
	hasBegun := slices.ContainsFunc(ids, func(id uint64) bool {
		return len(j.offersOf(id, r)) > 0 || r.DropOf(id).GetReason() == pb.Drop_REASON_BAD_INPUT // its own peer may have refused it
	})
	if w.isPipelined() || r.Rollback() != nil || hasBegun || j.clocks[stepKey{r.Stage, r.Step}] != nil || j.skipsToHelp(r) {
		return
	}
	if strings.Contains(r.Aborted, "only one peer has its weights") {
		next := w.ledger.placed(int(r.Stage), math.MaxInt64)
		if staying := slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return !slices.Contains(next, id) }); w.hasState() && len(staying) <= 1 {
			return
		}
	}
	for _, id := range ids {
		m := w.byID[id]
		if m == nil || m.id != id || m.saidGoodbye || m.isForger() || slices.Contains(w.revoked, id) {
			continue
		}
		var lastStep uint64
		var last offer
		for key, offers := range j.offers {
			if key[0] == id && key[1] > lastStep {
				lastStep, last = key[1], offers[len(offers)-1]
			}
		}
		isSilent := r.DropOf(id).GetReason() == pb.Drop_REASON_SILENT
		if idle := w.now - last.at; lastStep > 0 && lastStep < r.Step && last.stage == r.Stage && idle < w.deadline() && (isSilent || r.DropOf(id) == nil) {
			j.violate(nobodyLeft, "step %d of stage %d is aborted before anybody began it, though %s trained there %v ago: %s", r.Step, r.Stage, m.name, idle, r.Aborted)
		}
	}
}
