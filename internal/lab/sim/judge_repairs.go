package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// What a pipeline's ledger says of its open steps: who may be fenced, when a stage has all its microbatches, and when a step may abort.

// Causes are those of a pipeline's aborts, as docs/protocol.md lists them.
var Causes = [...]string{"no worker", "refused twice", "mismatch", "round failed", "overdue", "tainted", "cancelled"}

// A PipelineTally counts a pipeline's steps, and what befell them.
type PipelineTally struct {
	// Steps were committed, and Repaired are those of them in which a seat was fenced. Folded counts their further contributions.
	Steps, Repaired, Folded int
	CalledOff               int // rounds
	Fences                  [pb.Fault_FAULT_CONTRADICTION + 1]int
	Aborted                 [len(Causes)]int
}

func (t *PipelineTally) add(other PipelineTally) {
	t.Steps, t.Repaired, t.Folded = t.Steps+other.Steps, t.Repaired+other.Repaired, t.Folded+other.Folded
	t.CalledOff += other.CalledOff
	for fault, count := range other.Fences {
		t.Fences[fault] += count
	}
	for cause, count := range other.Aborted {
		t.Aborted[cause] += count
	}
}

// A logbook is the judge's own reading of the entries.
type logbook struct {
	lastEntry uint64
	tries     map[uint64]*try // the last of each step
	// troubles are the faults that have struck each machine, and weather those that have struck several.
	troubles [mostMachines][]span
	weather  []span
}

// A try is a step from the entry that opens it.
type try struct {
	key      *pb.StepKey
	openedAt time.Duration
	seats    []*place
	skipped  []int
	fences   int
	// calledOffAt is when one of its rounds last was, or 0.
	calledOffAt time.Duration
}

// A place is a seat in a try.
type place struct {
	*pb.Entry_Seating
	isFenced bool
	fences   int
	// contributions are those that its fence spares, or else those that the conductor of heardIn has been told of.
	contributions []*pb.Contribution
	heardIn       uint64
}

// numbersIn reads the lengths of gaps and runs.
func numbersIn(lengths []uint32) (numbers []int) {
	next := 0
	for i, length := range lengths {
		for n := next; i%2 == 1 && n < next+int(length); n++ {
			numbers = append(numbers, n)
		}
		next += int(length)
	}
	return numbers
}

// entered checks an entry as it is stored.
func (j *judge) entered(e *pb.Entry, receipts []*pb.Receipt) {
	w := j.w
	if j.lastEntry++; e.Number != j.lastEntry {
		j.violate(oneOutcome, "entry %d follows entry %d", e.Number, j.lastEntry-1)
	}
	if first := e.Records[0]; (first.Commits || first.Abort != nil) != (receipts != nil) {
		j.violate(oneOutcome, "entry %d ends a step without its receipts, or has receipts and ends none", e.Number)
	}
	for _, r := range e.Records {
		if r.Key.Entry == e.Number {
			j.tries[r.Key.Step] = &try{key: r.Key, openedAt: w.now}
			for stage := range w.settings.Stages {
				delete(j.clocks, stepKey{stage, r.Key.Step})
			}
			j.checkPlanOf(r.Key.Step)
		}
		t := j.tries[r.Key.Step]
		if t == nil || t.key.Entry != r.Key.Entry {
			continue // it ends before it was opened
		}
		for _, seating := range r.Seats {
			t.seats = append(t.seats, &place{Entry_Seating: seating})
		}
		t.skipped = append(t.skipped, numbersIn(r.Skipped)...)
		w.say("ledger", "stores entry %d: %s", e.Number, w.describeRecord(r, t))
		for _, fence := range r.Fences {
			seat := t.seats[fence.Seat-1]
			seat.isFenced, seat.contributions, t.fences = true, fence.Spared, t.fences+1
			seat.fences++
			w.tally.Fences[fence.Fault]++
			j.checkFence(t, seat, fence.Fault)
		}
	}
}

// checkPlanOf holds that an open step is under the plan in force, after each write. Trainers would only compute it again, so no
// other rule need notice.
func (j *judge) checkPlanOf(step uint64) {
	if inForce := j.w.ledger.planFor(step).GetVersion(); j.isOpen(step) && j.tries[step].key.Plan != inForce {
		j.violate(plansInOrder, "step %d is open under plan %d, and plan %d is in force", step, j.tries[step].key.Plan, inForce)
	}
}

func (w *world) describeRecord(r *pb.Entry_Record, t *try) string {
	if w.transcript == nil {
		return ""
	}
	words := []string{fmt.Sprintf("step %d under plan %d on step %d", r.Key.Step, r.Key.Plan, r.Key.Base)}
	name := func(seat uint32) string { return fmt.Sprintf("%s#%d", w.nameOf(t.seats[seat-1].Id), seat) }
	for _, fence := range r.Fences {
		words = append(words, fmt.Sprintf("fences %s (%v, spares %d)", name(fence.Seat), fence.Fault, len(fence.Spared)))
	}
	for _, share := range r.Yields {
		words = append(words, fmt.Sprintf("releases %s from %v", name(share.Seat), numbersIn(share.Cells)))
	}
	for _, share := range r.Grants {
		words = append(words, fmt.Sprintf("grants %s %v", name(share.Seat), numbersIn(share.Cells)))
	}
	return strings.Join(append(words, marked([]mark{
		{len(r.Skipped) > 0, fmt.Sprint("skips ", numbersIn(r.Skipped))}, {r.Commits, "commits"}, {r.Abort != nil, "aborts: " + r.Abort.GetCause()},
		{r.Doom != nil, "is doomed"},
	})...), ", ")
}

// noteAccounts takes a report that the conductor in office has heard.
func (j *judge) noteAccounts(by *term, work *pb.WorkReport) {
	for _, account := range work.GetSteps() {
		t := j.tries[account.Key.Step]
		if t == nil || t.key.Entry != account.Key.Entry {
			continue
		}
		if seat := t.seats[account.Seat-1]; !seat.isFenced && (seat.heardIn != by.epoch || len(account.Contributions) > len(seat.contributions)) {
			seat.contributions, seat.heardIn = account.Contributions, by.epoch
		}
	}
}

// isWhole reports whether a conductor knows of contributions with all of a stage's microbatches.
func (j *judge) isWhole(by *term, key stepKey) bool {
	t := j.tries[key.step]
	if !j.isOpen(key.step) {
		return false
	}
	lacking := j.w.visits(key.stage) * (int(j.w.settings.Pipeline.Microbatches) - len(t.skipped))
	for _, seat := range t.seats {
		if seat.Stage == key.stage && (seat.isFenced || seat.heardIn == by.epoch) {
			for _, c := range seat.contributions {
				lacking -= len(numbersIn(c.Cells))
			}
		}
	}
	return lacking <= 0
}

// isOpen reports whether an entry has opened a step that is not decided.
func (j *judge) isOpen(step uint64) bool { return j.tries[step] != nil && !j.isVoid(j.tries[step]) }

// isVoid is true of a try that was open when an earlier step aborted.
func (j *judge) isVoid(t *try) bool {
	for step := t.key.Base + 1; step < t.key.Step; step++ {
		if j.w.ledger.receipt(0, step).GetAborted() != "" {
			return true
		}
	}
	return false
}

// visits is how often a microbatch comes to a stage.
func (w *world) visits(stage uint32) int {
	if stage == 0 {
		return 1 + w.positions() - int(w.settings.Stages)
	}
	return 1
}

// isRepaired reports whether a seat has been fenced in a pipeline's step.
func (j *judge) isRepaired(step uint64) bool { return j.tries[step] != nil && j.tries[step].fences > 0 }

// checkCells holds what a receipt says of a member's microbatches against what its trainer has summed.
func (j *judge) checkCells(name string, m *pb.Receipt_Member, finished []pass) {
	if !j.w.isPipelined() {
		return
	}
	var listed, summed []int
	for _, c := range m.Contributions {
		listed = append(listed, numbersIn(c.Cells)...)
	}
	for _, at := range finished {
		summed = append(summed, int(at.microbatch)+at.stage/int(j.w.settings.Stages)*int(j.w.settings.Pipeline.Microbatches))
	}
	if slices.Sort(summed); !slices.Equal(slices.Sorted(slices.Values(listed)), summed) {
		j.violate(countedOnce, "%s is listed with the cells %v, and has summed %v", name, listed, summed)
	}
	j.w.tally.Folded += len(m.Contributions) - 1
}

// noteFault takes one as it strikes.
func (j *judge) noteFault(m *machine, f fault, until time.Duration) {
	lasts := span{j.w.now, until}
	switch {
	case slices.Contains([]string{"a peer joins", "the coordinator is lost"}, f.name): // they cost no worker its seat
	case strings.HasPrefix(f.name, "@"):
		j.troubles[m.index] = append(j.troubles[m.index], lasts)
	default:
		j.weather = append(j.weather, lasts)
	}
}

// A fault may be felt for this long after its end.
const echoesFor = 5 * time.Second

func anySince(spans []span, since time.Duration) bool {
	return slices.ContainsFunc(spans, func(s span) bool { return s.to+echoesFor > since })
}

// isSpared reports whether no fault can have touched a machine since some time.
func (j *judge) isSpared(m *machine, since time.Duration) bool {
	isHindered := slices.ContainsFunc(m.handicaps, func(h handicap) bool { return h.to+echoesFor > since })
	isRogue := j.w.rogue != nil && j.w.rogue.machine == m
	return m.peer != nil && !m.gone && !isRogue && !m.isForger() && !isHindered && !anySince(j.troubles[m.index], since) && !anySince(j.weather, since)
}

// checkFence holds that no honest worker is taken for a liar, and that outside storms only those whom a fault has struck are fenced.
func (j *judge) checkFence(t *try, seat *place, fault pb.Fault) {
	w, m := j.w, j.w.byID[seat.Id]
	switch {
	case w.liar != nil:
	case fault == pb.Fault_FAULT_CONTRADICTION:
		j.violate(countedOnce, "%s is fenced in step %d for a contradiction, though it is honest", m.name, t.key.Step)
	case fault == pb.Fault_FAULT_FAILURE && m.script().ignoresRepeats: // it gives its sum up when a neighbour needs a pass again
	case w.story == Hangs && fault == pb.Fault_FAULT_FAILURE && j.hangsWithItsStage(t, seat):
		j.violate(nobodyLeft, "%s is fenced in step %d after a hang of %v, though nobody could do its work sooner", m.name, t.key.Step, w.now-m.habits.hungAt)
	case fault == pb.Fault_FAULT_FAILURE && m.peer != nil && m.peer.disagreedAfter+1 == w.ledger.openStep(0) && w.tally.Mishaps > 0: // its save has met a wrong one
	case w.climate == hiccups && w.now > warmUp, w.climate != stormy && w.now > warmUp && j.isSpared(m, t.openedAt):
		j.violate(nobodyLeft, "%s is fenced in step %d amid mere %s: %v", m.name, t.key.Step, w.climate, fault)
	}
}

// hangsWithItsStage reports whether a seat's trainer has hung for less than half the deadline, with a task, as have all others of its stage.
func (j *judge) hangsWithItsStage(t *try, seat *place) bool {
	const noticedIn = 2 * time.Second
	w := j.w
	hangs := func(id uint64) bool {
		p := w.running(id)
		return p != nil && p.startedAt < t.openedAt && p.trainer.busy && p.habits.hungAt+noticedIn < w.now && w.now < p.habits.hungUntil && p.habits.hungUntil != never
	}
	hasContributed := func(other *place) bool { return other.Stage == seat.Stage && len(other.contributions) > 0 }
	isSound := func(id uint64) bool { return !hangs(id) }
	return w.now-w.byID[seat.Id].habits.hungAt < max(w.deadline()/2, 2*noticedIn) && !slices.ContainsFunc(t.seats, hasContributed) &&
		!slices.ContainsFunc(w.ledger.placed(int(seat.Stage), t.key.Step), isSound)
}

// checkAbort wants a reason in the world for an abort's cause.
func (j *judge) checkAbort(receipts []*pb.Receipt) {
	w, step, cause := j.w, receipts[0].Step, receipts[0].Cause
	known := slices.Index(Causes[:], cause)
	if known < 0 {
		j.violate(allOrNone, "step %d is aborted as %q, which is no cause", step, cause)
	}
	w.tally.Aborted[known]++
	var why string
	for _, r := range receipts {
		if strings.Contains(r.Aborted, "in every stage or in none") {
			w.tally.Vetoed++
		} else {
			why = r.Aborted
		}
	}
	switch {
	case w.story == Churn:
		j.violate(commits, "step %d is aborted (%s), though every stage has kept most of its workers: %s", step, cause, why)
	case w.liar != nil:
	case cause == "mismatch" && (w.rogue == nil || !w.rogue.badSteps[step]):
		j.violate(commits, "step %d is aborted for its weights, which are all true: %s", step, why)
	case cause == "no worker" && j.isOpen(step) && j.hasWorkers(j.tries[step]):
		j.violate(commits, "step %d is aborted, though every stage has a sound worker: %s", step, why)
	}
}

// hasWorkers reports whether each stage has a seat that nothing has hindered, and whose trainer could contribute again.
func (j *judge) hasWorkers(t *try) bool {
	for stage := range j.w.settings.Stages {
		isSound := func(seat *place) bool {
			m := j.w.byID[seat.Id]
			return seat.Stage == stage && !seat.isFenced && m.id == seat.Id && !m.script().handsInOnce && j.isSpared(m, t.openedAt) && !m.peer.leaving &&
				!slices.Contains(j.w.revoked, seat.Id) && j.isSound(seat.Id, &pb.Receipt{Stage: stage, Step: t.key.Step})
		}
		if !slices.ContainsFunc(t.seats, isSound) {
			return false
		}
	}
	return true
}
