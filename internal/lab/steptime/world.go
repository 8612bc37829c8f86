package steptime

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/commonweal/swarmweave/internal/step"
)

type world struct {
	Setup
	log io.Writer
	// fate draws only the faults, so that a seed has the same ones whatever else differs.
	chance, fate *rand.Rand
	now, flowS   float64
	agenda       agenda
	scheduled    uint64

	slots []*node // each machine's latest
	byID  map[step.Worker]*node

	leader    *leader // nil between two
	ledger    []step.Entry
	resume    [2]uint64 // where a new leader begins to read
	tries     map[step.Key]*try
	decided   uint64
	decidedAt float64
	applied   uint64 // the last step that trainers have had time to apply
	result    Result
}

// Run plays a scenario. The log may be nil.
func Run(setup Setup, log io.Writer) (Result, error) {
	const longestS = 600
	w := &world{
		Setup: setup, log: log, chance: rand.New(rand.NewPCG(setup.Seed, 1)), fate: rand.New(rand.NewPCG(setup.Seed, 2)),
		byID: map[step.Worker]*node{}, tries: map[step.Key]*try{}, resume: [2]uint64{0, 1},
	}
	machines := w.place()
	w.flowS = setup.flowS(machines)
	w.result.FloorS = w.flowS
	for slot, m := range machines {
		w.slots = append(w.slots, w.start(slot, m))
	}
	w.elect()
	w.churn()
	w.dip()
	for w.decided < uint64(w.Work.Rounds) {
		next, _ := heap.Pop(&w.agenda).(*event)
		if w.now = next.at; w.now-w.decidedAt > longestS {
			return w.result, fmt.Errorf("step %d has stood for %d s", w.decided+1, longestS)
		}
		next.do()
	}
	return w.result, nil
}

type event struct {
	at     float64
	number uint64
	do     func()
}

type agenda []*event

func (a *agenda) Len() int      { return len(*a) }
func (a *agenda) Swap(i, j int) { (*a)[i], (*a)[j] = (*a)[j], (*a)[i] }

func (a *agenda) Less(i, j int) bool {
	x, y := (*a)[i], (*a)[j]
	return x.at < y.at || (x.at == y.at && x.number < y.number)
}

func (a *agenda) Push(x any) {
	e, _ := x.(*event)
	*a = append(*a, e)
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func (w *world) after(seconds float64, do func()) {
	w.scheduled++
	heap.Push(&w.agenda, &event{w.now + seconds, w.scheduled, do})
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

func (w *world) clock() time.Time {
	return time.Unix(0, 0).Add(time.Duration(w.now * float64(time.Second)))
}

func (w *world) say(format string, args ...any) {
	if w.log != nil {
		_, _ = fmt.Fprintf(w.log, "%8.2f  %s\n", w.now, fmt.Sprintf(format, args...))
	}
}

// store has the ledger take an entry, if it is the next.
func (w *world) store(entry step.Entry) {
	if entry.Number != uint64(len(w.ledger))+1 {
		return
	}
	w.ledger = append(w.ledger, entry)
	w.result.Entries++
	for _, r := range entry.Records {
		switch {
		case r.Entry == entry.Number:
			w.tries[r.Key] = &try{openedAt: w.now, rounds: make([]round, w.Work.Stages), marks: map[*node]*marks{}}
			w.say("step %d opens", r.Step)
			w.strike(r.Step, true)
		case r.Commit != nil || r.Abort != nil:
			w.decide(r)
		}
		if t := w.tries[r.Key]; t != nil {
			w.noteRecord(t, r)
		}
	}
}

func (w *world) decide(r step.Record) {
	w.tally(r)
	for key := range w.tries {
		if key == r.Key || r.Abort != nil {
			delete(w.tries, key)
		}
	}
	w.decided, w.decidedAt = r.Step, w.now
	w.after(applyS+w.Work.UpdateS, func() {
		w.applied = max(w.applied, r.Step)
		for _, n := range w.slots {
			n.do(func() { n.state = max(n.state, r.Step) })
		}
	})
}
