package pipeline_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/dealer"
)

func TestADeadPeersMicrobatchesAreDealtAgain(t *testing.T) {
	for stage := range 3 {
		for _, ring := range []bool{false, true} {
			s := uneven(t)
			s.repeats, s.settings.Ring = true, ring
			s.after(5*time.Second, func() { s.stages[stage][1].dead = true })
			s.wantAll(50)
		}
	}
}

func TestAPeerThatIsBackAfterItsMicrobatchesWereDealtAgainHasNoGradient(t *testing.T) {
	s := uneven(t)
	sleeper := s.stages[1][1]
	s.repeats = true
	s.after(4*time.Second, func() { sleeper.pausedUntil = s.now.Add(5 * time.Second) })
	if s.wantAll(40); !sleeper.station.Disowns(1) {
		t.Error("its station would let it hand in")
	}
}

func TestEvenASlowPeersDeathIsMendedOnceAllIsDealt(t *testing.T) {
	for _, victim := range []int{1, 3} {
		s := uneven(t)
		s.repeats = true
		s.whenDealt(microbatches-10, func() { s.stages[2][victim].dead = true })
		s.wantAll(50)
	}
}

func TestAPauseOfAStagesOnlyPeerCostsNoMicrobatch(t *testing.T) {
	for stage := range 2 {
		for _, ring := range []bool{false, true} {
			s := even(t, &pb.Pipeline{Microbatches: 16, ActivationBytes: 1000, Ring: ring}, 1, peer{up: 1e6, down: 4e6, computeS: 0.1})
			s.whenDealt(16, func() { s.stages[stage][0].pausedUntil = s.now.Add(7 * time.Second) })
			s.run()
			for _, p := range s.peers {
				if sum := s.describe(p).Shift.Sum; len(sum.GetBackward()) != 16 || (ring && p.stage == 0 && len(sum.Losses) != 16) {
					t.Errorf("after a pause in stage %d, stage %d has the sum %v", stage, p.stage, sum)
				}
			}
		}
	}
}

func TestOneEndOfACutPathIsBarred(t *testing.T) {
	s := uneven(t)
	s.repeats = true
	from, to := s.stages[0][0], s.stages[1][0]
	s.after(5*time.Second, func() {
		s.drops = func(a, b *peer) bool { return (a == from && b == to) || (a == to && b == from) }
	})
	if s.wantAll(60); !slices.Equal(s.barred, []uint64{from.id}) {
		t.Errorf("%v are barred", s.barred)
	}
}

func TestAPeerThatNoNeighbourReachesIsBarredAlone(t *testing.T) {
	s := uneven(t)
	s.repeats = true
	victim := s.stages[2][0]
	s.after(5*time.Second, func() { s.drops = func(a, b *peer) bool { return a == victim || b == victim } })
	if s.wantAll(60); !slices.Equal(s.barred, []uint64{victim.id}) {
		t.Errorf("%v are barred", s.barred)
	}
}

func TestANewDealerGoesOnWithoutADeadPeerOfTheFirstStage(t *testing.T) {
	s := uneven(t)
	s.repeats = true
	s.after(5*time.Second, func() {
		s.stages[0][2].dead = true
		s.replaceDealer(1)
	})
	if s.run(); slices.Min(s.finished()) < microbatches*9/10 {
		t.Errorf("the stages finished %v", s.finished())
	}
}

func TestNoFaultHasARepeatCountedTwice(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := story(t, seed)
			s.repeats, s.settings.Ring = true, seed%4 == 0
			if s.run(); len(s.counted) == 0 {
				t.Error("nothing was ever finished")
			}
		})
	}
}

// whenDealt does something once so many microbatches have been dealt.
func (s *swarm) whenDealt(count int, do func()) {
	if _, dealt, _ := s.dealer.Account(s.now); dealt >= count {
		do()
		return
	}
	s.after(50*time.Millisecond, func() { s.whenDealt(count, do) })
}

func TestADeathIsMendedThoughTheLeaderDiesJustAfter(t *testing.T) {
	for stage := range 3 {
		for _, gap := range []time.Duration{time.Second, 2500 * time.Millisecond} {
			s := uneven(t)
			s.repeats, s.stages[1][3].idled, s.stages[1][3].seen.Idled = true, true, true
			for _, p := range s.peers {
				p.lie = func(shift *pb.Shift) { shift.Remembers = !p.idled } // as in a later step, beside a resting newcomer
			}
			s.whenDealt(microbatches-10, func() {
				victim := s.stages[stage][1]
				victim.dead = true
				s.after(gap, func() {
					victim.seen, victim.seenAt = dealer.Peer{ID: victim.id}, s.now
					s.replaceDealer(1)
				})
			})
			s.wantAll(50)
		}
	}
}

func TestWithOverlapADeathIsMendedUntilTheLastGradientIsBack(t *testing.T) {
	s := uneven(t)
	s.repeats, s.settings.Overlap, s.dealer.Ahead = true, true, true
	var strike func()
	strike = func() {
		if s.stages[0][0].dead = s.finished()[2] == microbatches; !s.stages[0][0].dead {
			s.after(10*time.Millisecond, strike)
		}
	}
	strike()
	s.wantAll(60)
}

func TestWithOverlapARestartedTrainersMicrobatchesAreDealtAgain(t *testing.T) {
	for stage := range 3 {
		s := uneven(t)
		s.repeats, s.settings.Overlap, s.dealer.Ahead = true, true, true
		s.after(5*time.Second, s.stages[stage][1].restartTrainer)
		s.wantAll(50)
	}
}

func TestADeathIsMendedThoughThePeerNeverToldOfItsMicrobatches(t *testing.T) {
	s := uneven(t)
	victim := s.stages[1][0]
	s.repeats, s.settings.Microbatches = true, 6
	victim.lie = func(shift *pb.Shift) {
		victim.dead, shift.Load.Taken = shift.Load.Taken > 0, 0
	}
	if s.run(); !victim.dead || slices.Min(s.finished()) != 6 {
		t.Errorf("the stages finished %v", s.finished())
	}
}

func TestAReleasedPeerStandsInForNobody(t *testing.T) {
	s := even(t, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 1000}, 2, peer{up: 1e7, down: 1e7, computeS: 0.1})
	fast, released := s.stages[1][0], s.stages[1][1]
	s.repeats, released.leadS = true, 100
	s.whenDealt(microbatches-30, func() { fast.pausedUntil = s.now.Add(5 * time.Second) })
	if s.wantAll(40); !s.describe(released).Shift.Early || len(s.barred) > 0 {
		t.Errorf("%v are barred, or nobody was released", s.barred)
	}
}
