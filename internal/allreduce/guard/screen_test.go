package guard_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A word is a witness's on one of the senders 1 to 5.
type word struct {
	sender, witness uint64
	size            float64
	backward        bool
}

const ada, ben, liar = 7, 8, 9

// settled has 2 as the usual size both ways.
func settled() *pb.Guard {
	g := after(10, nil, all(2))
	g.Backward = g.Forward
	return g
}

// hear closes a step in which only the first so many peers have had microbatches.
func hear(step int, last *pb.Guard, busy int, words ...word) *pb.Guard {
	return commit(step, last, told(busy, words))
}

func told(busy int, words []word) []guard.Peer {
	peers := make([]guard.Peer, 5)
	for seat := range peers {
		peers[seat] = guard.Peer{ID: uint64(seat + 1), IsMember: true, Weight: 1, Norm: 1, IsIdle: seat >= busy}
	}
	for _, w := range words {
		sighting := &pb.Sighting{Microbatches: 1, Backward: w.backward}
		guard.Sight(sighting, w.size)
		peers[w.sender-1].Sightings = append(peers[w.sender-1].Sightings, guard.Sighting{Sighting: sighting, Witness: w.witness})
	}
	return peers
}

func commit(step int, last *pb.Guard, peers []guard.Peer) *pb.Guard {
	next, _ := guard.New(uint64(300+step), last).Close(peers, guard.Outcome{Digest: make([]byte, 32), Lifted: func(*pb.Suspension) bool { return false }})
	return next
}

func sound(sender uint64) []word {
	return []word{{sender, ada, 2, false}, {sender, ben, 2, false}, {sender, ada, 2, true}, {sender, ben, 2, true}}
}

func alarmsOf(g *pb.Guard, id uint64) float64 {
	if slices.ContainsFunc(g.Suspensions, func(s *pb.Suspension) bool { return s.Id == id }) {
		return math.Inf(1)
	}
	return float64(g.Records[slices.IndexFunc(g.Records, func(r *pb.Guard_Record) bool { return r.Id == id })].Alarms)
}

func TestEachAlarmTakesTwoNeighboursWords(t *testing.T) {
	for _, way := range []bool{false, true} {
		a, b, l := word{1, ada, 20, way}, word{1, ben, 20, way}, word{1, liar, 20, way}
		for name, c := range map[string]struct {
			steps  [][]word
			apart  int
			alarms float64
		}{
			"two at once":                {[][]word{{a, b}, {a, b}, {a, b}}, 1, math.Inf(1)},
			"two by turns":               {[][]word{{a}, {b}, {a}, {b}, {b}, {a}}, 1, math.Inf(1)},
			"with idle steps between":    {[][]word{{a}, {}, {}, {b}}, 1, 1},
			"one again and again":        {[][]word{{l}, {l}, {l}, {l}, {l}, {l}}, 1, 0},
			"a liar around a spike":      {[][]word{{l}, {a}, {l}, {l}, {l}, {l}}, 1, 1},
			"a liar beside a spike":      {[][]word{{a, l}, {l}, {l}, {l}}, 1, 1},
			"one on each side":           {[][]word{{l}, {{1, ada, 20, !way}}, {l}, {l}}, 1, 0},
			"with sound values between":  {[][]word{{l}, {{1, ada, 2, way}}, {a}}, 1, 0},
			"with many unjudged between": {[][]word{{l}, {a}}, 9, 0},
		} {
			g := settled()
			for step, words := range c.steps {
				g = hear(step*c.apart, g, 2, append(sound(2), words...)...)
			}
			if alarms := alarmsOf(g, 1); alarms != c.alarms {
				t.Errorf("%s, backward %v: it has %v alarms", name, way, alarms)
			}
		}
	}
}

func TestALoneSendersLeapIsBelievedOnlyAfterAWhile(t *testing.T) {
	g := hear(0, settled(), 2, append(sound(1), sound(2)...)...)
	for step := 1; step <= 5; step++ {
		g = hear(step, g, 1, word{1, ada, 200, false}, word{1, ben, 200, false})
		if most, _ := guard.MostSizes(g, nil); (most > 51) != (step == 5) || alarmsOf(g, 1) > 0 {
			t.Errorf("after %d steps the limit is %g, in %v", step, most, g)
		}
	}
}

// On a busy machine, one peer often has all of a step's microbatches.
func TestStepsAloneDoNotClearAWildSender(t *testing.T) {
	for _, alone := range []int{2, 6} {
		g := hear(0, settled(), 2, append(sound(1), sound(2)...)...)
		for step := range 3 * (1 + alone) {
			if step%(1+alone) == 0 {
				g = hear(1+step, g, 2, append(both(1, 20), both(2, 2)...)...)
			} else {
				g = hear(1+step, g, 1, both(1, 20)...)
			}
		}
		if len(g.Suspensions) != 1 || g.Suspensions[0].Id != 1 {
			t.Errorf("with %d steps alone in a row, the suspensions are %v", alone, g.Suspensions)
		}
	}
}

func TestAWildSenderIsFoundWhereSendersTakeTurns(t *testing.T) {
	for othersSize, want := range map[float64]int{2: 1, 20: 0} { // in the latter the whole stage has risen
		g := hear(0, settled(), 2, append(sound(1), sound(2)...)...)
		for turn := range 10 {
			g = hear(2*turn+1, g, 2, both(1, 20)...)
			g = hear(2*turn+2, g, 2, both(2, othersSize)...)
		}
		if len(g.Suspensions) != want || alarmsOf(g, 2) > 0 {
			t.Errorf("beside a size of %g, the guard is %v", othersSize, g)
		}
	}
}

func TestOneWitnessOfTheStandardHasNobodySuspended(t *testing.T) {
	for _, busy := range []int{2, 5} {
		g := settled()
		for step := range 6 {
			g = hear(step, g, busy, slices.Concat(sound(1), sound(2), []word{{3, liar, 0.01, false}, {4, liar, 0.01, false}, {5, liar, 0.01, false}})...)
		}
		if most, _ := guard.MostSizes(g, nil); g.Suspensions != nil || (busy == 2 && most < 49) {
			t.Errorf("with %d busy the limit is %g, and the suspensions %v", busy, most, g.Suspensions)
		}
	}
}

func TestNoLiarMakesASuspensionOfTwoTrueSpikes(t *testing.T) {
	for seed := range uint64(300) {
		random, g := rand.New(rand.NewPCG(seed, 0)), settled()
		spikes := []int{random.IntN(4), random.IntN(6)}
		for step := range 12 {
			var words []word
			busy := 2 + random.IntN(4)
			for sender := uint64(1); sender <= 5; sender++ {
				for _, w := range sound(sender) {
					if sender == 1 && slices.Contains(spikes, step) {
						w.size = 20
					}
					if int(sender) <= busy && random.IntN(2) == 0 {
						words = append(words, w)
					}
					if w.witness == ada && random.IntN(4) > 0 {
						words = append(words, word{sender, liar, []float64{0.01, 0.5, 20}[(seed+sender*random.Uint64N(2))%3], w.backward})
					}
				}
			}
			if g = hear(step, g, busy, words...); g.Suspensions != nil {
				t.Fatalf("seed %d: %v", seed, g.Suspensions)
			}
		}
	}
}

func shunned(id uint64, g *pb.Guard) (others []uint64) {
	for _, pair := range guard.Quarrels(g) {
		if pair[0] == id || pair[1] == id {
			others = append(others, pair[0]^pair[1]^id)
		}
	}
	return others
}

func TestBothEndsOfAComplaintShunEachOther(t *testing.T) {
	g := hear(0, settled(), 2, append(sound(2), word{1, ada, 20, true})...)
	for id, want := range map[uint64][]uint64{1: {ada}, ada: {1}, 2: nil, ben: nil} {
		if got := shunned(id, g); !slices.Equal(got, want) {
			t.Errorf("%d shuns %v", id, got)
		}
	}
}

func TestOnlyWhatCameBeforeWildValuesCanHaveCausedThem(t *testing.T) {
	for _, c := range []struct {
		sources            guard.Sources
		backward, isCaused bool
	}{
		{guard.Sources{Forward: liar}, false, true},
		{guard.Sources{Forward: liar}, true, true},
		{guard.Sources{Backward: liar}, true, true},
		{guard.Sources{Backward: liar}, false, false},
	} {
		g, peers := settled(), told(2, append(sound(2), word{1, ada, 20, c.backward}, word{1, ben, 20, c.backward}))
		peers[0].Sources = c.sources
		for step := range 3 {
			g = commit(step, g, peers)
		}
		if isShunned := slices.Equal(shunned(liar, g), []uint64{1}); isShunned != c.isCaused || (g.Suspensions == nil) != c.isCaused {
			t.Errorf("%v: shunned is %v, and the suspensions are %v", c, isShunned, g.Suspensions)
		}
	}
}
