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

func TestOnlyACripplingDeathIsWaitedForOnceAllIsDealt(t *testing.T) {
	for victim, isCrippling := range map[int]bool{1: true, 3: false} {
		s := uneven(t)
		s.repeats = true
		s.whenDealt(microbatches-10, func() { s.stages[2][victim].dead = true })
		if s.run(); (slices.Min(s.finished()) == microbatches) != isCrippling || (s.dealer.Repeated() > 0) != isCrippling {
			t.Errorf("without peer %d the stages finished %v, and %d were dealt again", victim, s.finished(), s.dealer.Repeated())
		}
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
