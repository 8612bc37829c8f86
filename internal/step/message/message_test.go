package message

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

func cells(numbers ...int) (set step.Set) {
	for _, n := range numbers {
		set.Add(n)
	}
	return set
}

func TestCellsAreGapsAndRuns(t *testing.T) {
	for _, c := range []struct {
		set     step.Set
		lengths []uint32
	}{{nil, nil}, {cells(0, 1), []uint32{0, 2}}, {cells(3, 4, 6), []uint32{3, 2, 1, 1}}} {
		if got := FromCells(c.set); !slices.Equal(got, c.lengths) || CountCells(got) != c.set.CountWithout() {
			t.Errorf("%v is listed as %v", c.set, got)
		}
	}
}

func TestNoSetIsWiderThanItsStep(t *testing.T) {
	if got := ToCells([]uint32{1, 1, 1, math.MaxUint32, math.MaxUint32, 5, 7}, 5); !reflect.DeepEqual(got, cells(1, 3, 4)) {
		t.Errorf("got %v", got)
	}
	huge := &pb.WorkOrder{Steps: []*pb.Assignment{{Seat: 1, Shape: &pb.StepShape{Stages: 1, Microbatches: math.MaxUint32}}, {Seat: 1}}}
	if order := ToOrder(huge, 1); order.Steps != nil {
		t.Errorf("an order has steps that no run can have: %v", order.Steps)
	}
}

func TestMessagesComeBackWhole(t *testing.T) {
	key, shape := step.Key{Step: 1, Plan: 2, Base: 3, Entry: 4}, step.Shape{Stages: 2, Microbatches: 50, Ring: true}
	own, other := toSeat(5, 6, 7), toSeat(8, 9, 10)
	sums := []step.Contribution{{ID: step.ID{Worker: own.Worker, Seat: 7, Serial: 11}, Cells: cells(1, 99), Weight: 12}}
	shares := []step.Share{{Seat: 10, Cells: cells(2)}}
	order := step.Order{To: own.Worker, Version: 13, Steps: []step.Assignment{{
		Key: key, Shape: shape, Seat: own, Granted: 14, Holds: cells(3, 99), Owes: cells(4),
		Before: []step.Link{{Seat: other, Cells: cells(5)}}, After: []step.Link{{Seat: other, Cells: cells(6)}},
		Advice: step.Advice{Shed: cells(7), KeepsBegun: true, Complete: true},
	}}}
	report := step.Report{From: own.Worker, Version: 15, Pulse: step.Pulse{Moves: 22, IsBusy: true, IsBetween: true, Quiet: 23e6}, Steps: []step.Account{{
		Key: key, Seat: 7, Granted: 16, Counted: cells(9), Contributions: sums, Yielded: cells(10), LeftOut: cells(11), Rejected: shares,
		Queued: 17, OnOthers: 24, Begun: 21, Passed: step.Flow{Forth: 25, Back: 26}, Outgoing: 27, Reweighed: 28, Closed: true, Failed: true, Refused: cells(12),
	}}}
	route, trace := worker.Route{Key: key, From: own, To: other}, worker.Trace{Seat: 18, Draw: 19}
	request := worker.Request{Route: route, Version: 20, Outputs: cells(13), Gradients: []worker.Wanted{{Cell: 14, Trace: trace}}}
	parcel := worker.Parcel{Route: route, Cell: 15, IsGradient: true, Awaits: true, Trace: trace, Data: []byte{1}}
	entry := step.Entry{Number: 4, Records: []step.Record{{
		Key: key, Shape: shape, Seats: []step.Seating{{Worker: own.Worker, Stage: 1}}, Yields: shares, Skipped: cells(16), Grants: shares,
		Fences: []step.Fence{{Seat: 7, Fault: step.Contradiction, Spared: sums, Refused: cells(17), Forgone: cells(18)}},
		Commit: &step.Receipt{}, Abort: &step.Abort{Cause: step.Overdue, Detail: "a"}, Doom: &step.Abort{Cause: step.Tainted, Detail: "b"},
	}}}
	for _, pair := range [][2]any{
		{order, ToOrder(FromOrder(order), 5)},
		{report, ToReport(FromReport(report), own.Worker, func(step.Key) int { return 100 })},
		{request, ToRequest(FromRequest(request), 5, 8, 100)},
		{parcel, ToParcel(FromParcel(parcel), 5, 8, parcel.Data)},
		{entry, ToEntry(FromEntry(entry))},
		{pb.Fault_FAULT_CONTRADICTION, FromEntry(entry).Records[0].Fences[0].Fault},
	} {
		if !reflect.DeepEqual(pair[0], pair[1]) {
			t.Errorf("%+v came back as %+v", pair[0], pair[1])
		}
	}
}
