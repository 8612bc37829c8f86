package pipeline_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// loseARepeat kills a peer, and then the first that is dealt one of its microbatches.
func loseARepeat(t *testing.T, leaderDiesToo bool) {
	t.Helper()
	s := uneven(t)
	s.repeats = true
	for _, p := range s.peers {
		p.lie = func(shift *pb.Shift) { shift.Remembers = true } // as in any step but the first
	}
	repeatedAt := map[uint64]*peer{}
	var watch func()
	watch = func() {
		for _, p := range s.stages[0] {
			for _, repeat := range s.dealer.Course(p.id).GetRepeats() {
				if other := repeatedAt[repeat.Microbatch]; other != nil && other != p {
					t.Fatalf("microbatch %d was dealt a third time", repeat.Microbatch)
				}
				if len(repeatedAt) == 0 {
					if p.dead = true; leaderDiesToo {
						s.after(time.Second+time.Millisecond, func() { s.replaceDealer(1) })
					}
				}
				repeatedAt[repeat.Microbatch] = p
			}
		}
		s.after(20*time.Millisecond, watch)
	}
	s.after(3*time.Second, func() { s.stages[0][1].dead = true; watch() })
	if s.run(); len(repeatedAt) == 0 {
		t.Error("nothing was dealt again")
	}
}

func TestOneLeaderDoesNotDealALostRepeatAgain(t *testing.T) { loseARepeat(t, false) }

func TestANewLeaderDoesNotDealALostRepeatAgain(t *testing.T) {
	testkit.KnownBug(t, "a-blackout-deals-a-step-afresh", "was dealt a third time")
	loseARepeat(t, true)
}
