package pipeline_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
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
		var strike func()
		strike = func() {
			_, dealt, _ := s.dealer.Account(s.now)
			if s.stages[2][victim].dead = dealt >= microbatches-10; !s.stages[2][victim].dead {
				s.after(50*time.Millisecond, strike)
			}
		}
		strike()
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
