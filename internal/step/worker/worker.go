// Package worker is a stage worker's side of a training step. It follows the leader's orders, asks its neighbours for the
// parcels that it needs, gives its trainer tasks, and reports. It does no I/O and reads no clock.
//
// Nothing is sent or computed but on demand. A cell needs a backward pass if the seat owes it, or if the holder before
// has asked for its gradient. It needs a forward pass for that, or if the holder after has asked for its output.
// A request is answered from a kept parcel if there is one, and else by those passes, which make requests in turn.
//
// So a repair is no special case. The new holder of a cell asks as the first one did. With kept parcels on both sides,
// only its own stage computes. With none, the requests spread into a whole trip, whose other passes do not count.
package worker

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/step"
)

// Config is what a worker and its trainer can do. It may change with the trainer, after Fail.
type Config struct {
	// Once is for a trainer that contributes once in a step, and then forgets its weights. It waits until all stages are done.
	Once bool
	// KeptBytes bounds the parcels that are kept for repairs alone. Those of microbatches under way are always kept.
	KeptBytes int
	// Stash, unless it is nil, is offered those that do not fit.
	Stash Stash
}

// A Stash holds parcels outside the worker's memory, until their step is over. It may lose any of them.
type Stash interface {
	// Put takes a parcel of the step that an entry has opened. It does not block, and returns 0 if it has no room.
	Put(entry uint64, data []byte) Ticket
}

// A Ticket names one parcel in a Stash, and never another.
type Ticket uint64

// A Worker is one incarnation of a peer, through all its steps. It is not safe for concurrent use.
type Worker struct {
	Config
	// Window is how many microbatches may be under way from this worker: from the first stage, or from a cell that it repairs.
	// It may change at any time.
	Window int

	id      step.Worker
	version uint64
	sheets  []*sheet // the oldest first
	serial  uint64   // of the last contribution

	// closedThrough is the last step, by its Key.Entry, for which a trainer that contributes once has done so.
	closedThrough uint64
	isLeaving     bool
	keptBytes     int
	early         []Request // from neighbours that have had a later order
	chores        []Task    // the trainer's, which need no answer
	parcels       []Parcel
	requests      []Request
	hasNews       bool
}

// New returns a worker that has had no order.
func New(id step.Worker, config Config) *Worker { return &Worker{id: id, Config: config, Window: 1} }

// Obey adopts an order, unless it has had a later one.
func (w *Worker) Obey(order step.Order) {
	if order.To != w.id || order.Version < w.version {
		return
	}
	w.version = order.Version
	old := w.sheets
	w.sheets = nil
	for _, a := range order.Steps {
		i := slices.IndexFunc(old, func(s *sheet) bool { return s.Key == a.Key && s.Seat == a.Seat })
		if i < 0 {
			w.sheets = append(w.sheets, &sheet{worker: w})
		} else {
			w.sheets, old = append(w.sheets, old[i]), slices.Delete(old, i, i+1)
		}
		w.sheets[len(w.sheets)-1].follow(a)
	}
	for _, s := range old {
		w.keptBytes -= s.keptBytes
		w.chores = append(w.chores, Task{Kind: Discard, Key: s.Key, Seat: s.Seat.Number})
	}
	early := w.early
	w.early = nil
	for _, request := range early {
		w.Request(request)
	}
}

func (w *Worker) sheet(key step.Key, seat int) *sheet {
	i := slices.IndexFunc(w.sheets, func(s *sheet) bool { return s.Key == key && s.Seat.Number == seat && !s.hasFailed })
	if i < 0 {
		return nil
	}
	return w.sheets[i]
}

// Leave is a goodbye. The worker yields what it has not counted, and has its trainer contribute the rest at once.
// Its peer should stay until its orders are empty, as neighbours may need the parcels that it keeps.
func (w *Worker) Leave() {
	w.isLeaving, w.hasNews = true, true
	for _, s := range w.sheets {
		s.advanceAll()
	}
}

// Fail says that the trainer has frozen or ended, so that its sums and its tasks are lost. A later one serves new seats only.
func (w *Worker) Fail() {
	w.closedThrough = 0
	for _, s := range w.sheets {
		s.fail(nil)
	}
}

// FailSeat is Fail for one seat. The trainer may go on in other steps.
func (w *Worker) FailSeat(key step.Key, seat int) {
	if s := w.sheet(key, seat); s != nil {
		s.fail(nil)
		w.closedThrough = min(w.closedThrough, key.Entry-1)
	}
}

// Works reports whether the worker has a seat, and has not failed in it.
func (w *Worker) Works(key step.Key, seat int) bool { return w.sheet(key, seat) != nil }

// NeedsTrainer reports whether a seat has anything in its trainer, or for it. If not, the trainer may go at no loss.
func (w *Worker) NeedsTrainer(key step.Key, seat int) bool {
	s := w.sheet(key, seat)
	return s != nil && (s.sum != nil || s.cut != nil || s.running > 0 || s.countReady(true) > 0 || s.hasGraphs())
}

// HasStake reports whether the worker has counted cells that an open step relies on.
func (w *Worker) HasStake() bool {
	return slices.ContainsFunc(w.sheets, func(s *sheet) bool { return !s.hasFailed && (s.counted != nil || s.counting > 0) })
}

// Report is all that the leader needs to know. Send it when there is news, and every so often.
func (w *Worker) Report() step.Report {
	report := step.Report{From: w.id, Version: w.version}
	underWay := 0
	for _, s := range w.sheets {
		underWay += s.underWay
		report.Steps = append(report.Steps, s.account(underWay < w.Window))
	}
	return report
}

// News reports, once, whether the leader may be waiting for the next report.
func (w *Worker) News() bool {
	hasNews := w.hasNews
	w.hasNews = false
	return hasNews
}

// BytesKept is how much of KeptBytes is in use.
func (w *Worker) BytesKept() int { return w.keptBytes }
