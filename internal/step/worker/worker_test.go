package worker

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/step"
)

// These tests have what honest neighbours never send. The protocol is tested in internal/lab/stepsearch.

var (
	key      = step.Key{Step: 1, Plan: 1, Entry: 1}
	me, next = step.Seat{Worker: step.Worker{Peer: 1}, Number: 1}, step.Seat{Worker: step.Worker{Peer: 2}, Number: 2}
	first    = step.Set{1}
)

func order(version uint64) step.Order {
	return step.Order{To: me.Worker, Version: version, Steps: []step.Assignment{{
		Key: key, Shape: step.Shape{Stages: 2, Microbatches: 2}, Seat: me, Holds: first, Owes: first, After: []step.Link{{Seat: next, Cells: first}},
	}}}
}

// forwardedWorker has done the forward pass of its one cell.
func forwardedWorker(t *testing.T, w *Worker) *Worker {
	w.Obey(order(1))
	task, exists := w.Next(0)
	if !exists {
		t.Fatal("there is no task")
	}
	w.Done(task, Result{Data: []byte("output"), IsRepeatable: true})
	return w
}

func TestOnlyTheNeighbourIsHeard(t *testing.T) {
	w := forwardedWorker(t, New(me.Worker, Config{}))
	restarted := step.Seat{Worker: step.Worker{Peer: 2, Incarnation: 1}, Number: 2}
	for _, route := range []Route{{key, restarted, me}, {key, step.Seat{}, me}, {key, next, next}, {step.Key{Step: 1, Plan: 2, Entry: 1}, next, me}} {
		w.Request(Request{Route: route, Outputs: first})
		if w.Receive(Parcel{Route: route, IsGradient: true}) || w.Receive(Parcel{Route: route}) {
			t.Errorf("a parcel is taken on %+v", route)
		}
	}
	for _, cell := range []int{-1, 1, 1 << 40} {
		w.Request(Request{Route: Route{key, next, me}, Gradients: []Wanted{{Cell: cell}}})
		if w.Receive(Parcel{Route: Route{key, next, me}, Cell: cell, IsGradient: true}) {
			t.Errorf("a parcel is taken for cell %d", cell)
		}
	}
	if _, parcels := w.Outbox(); len(parcels) > 0 {
		t.Fatalf("it sends %+v", parcels)
	}
	if !w.Receive(Parcel{Route: Route{key, next, me}, IsGradient: true}) {
		t.Fatal("the neighbour's own is refused")
	}
}

func TestRequestsThatComeBeforeTheOrderAreHeldWithinABound(t *testing.T) {
	w := New(me.Worker, Config{})
	for range 2 * mostEarly {
		w.Request(Request{Route: Route{key, next, me}, Version: 1, Outputs: first})
	}
	if len(w.early) != mostEarly {
		t.Fatalf("it holds %d", len(w.early))
	}
	if _, parcels := forwardedWorker(t, w).Outbox(); len(parcels) != 1 || !parcels[0].Awaits || len(w.early) > 0 {
		t.Fatalf("it sends %+v, and holds %d", parcels, len(w.early))
	}
}

// It would take hours if any event looked at all the cells that wait, so the test needs no clock.
func TestAMillionMicrobatchesPassInTurnAndHalfAreShed(t *testing.T) {
	t.Parallel()
	const microbatches, done = 1_000_000, 20_000
	var all, half step.Set
	all.AddRange(0, microbatches)
	half.AddRange(0, microbatches/2)
	o, w := order(1), New(me.Worker, Config{})
	a := &o.Steps[0]
	a.Microbatches, a.Holds, a.Owes, a.After = microbatches, all, all, []step.Link{{Seat: next, Cells: all}}
	w.Obey(o)
	a.Shed = half
	w.Obey(o)
	last := uint32(0)
	for range done {
		task, _ := w.Next(0)
		if half.Has(task.Cell) || step.Rank(task.Cell) < last {
			t.Fatalf("cell %d is shed, or out of turn", task.Cell)
		}
		last = step.Rank(task.Cell)
		w.Done(task, Result{IsRepeatable: true})
		if other, exists := w.Next(0); exists {
			t.Fatalf("%+v is beyond the window", other)
		}
		w.Waiting(key.Entry, next.Worker)
		w.Receive(Parcel{Route: Route{key, next, me}, Cell: task.Cell, IsGradient: true})
		task, _ = w.Next(0)
		w.Done(task, Result{})
	}
	if account := w.Report().Steps[0]; account.Counted.CountWithout() != done || half.CountWithout(account.Yielded) > 0 {
		t.Fatalf("it has counted %d, and yielded %d", account.Counted.CountWithout(), account.Yielded.CountWithout())
	}
}
