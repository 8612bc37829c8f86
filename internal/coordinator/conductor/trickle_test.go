package conductor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestADiskBehindATrickleIsAwaitedOnlyUntilTheDeadline(t *testing.T) {
	s := newSwiftScript(t, 2)
	s.peers[1].hand.IsIdle, s.peers[1].address = true, ""
	progress := func(seat int) *pb.Progress { return []*pb.Progress{s.holding(0), waiting(1)}[seat] }
	s.play(2*time.Second, waiting)
	began := s.round.StartedAt()
	for s.outcome == nil {
		s.peers[1].dead = false
		s.play(500*time.Millisecond, progress)
		s.peers[1].dead = true
		s.play(2500*time.Millisecond, progress)
	}
	if took := s.now.Sub(began); s.outcome.Aborted != "" || took < scriptedDeadline || took > scriptedDeadline+3*time.Second {
		t.Errorf("after %v the verdict is %v", took, s.outcome)
	}
}

func TestAnOnlyOwnerThatSendsNoResultsMakesWayForAGuestAtTheDeadline(t *testing.T) {
	for _, believedUp := range []float32{fastLink, 2 * slowLink} {
		s := newSwiftScript(t, 2)
		s.peers[0].hello.Estimate.Up, s.peers[0].hello.Estimate.ProvenUp, s.peers[1].address = believedUp, believedUp, ""
		s.partner.hello = &pb.Hello{Estimate: &pb.Estimate{Measured: true, Up: slowLink, Down: slowLink, UpFilled: true, DownFilled: true}}
		progress := func(seat int) *pb.Progress {
			if seat == 1 {
				return waitingFor(0)
			}
			return s.holding(0)
		}
		if s.play(scriptedDeadline-time.Second, progress); !slices.Equal(s.owners(), []int{0}) {
			t.Fatalf("at %v the owners are %v", believedUp, s.owners())
		}
		if s.play(4*time.Second, progress); !slices.Equal(s.owners(), []int{2}) {
			t.Errorf("at %v the owners are %v, and the verdict is %v", believedUp, s.owners(), s.outcome)
		}
	}
}

// An owner reports a conflict if parts of a fenced hand-in are still on their way.
func TestOnlyAMemberThatHasHadAResultDisputesIt(t *testing.T) {
	for _, hasDiffered := range []bool{false, true} {
		s := newSwiftScript(t, 2)
		s.peers[1].hand.IsIdle, s.peers[1].address = true, ""
		progress := func(seat int) *pb.Progress {
			p := s.holding(seat)
			switch isFirst := s.round.Attempt() == 1; {
			case seat == 0:
				p.Conflict = isFirst && !hasDiffered
			case isFirst && hasDiffered:
				p.Digest = slices.Repeat([]byte{7}, len(p.Digest))
			default:
				return waiting(seat)
			}
			return p
		}
		s.play(2*time.Second, waiting)
		for s.play(time.Second, progress); s.outcome == nil; {
			s.peers[1].dead = false
			s.play(500*time.Millisecond, progress)
			s.peers[1].dead = true
			s.play(2500*time.Millisecond, progress)
		}
		if why := s.outcome.Aborted; s.outcome.Attempt == 1 || (why != "") != hasDiffered || strings.Contains(why, "disputes") != hasDiffered {
			t.Errorf("with a digest that differed (%v), the verdict is %v", hasDiffered, s.outcome)
		}
	}
}
