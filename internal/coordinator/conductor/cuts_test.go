package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

// cutOffEarly is a pipeline's stage whose round has just begun, without a peer that was cut off during the microbatches.
func cutOffEarly(now time.Time) (*stage, *seat) {
	s := boundedStage()
	s.settings.Pipeline = &pb.Pipeline{Microbatches: 1}
	seat := s.seats[0]
	seat.hello, seat.cutAt = &pb.Hello{}, now.Add(-5*time.Second)
	s.refuse(now.Add(-4*time.Second), seat, seat.dropped(pb.Drop_REASON_CUT_OFF, ""))
	s.start(now, now)
	return s, seat
}

func TestACutThatEndsJustAfterTheMicrobatchesCostsNoPlace(t *testing.T) {
	start := time.Now()
	s, seat := cutOffEarly(start)
	now := start.Add(4 * time.Second) // a hiccup, and the time to dial again
	seat.ReportedAt = now
	if s.readmit(now, seat); seat.isMember() || !s.awaitsVerdict(now) {
		t.Error("while the cut lasts, the round must wait without the peer")
	}
	seat.cutAt = time.Time{}
	if s.readmit(now, seat); !seat.isMember() {
		t.Error("the peer stays out though the cut is over")
	}
}

func TestALastingCutIsWaitedForBrieflyAndOnce(t *testing.T) {
	start := time.Now()
	s, seat := cutOffEarly(start)
	if s.awaitsVerdict(start.Add(6 * time.Second)) {
		t.Error("the round still waits after 6 s")
	}
	if s.last = (&pb.Receipt{Dropped: []*pb.Drop{seat.drop}}); s.awaitsVerdict(start) {
		t.Error("the next round waits too")
	}
}

func TestACutThatNoFlowCrossesCostsNobodyARoundThatHasBegun(t *testing.T) {
	for _, crossed := range []bool{false, true} {
		s, start := stageOf(6), time.Now()
		now := start.Add(time.Second)
		for _, seat := range s.seats {
			seat.hello, seat.last, seat.ReportedAt = &pb.Hello{}, &pb.Report{Plan: 1, Address: "open:7400"}, now
		}
		cut := s.seats[0]
		cut.traffic = &pb.Traffic{Neighbours: []*pb.Traffic_Neighbour{{Seat: 1, Unheard: true}, {Seat: 2, Unheard: true}}}
		s.slices = []allreduce.Slice{{Owner: 5, To: s.layout.Chunks()}}
		if crossed {
			s.slices[0].Owner = cut.index
		}
		s.route()
		s.start(start, start)
		s.settleCuts(start)
		s.settleCuts(now)
		if s.review(now); cut.isMember() == crossed {
			t.Errorf("crossed by a flow: %v, and still a member: %v", crossed, cut.isMember())
		}
	}
}

func TestACutMemberIsKeptUnlessMuchOfTheVectorWouldChangeHands(t *testing.T) {
	const rate, firstUnreached, lastUnreached = 1e6, 2, 6
	for name, c := range map[string]struct {
		suspects int
		fasterBy float64 // the unreached
		kept     bool
	}{
		"cut from many weak peers": {1, 1, true}, "two are": {2, 1, true},
		"cut from the owners": {1, 100, false}, "two are, and must not shield each other": {2, 100, false},
	} {
		s := stageOf(12)
		var cuts []ends
		for _, seat := range s.seats {
			speed := float64(rate)
			switch {
			case seat.index >= firstUnreached && seat.index <= lastUnreached:
				speed *= c.fasterBy
				cuts = append(cuts, ends{0, seat.index})
				for _, suspect := range s.seats[:c.suspects] {
					s.path(s.bornAt, pair{suspect.id, seat.id}).cutAt = s.bornAt
				}
			case seat.index == len(s.seats)-1:
				speed *= 20
			}
			seat.hello, seat.last = &pb.Hello{}, &pb.Report{Address: "open:7400"}
			seat.up, seat.down = bandwidth.Guess(speed, 0), bandwidth.Guess(speed, 0)
		}
		if kept := s.isWorthKeeping(s.bornAt, s.seats[0], s.seats[:c.suspects], cuts); kept != c.kept {
			t.Errorf("%s: kept: %v", name, kept)
		}
	}
}
