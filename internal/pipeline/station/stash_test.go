package station

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

// A disk is a stash that takes its time for each parcel.
type disk struct {
	takes           time.Duration
	isFull, damages bool

	parcels   map[worker.Ticket][]byte
	entries   map[worker.Ticket]uint64
	last      worker.Ticket
	calls     []worker.Ticket
	busy      time.Duration
	mostCalls int
}

func (d *disk) Put(entry uint64, data []byte) worker.Ticket {
	if d.isFull {
		return 0
	}
	d.last++
	d.parcels[d.last], d.entries[d.last] = data, entry
	return d.last
}

func (d *disk) Call(ticket worker.Ticket) {
	d.calls = append(d.calls, ticket)
	d.mostCalls = max(d.mostCalls, len(d.calls))
}

func (d *disk) KeepOnly(entries []uint64) {
	maps.DeleteFunc(d.parcels, func(ticket worker.Ticket, _ []byte) bool { return !slices.Contains(entries, d.entries[ticket]) })
}

func (d *disk) turn(now time.Time, s *Station) {
	if len(d.calls) == 0 {
		return
	}
	if d.busy += instant; d.busy < d.takes {
		return
	}
	ticket := d.calls[0]
	if d.calls, d.busy = d.calls[1:], 0; d.damages {
		delete(d.parcels, ticket)
	}
	s.Unstashed(now, ticket, d.parcels[ticket])
}

// repairFrom has a middle worker die late, among workers that keep no parcel in memory. It returns how long the step then takes.
func repairFrom(t *testing.T, like disk) (w *swarm, took time.Duration) {
	w = newSwarm(t, step.Shape{Stages: 3, Microbatches: 64}, 2)
	var disks []*disk
	for _, n := range w.nodes {
		d := like
		d.parcels, d.entries = map[worker.Ticket][]byte{}, map[worker.Ticket]uint64{}
		n.worker.KeptBytes, disks = 0, append(disks, &d)
		n.Measure(pacing.Access{Up: 2e6, Down: 2e6, Intake: 2e6})
		n.StashIn(&d)
	}
	for len(w.nodes[2].sum) < 28 {
		w.tick()
	}
	for w.nodes[2].isDead = true; w.decided == 0 && took < time.Minute; took += instant {
		w.tick()
		for i, d := range disks {
			d.turn(w.now, w.nodes[i].Station)
		}
	}
	w.wantFences(step.Absence)
	w.tick()
	if like.takes < time.Hour && disks[0].mostCalls > 2*calledAhead {
		t.Errorf("%d parcels were called for at once", disks[0].mostCalls)
	}
	if left := len(disks[0].parcels); left > 0 {
		t.Errorf("%d parcels outlast their step", left)
	}
	return w, took
}

func TestARepairFromTheStashCostsOtherStagesNoPass(t *testing.T) {
	if w, _ := repairFrom(t, disk{takes: instant}); w.repeats() > 0 {
		t.Errorf("other stages repeat %d passes", w.repeats())
	}
}

func TestABadDiskCostsLittleMoreThanAWholeTrip(t *testing.T) {
	_, wholeTrip := repairFrom(t, disk{isFull: true})
	for name, d := range map[string]disk{"damaged": {damages: true}, "slow": {takes: 700 * time.Millisecond}, "stopped": {takes: time.Hour}} {
		// Each of the two keepers waits for its disk.
		if w, took := repairFrom(t, d); w.repeats() == 0 || took > wholeTrip+2*(mostStashLag+2*TickEvery) {
			t.Errorf("with a %s disk, the repair takes %v and %d repeated passes, and with a full one %v", name, took, w.repeats(), wholeTrip)
		}
	}
}
