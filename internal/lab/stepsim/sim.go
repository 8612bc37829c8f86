package stepsim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/step"
)

// The first steps fill the pipeline, and are left out of the timings.
const warmSteps = 3

// A Tally is what a run has come to. Runs add up.
type Tally struct {
	Faults, Takeovers, LateWrites, Fences, Yields int
	Commits, Shortened                            int
	Aborts                                        map[step.Cause]int

	// These are from the end of step warmSteps.
	Seconds, LongestGapS                float64
	Steps, Microbatches                 int
	Contributions, LaterContributions   int
	Passes, Cells                       float64
	Entries, EntryBytes, ReceiptBytes   int
	Orders, Reports, Requests, MostKept int
	// LeaderTime is what the leader's core has taken, by the real clock.
	LeaderTime time.Duration
}

// Run returns the first promise that is broken, if any. The log may be nil.
func Run(setup Setup, log io.Writer) (Tally, error) { return newWorld(setup, log).play() }

func newWorld(setup Setup, log io.Writer) *world {
	return &world{
		Setup: setup, log: log, chance: rand.New(rand.NewPCG(setup.Seed, 1)), fate: rand.New(rand.NewPCG(setup.Seed, 2)),
		byID: map[step.Worker]*node{}, tries: map[step.Key]*try{}, tally: Tally{Aborts: map[step.Cause]int{}}, floorS: setup.FloorS(),
	}
}

func (w *world) play() (Tally, error) {
	err := catch(w.run)
	if err != nil {
		err = fmt.Errorf("at %.2f s: %w", w.now, err)
	}
	return w.tally, err
}

type world struct {
	Setup
	log io.Writer
	// fate draws only the faults, so that two runs of a seed have the same ones whatever else differs.
	chance, fate *rand.Rand
	now, floorS  float64
	events       events
	scheduled    uint64

	slots []*node // each machine's latest
	nodes []*node
	byID  map[step.Worker]*node

	leader *leader // nil between two
	ledger []step.Entry
	// resume is where a new leader begins to read.
	resume    [2]uint64
	tries     map[step.Key]*try
	decided   uint64
	decidedAt float64
	tally     Tally
}

// A try is what the world knows of an open step.
type try struct {
	rounds            []round
	passes, countedAt float64
	absences          int
	refusals          int
	// leftOut counts, by microbatch, the times that a trainer has.
	leftOut               map[int]int
	isDoomed, isShortened bool
}

type timedEvent struct {
	at     float64
	number uint64
	do     func()
}

type events []timedEvent

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(timedEvent)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || (e[i].at == e[j].at && e[i].number < e[j].number)
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (w *world) after(seconds float64, do func()) {
	w.scheduled++
	heap.Push(&w.events, timedEvent{w.now + seconds, w.scheduled, do})
}

// every repeats something for as long as it returns true.
func (w *world) every(seconds float64, do func() bool) {
	var again func()
	again = func() {
		if do() {
			w.after(seconds, again)
		}
	}
	w.after(seconds*w.chance.Float64(), again)
}

// send lets a message arrive after a delay, or never, or twice, or much later.
func (w *world) send(seconds float64, arrive func()) {
	const longestS = 4
	switch draw := w.chance.Float64(); {
	case draw < w.Mishaps:
	case draw < 2*w.Mishaps:
		w.after(seconds, arrive)
		fallthrough
	case draw < 3*w.Mishaps:
		w.after(seconds+longestS*w.chance.Float64(), arrive)
	default:
		w.after(seconds, arrive)
	}
}

func (w *world) say(format string, args ...any) {
	if w.log != nil {
		fmt.Fprintf(w.log, "%8.2f  %s\n", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) run() {
	w.resume, w.slots = [2]uint64{0, 1}, make([]*node, len(w.Machines))
	for slot := range w.Machines {
		w.start(slot)
	}
	w.elect()
	w.scheduleFaults()
	for w.decided < uint64(w.Steps) {
		event := heap.Pop(&w.events).(timedEvent)
		w.now = event.at
		if w.now-w.decidedAt > 600+4*w.Patience.Seconds() {
			violate("step %d stands still", w.decided+1)
		}
		event.do()
	}
}

// store has the ledger take an entry, if it is the next.
func (w *world) store(entry step.Entry) (isStored bool) {
	if entry.Number != uint64(len(w.ledger))+1 {
		return false
	}
	w.ledger = append(w.ledger, entry)
	judgeOrder(w.Rules, w.decided, entry)
	w.tally.Entries++
	for _, r := range entry.Records {
		w.say("entry %d: %s", entry.Number, describe(r))
		w.tally.Fences += len(r.Fences)
		for _, fence := range r.Fences {
			if fence.Fault == step.Absence { // which judgeAbsences has checked
				w.tries[r.Key].absences++
			}
		}
		w.tally.Yields += len(r.Yields)
		w.tally.EntryBytes += recordBytes(r)
		switch {
		case r.Entry == entry.Number:
			if plan, _, _ := w.Plan(r.Step, r.Base); plan.Plan != r.Plan {
				violate("step %d opens under another plan than its own", r.Step)
			}
			w.tries[r.Key] = &try{rounds: make([]round, w.Stages), leftOut: map[int]int{}}
		case r.Commit != nil || r.Abort != nil:
			w.decide(r)
		}
	}
	return true
}

func (w *world) decide(r step.Record) {
	t := &w.tally
	if try := w.tries[r.Key]; r.Commit != nil && !try.isShortened {
		for microbatch := range r.Commit.Missing.All() {
			if try.leftOut[microbatch] < 2 {
				violate("step %d does without microbatch %d, which another try might have done", r.Step, microbatch)
			}
		}
	}
	w.close(r.Key)
	if r.Abort != nil {
		t.Aborts[r.Abort.Cause]++
		var voided []step.Key
		for key := range w.tries {
			voided = append(voided, key)
		}
		slices.SortFunc(voided, func(a, b step.Key) int { return int(a.Entry) - int(b.Entry) })
		for _, key := range voided {
			w.close(key)
		}
	} else {
		w.count(r.Commit, w.rulesOf(r.Plan).Microbatches)
	}
	t.Steps++
	t.Seconds += w.now - w.decidedAt
	t.LongestGapS = max(t.LongestGapS, w.now-w.decidedAt)
	w.decided, w.decidedAt = r.Step, w.now
	if r.Step == warmSteps {
		*t = Tally{Faults: t.Faults, Takeovers: t.Takeovers, LateWrites: t.LateWrites, Fences: t.Fences, Yields: t.Yields, Commits: t.Commits, Shortened: t.Shortened, Aborts: t.Aborts}
	}
	for _, n := range w.slots {
		w.after(n.fromLeaderS()+applyS, func() { n.do(func() { n.state = max(n.state, r.Step) }) })
	}
}

func (w *world) count(receipt *step.Receipt, microbatches int) {
	t, missing := &w.tally, receipt.Missing.CountWithout()
	t.Commits++
	t.Shortened += min(1, missing)
	t.Microbatches += microbatches - missing
	t.ReceiptBytes += receiptBytes(receipt)
	for _, members := range receipt.Members {
		for i, c := range members {
			t.Contributions++
			t.Cells += float64(c.Cells.CountWithout())
			if i > 0 && members[i-1].Worker == c.Worker {
				t.LaterContributions++
			}
		}
	}
}

// close has the judge look at a step that is over, and forgets it.
func (w *world) close(key step.Key) {
	var sums []*sum
	for _, n := range w.nodes {
		sums = append(sums, n.trainer.sums...)
		n.trainer.sums = slices.DeleteFunc(n.trainer.sums, func(s *sum) bool { return s.key == key })
	}
	judge(w.rulesOf(key.Plan), storyOf(w.ledger, key), sums)
	w.tally.Passes += w.tries[key].passes
	delete(w.tries, key)
}
