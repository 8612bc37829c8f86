package check_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
)

func TestAPeersCostIsItsWorst(t *testing.T) {
	r := newRecord(t, nil)
	r.add(history.Event{Kind: history.Sent, AtS: r.endS(), Name: "home-0", Step: 2, Bytes: 10e6})
	for step, usage := range []history.Usage{
		1: {ElapsedS: 10, CPUS: 1, PeakBytes: 90e6},
		2: {ElapsedS: 8, CPUS: 4, PeakBytes: 95e6},
		3: {Idle: true, ElapsedS: 20, CPUS: 0.125, ResidentBytes: 30e6, ProgramBytes: 20e6, PeakBytes: 95e6},
	} {
		r.add(history.Event{Kind: history.Used, AtS: r.endS(), Name: "home-0", Step: uint64(step), Usage: &usage})
	}
	want := []check.Cost{{Name: "home-0", PeakMemoryMB: 95, BusyCores: 0.5, BusyMbit: 10, IdleCores: 0.00625, IdleMemoryMB: 30, IdleOwnMB: 10}}
	if got := r.judge(t).Costs; !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
