package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// straggle returns the first promise that is broken. A storm's slow links are hopeless or harmless. These are a little too slow,
// in rounds that may also lose an owner or its downlink.
func straggle(seed uint64) (broken any) {
	const peers, steps = 7, 6
	w := newScripted(Averaging, stormy, peers, &pb.Settings{Stages: 1, DeadlineMs: 16000, Values: 48 * 128})
	w.dice = dice{rand.New(rand.NewPCG(seed, 1))}
	for _, m := range w.machines {
		m.up.rate = w.trickle(pick(w.dice, 3.0, 6, 40))
		m.down.rate = 5 * m.up.rate
	}
	w.after(warmUp, w.openRound)
	for struck := uint64(1); broken == nil && w.ledger.openStep(0) <= steps; {
		if broken = w.play(w.now + oneTick); w.round > struck {
			struck = w.round
			w.slowSomeDown()
		}
	}
	return broken
}

func TestNoStragglerIsWaitedForAmidRepairs(t *testing.T) {
	t.Parallel()
	for seed, what := range map[uint64]string{
		97: "it is dropped, and let back in",
		87: "its owner's slices move",
		4:  "one of its owners is slow too",
		26: "two have finished with the small owners",
	} {
		if broken := straggle(seed); broken != nil {
			t.Errorf("seed %d fails %v, where %s", seed, broken, what)
		}
	}
}

func TestAStragglerGainsNoTimeByAWrongForecastOrAFailedOwner(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{9, 16, 47, 137, 196} {
		if broken := straggle(seed); broken != nil {
			t.Errorf("seed %d fails %v", seed, broken)
		}
	}
}

func TestNoStragglerIsWaitedForInAnySeed(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "a-straggler-passes-for-a-repair", "waits for the straggler")
	for seed := uint64(167); seed < 1000; seed++ { // it shows in about one of 300
		if broken := straggle(seed); broken != nil {
			t.Fatalf("seed %d fails %v", seed, broken)
		}
	}
}

// slowSomeDown strikes the round that has just opened.
func (w *world) slowSomeDown() {
	slow := func(within time.Duration, pace float64, of func(*machine) *link) {
		w.after(w.upTo(within), func() {
			w.strike(fault{"@ has a slow link", func(_ *world, m *machine, until time.Duration) {
				of(m).slowRate, of(m).slowUntil = w.trickle(pace), until
			}}, w.hardEnd())
		})
	}
	slow(time.Second, 0.5+w.Float64()/2, func(m *machine) *link { return &m.up })
	if w.chance(0.5) {
		slow(w.deadline(), 0.5+2*w.Float64(), func(m *machine) *link { return &m.down })
	} else {
		w.after(w.upTo(w.deadline()), func() { w.strike(sleep, w.upTo(w.deadline())) })
	}
}
