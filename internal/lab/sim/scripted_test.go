package sim

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// These open bugs are struck by a script. A seed that finds one by chance loses it with the next change to the protocol.

// newScripted starts peers on plain links, in a world with no faults but those that are added.
func newScripted(story Story, weather climate, peers int, settings *pb.Settings) *world {
	w := &world{dice: dice{rand.New(rand.NewPCG(1, 0))}, story: story, climate: weather, calmAt: time.Hour, chunkValues: 128, byID: map[uint64]*machine{}}
	w.layout, w.settings = w.chunked(), settings
	w.layout.Values = cmp.Or(int(settings.Values), 24*w.layout.ChunkValues)
	settings.Values, settings.GroupMin, settings.GroupMax = uint64(w.layout.Values), 16, 64
	w.found(1)
	w.elect()
	for range peers {
		m := w.newMachine()
		m.open, m.declared, m.habits = true, nil, habits{}
		m.boot()
	}
	return w
}

// play returns the first promise that is broken by some time.
func (w *world) play(until time.Duration) (broken any) {
	defer func() { broken = recover() }()
	for w.now < until {
		w.advance()
	}
	return nil
}

func TestASecondHangHoldsAStepUpNoLongerThanTheFirst(t *testing.T) {
	t.Parallel()
	w := newScripted(Hangs, stormy, 4, &pb.Settings{Stages: 2, DeadlineMs: 4000, Pipeline: &pb.Pipeline{Microbatches: 20, ActivationBytes: 2560}})
	for _, m := range w.machines {
		m.computeTakes = 150 * time.Millisecond
	}
	firstOf := func(stage int) *machine { return w.byID[w.ledger.placed(stage, w.ledger.openStep(stage))[0]] }
	var whenAtWork func(then func())
	whenAtWork = func(then func()) {
		if t := firstOf(0).peer.trainer; t.busy && t.call != nil && t.call.averaging && t.call.isSeated && t.call.step == w.ledger.openStep(0) {
			then()
		} else {
			w.after(time.Millisecond, func() { whenAtWork(then) })
		}
	}
	const firstLasts = 36 * time.Second
	hangSecond := func() { w.after(100*time.Millisecond, func() { w.strikeOne(firstOf(1), hangFaults[1], time.Minute) }) }
	hangFirst := func() {
		w.strikeOne(firstOf(0), hangFaults[1], firstLasts)
		w.after(firstLasts, func() { whenAtWork(hangSecond) })
	}
	w.after(time.Second, w.openRound)
	w.after(warmUp, func() { whenAtWork(hangFirst) })
	if broken := w.play(2 * time.Minute); broken != nil {
		t.Error(broken)
	}
}

func TestAMemberKeepsItsPlaceThroughFourHiccupsInOneRound(t *testing.T) {
	t.Parallel()
	for _, uploadS := range []float64{2.1, 2.4, 2.8} { // each retry must outlast the time to the next hiccup
		w := newScripted(Averaging, hiccups, 2, &pb.Settings{Stages: 1, DeadlineMs: 10000})
		for _, m := range w.machines {
			m.up.rate = float64(w.layout.Bytes()) / uploadS
			m.down.rate = 5 * m.up.rate
		}
		for w.after(warmUp, w.openRound); w.round < 2; {
			w.advance()
		}
		for i := range 4 {
			w.after(time.Duration(i)*3050*time.Millisecond, func() { w.strikeOne(w.machines[i/2], brief[1-i%2], longestHiccup) })
		}
		if broken := w.play(w.now + 2*w.deadline()); broken != nil {
			t.Error(broken)
		}
	}
}
