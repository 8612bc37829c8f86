package station

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

const (
	// A repair asks for hundreds of parcels at once. So many for each neighbour are out of the stash at a time.
	calledAhead = 3
	// A stash is given up on once it is this far behind one that fills a share of the uplink. To compute the parcels is then quicker.
	mostStashLag, leastUplinkShare = time.Second, 0.5
)

// A Stash holds the kept parcels for which the budget has no room, as a disk does. No method blocks.
type Stash interface {
	worker.Stash
	// Call has Station.Unstashed follow, soon or never, but not from within this call.
	Call(worker.Ticket)
	// KeepOnly drops the parcels of all steps but those that the entries have opened.
	KeepOnly(entries []uint64)
}

type stash struct {
	Stash
	isInUse bool // the outbox may have parcels from it
	lag     time.Duration
}

// isGivenUp holds until the next step opens.
func (s *stash) isGivenUp() bool { return s.lag > mostStashLag }

func (s *stash) turn() {
	if s.isGivenUp() {
		s.lag = 0
	}
}

// StashIn gives a new station a stash.
func (s *Station) StashIn(outside Stash) { s.stash.Stash, s.worker.Stash = outside, outside }

// Unstashed takes a parcel that was called for. The data are nil if it is lost.
func (s *Station) Unstashed(now time.Time, ticket worker.Ticket, data []byte) {
	isIt := func(p *sending) bool { return p.isInStash() && p.Ticket == ticket }
	if data == nil {
		s.mislay(isIt)
	}
	for _, p := range s.outbox {
		if isIt(p) {
			p.Data = data
		}
	}
	if !s.stash.isGivenUp() {
		earned := time.Duration(float64(len(data)) / (leastUplinkShare * s.access.Up) * float64(time.Second))
		s.stash.lag = max(0, s.stash.lag-earned)
	}
	s.settle(now)
}

func (p *sending) isInStash() bool { return p.Ticket != 0 && p.Data == nil }

func (s *stash) follow(order step.Order) {
	if s.Stash == nil {
		return
	}
	var entries []uint64
	for _, a := range order.Steps {
		entries = append(entries, a.Entry)
	}
	s.KeepOnly(entries)
}

// callStashed calls for the stashed parcels that are next to leave.
func (t *transport) callStashed() {
	if !t.stash.isInUse {
		return
	}
	if t.stash.isGivenUp() {
		t.mislay((*sending).isInStash)
	}
	ahead := map[*neighbour]int{}
	for _, p := range t.outbox {
		if p.Ticket == 0 {
			continue
		}
		ahead[p.to]++
		if ahead[p.to] <= calledAhead && !p.isCalled {
			p.isCalled = true
			t.stash.Call(p.Ticket)
		}
	}
	t.stash.isInUse = len(ahead) > 0
}

// watchStash sees that a slow disk costs no more than a full one.
func (t *transport) watchStash(passed time.Duration) {
	if slices.ContainsFunc(t.outbox, func(p *sending) bool { return p.isCalled && p.isInStash() }) {
		t.stash.lag += passed
	}
}

func (t *transport) mislay(isLost func(*sending) bool) {
	for _, p := range t.outbox {
		if isLost(p) {
			t.worker.Mislaid(p.Parcel)
		}
	}
	t.outbox = slices.DeleteFunc(t.outbox, isLost)
}
