package sim

import (
	"fmt"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A machine is a volunteer's computer: what outlasts its peer's restarts.
type machine struct {
	w          *world
	index      int
	name       string
	id         uint64 // lost with the disk
	peer       *peer  // nil while none runs
	gone       bool   // for good
	struck     bool   // by a fault; or it joined late, or claims more than it has
	steadfast  bool   // churn spares it
	newcomerIn uint64 // the first round to open after it was recruited, which need not count it

	dips          []span
	handicaps     []handicap
	pathsTroubled bool // by a cut from some peer, a slow link or a hiccup

	kind     volunteer // in the attrition story
	weight   float64   // or 0 for one by chance in each step
	open     bool      // others can dial it
	declared *float32
	up, down link
	delay    time.Duration // to the middle of the network
	outUntil time.Duration // the end of a hiccup

	files           []*file
	isMarked        bool             // its disk says that the run has a state
	records         []*pb.Checkpoint // of an archive
	footings        [mostStages]*pb.Footing
	unsyncedUntil   time.Duration // no sync returns before
	fullUntil       time.Duration
	saidGoodbye     bool
	unreadableUntil time.Duration
	rottingUntil    time.Duration
	garblingUntil   time.Duration // it gets digests wrong
	habits          habits
	computeTakes    time.Duration // for one microbatch
	lastStep        uint64        // as its trainer noted it down
}

// newMachine adds a machine. The first few can always aggregate, so that every stage can have an owner.
func (w *world) newMachine() *machine {
	m := &machine{w: w, index: len(w.machines), name: fmt.Sprintf("p%d", len(w.machines)), open: true, struck: w.now > 0}
	m.delay = pick[time.Duration](w.dice, 1, 5, 5, 20, 70) * time.Millisecond
	// As on real links, a chunk takes from under 1 ms to 12 ms.
	slowest := max(40e3, 80*float64(vector.ValueBytes*w.layout.ChunkValues))
	if w.hasTarget { // and as long at 1 bit a value
		slowest = max(20e3, 80*float64(w.layout.In(allreduce.LeastPartBits).Size(0)))
	}
	m.up.rate = slowest * pick(w.dice, 1.0, 2, 5, 20)
	m.down.rate = m.up.rate * pick(w.dice, 1.0, 1, 5)
	switch {
	case w.isBehindNAT && m.index > 0:
		m.open = false
	case m.isNeeded():
	case w.story == Guests:
		m.open = w.chance(0.1)
	case w.chance(0.15):
		m.open = false
	case w.chance(0.15):
		m.declared = new(float32(0))
	case w.chance(0.2):
		m.declared = new(float32(m.up.rate * pick(w.dice, 0.1, 1, 100)))
		m.struck = m.struck || *m.declared > float32(m.up.rate)
	}
	if (w.climate == stormy || w.climate == stragglers) && w.chance(0.03) {
		m.habits.slowness = time.Second
	}
	if w.isPipelined() {
		m.computeTakes = pick[time.Duration](w.dice, 10, 40, 40, 150) * time.Millisecond
		if w.dealsLong {
			m.computeTakes = 200 * time.Millisecond
		}
	}
	w.machines = append(w.machines, m)
	if up := &w.machines[0].up; w.hasTarget && (w.story == Guests || w.isBehindNAT) {
		// The lone owner may have to send every peer the result, which is larger than signs. No protocol could make up for that.
		up.rate = max(up.rate, min(80*float64(w.layout.Size(0)), float64(len(w.machines))*w.trickle(1)))
	}
	m.enrol()
	return m
}

func (m *machine) isNeeded() bool {
	return m.index == 0 || (m.index < int(m.w.settings.Stages) && m.w.story != Guests)
}

func (m *machine) mayOwn() bool { return m.open && (m.declared == nil || *m.declared > 0) }

func (m *machine) enrol() {
	m.id, m.records, m.isMarked = m.w.Uint64(), nil, false
	m.w.byID[m.id] = m
}

// running returns the peer that has this ID now, or nil.
func (w *world) running(id uint64) *peer {
	if m := w.byID[id]; m != nil && m.id == id {
		return m.peer
	}
	return nil
}

// stop kills the machine's peer.
func (m *machine) stop() {
	if m.peer == nil {
		return
	}
	m.peer.dead, m.peer = true, nil
	for _, f := range m.onDisk() {
		f.missedAt = m.w.now
	}
}
