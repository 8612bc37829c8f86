package conductor

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestACutThatNoFlowCrossesCostsNobodyARoundThatHasBegun(t *testing.T) {
	for _, crossed := range []bool{false, true} {
		s, start := stageOf(6), time.Now()
		now := start.Add(time.Second)
		for _, seat := range s.seats {
			seat.hello, seat.last, seat.ReportedAt = &pb.Hello{}, &pb.Report{Plan: 1, Address: "open:7400"}, now
		}
		cut := s.seats[0]
		unheard := []*pb.Traffic_Neighbour{{Id: s.seats[1].id, Unheard: true}, {Id: s.seats[2].id, Unheard: true}}
		s.slices = []allreduce.Slice{{Owner: 5, To: s.layout.Chunks()}}
		if crossed {
			s.slices[0].Owner = cut.index
		}
		s.reroute(start)
		s.start(start, start)
		for at := start.Add(-2 * time.Second); !at.After(now); at = at.Add(paceEvery) {
			for _, seat := range s.seats {
				s.estimator.Hear(at, seat.id, &pb.Traffic{IntervalUs: 1, Neighbours: map[bool][]*pb.Traffic_Neighbour{true: unheard}[seat == cut]})
			}
			s.estimator.Tick(at)
			s.settleCuts(at)
		}
		s.review(now)
		if s.reslice(now, true); s.isCut() || (!crossed && (!cut.isMember() || s.slices[0].Owner != 5)) {
			t.Errorf("crossed by a flow: %v; still a member: %v, under the slices %v", crossed, cut.isMember(), s.slices)
		}
	}
}

// Two peers lose the other two, and the four cuts are found one by one, in any order.
func TestACutBetweenTwoPairsCostsOnlyOnePair(t *testing.T) {
	for seed := range uint64(40) {
		s, dice := newScript(t, fastLink, fastLink, fastLink, fastLink), rand.New(rand.NewPCG(seed, 0))
		for _, i := range dice.Perm(4)[:dice.IntN(4)] {
			s.peers[i].address = ""
		}
		for _, p := range s.peers {
			p.traffic = &pb.Traffic{IntervalUs: uint32(paceEvery.Microseconds())}
		}
		wanting := func(seat int) *pb.Progress {
			p := waiting(seat)
			for other := range s.seats {
				if other/2 != seat/2 && s.seats[other].isMember() && s.owns(s.seats[seat]) {
					p.Flows = append(p.Flows, &pb.Progress_Flow{Seat: uint32(other), PartsMissing: 1})
				}
			}
			return p
		}
		s.play(time.Second, wanting)
		for _, cut := range dice.Perm(4) {
			from, to := s.peers[cut/2].traffic, s.seats[2+cut%2]
			from.Neighbours = append(from.Neighbours, &pb.Traffic_Neighbour{Id: to.id, Unheard: true})
			s.play(time.Duration(dice.IntN(3))*time.Second, wanting)
		}
		s.play(5*time.Second, wanting)
		if s.play(scriptedHardEnd, s.holding); len(s.outcome.GetMembers()) < 2 {
			t.Errorf("with seed %d, the outcome is %v", seed, s.outcome)
		}
	}
}

// The step cannot commit either way, but the other two have done nothing wrong.
func TestAnOnlyOwnerThatIsCutFromBothOthersIsBlamedInTheirPlace(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.peers[1].address, s.peers[2].address = "", ""
	for _, p := range s.peers {
		p.traffic = &pb.Traffic{IntervalUs: uint32(paceEvery.Microseconds())}
	}
	wanting := func(seat int) *pb.Progress {
		p := waiting(seat)
		if seat == 0 {
			p.Flows = []*pb.Progress_Flow{{Seat: 1, PartsMissing: 1}, {Seat: 2, PartsMissing: 1}}
		}
		return p
	}
	s.play(time.Second, wanting)
	s.peers[0].traffic.Neighbours = []*pb.Traffic_Neighbour{{Id: s.seats[1].id, Unheard: true}, {Id: s.seats[2].id, Unheard: true}}
	s.play(scriptedHardEnd, wanting)
	if dropped := s.outcome.GetDropped(); len(dropped) != 1 || dropped[0].Id != s.seats[0].id {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAnOnlyOwnerStaysIfItsSideOfACutHasHalfOfTheVoters(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink, fastLink)
	for i, p := range s.peers {
		if p.traffic = (&pb.Traffic{IntervalUs: uint32(paceEvery.Microseconds())}); i > 0 {
			p.address = ""
		}
	}
	s.config.LastReceipts = []*pb.Receipt{{Step: 1, Plan: 1, Scale: &pb.Scale{}, Members: []*pb.Receipt_Member{{Id: 1, Weight: 1}, {Id: 3, Weight: 1}}}}
	s.takeOver()
	wanting := func(seat int) *pb.Progress {
		p := waiting(seat)
		if seat == 0 {
			p.Flows = []*pb.Progress_Flow{{Seat: 2, PartsMissing: 1}, {Seat: 3, PartsMissing: 1}, {Seat: 4, PartsMissing: 1}}
		}
		return p
	}
	s.play(time.Second, wanting)
	for _, seat := range s.seats[2:] {
		s.peers[0].traffic.Neighbours = append(s.peers[0].traffic.Neighbours, &pb.Traffic_Neighbour{Id: seat.id, Unheard: true})
	}
	s.play(3*time.Second, wanting)
	if s.play(scriptedHardEnd, s.holding); len(s.outcome.GetMembers()) != 2 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

// A cut shows only once bytes have waited on it, so each new layout finds the next.
func TestCutsThatAreFoundOneByOneHoldNoRoundPastItsDeadline(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink, fastLink/10, fastLink/10, fastLink/10)
	for _, p := range s.peers {
		p.traffic = &pb.Traffic{IntervalUs: uint32(paceEvery.Microseconds())}
	}
	wanting := func(seat int) *pb.Progress {
		p := waiting(seat)
		for other := range 4 {
			if seat < 4 && other/2 != seat/2 && s.seats[other].isMember() && s.owns(s.seats[seat]) {
				p.Flows = append(p.Flows, &pb.Progress_Flow{Seat: uint32(other), PartsMissing: 1})
			}
		}
		return p
	}
	for pair, after := range []time.Duration{scriptedDeadline - 2*time.Second, 3 * time.Second} {
		s.play(after, wanting)
		from := s.peers[pair].traffic
		from.Neighbours = append(from.Neighbours, &pb.Traffic_Neighbour{Id: s.seats[2+pair].id, Unheard: true})
	}
	s.play(2*time.Second, func(i int) *pb.Progress {
		if slices.ContainsFunc(s.seats, func(owner *seat) bool { return len(wanting(owner.index).Flows) > 0 }) {
			return wanting(i)
		}
		return s.holding(i)
	})
	if s.outcome == nil && s.count((*seat).isMember) == len(s.seats) {
		t.Errorf("after %v the round still waits for everybody", s.elapsed(s.now))
	}
}

// The second owner's downlink falls when it has had all its parts, so that shows only once it is given some of the first's slices.
func TestThrottlesThatOverlapHoldNoRoundPastItsDeadline(t *testing.T) {
	for throttled := 1; throttled <= 2; throttled++ {
		s := newScript(t, fastLink, fastLink, fastLink, fastLink, fastLink/10, fastLink/10, fastLink/10)
		s.play(scriptedDeadline+2*time.Second, func(seat int) *pb.Progress {
			fallen := slices.IndexFunc(s.seats[:throttled], s.owns)
			if fallen < 0 {
				return s.holding(seat)
			}
			p := waiting(seat)
			for other := range s.seats {
				if seat == fallen && other != seat && s.seats[other].isMember() {
					p.Flows = append(p.Flows, &pb.Progress_Flow{Seat: uint32(other), PartsMissing: 1})
				}
			}
			return p
		})
		if s.outcome == nil {
			t.Fatalf("with %d throttled, the round is open after %v", throttled, s.elapsed(s.now))
		}
	}
}

// The same for uplinks: the second owner has sent all its own results when its line falls.
func TestOwnersWhoseUplinksFallOneByOneHoldNoRoundPastItsDeadline(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink, fastLink/10, fastLink/10, fastLink/10)
	s.play(time.Second, waiting)
	s.play(scriptedDeadline, func(seat int) *pb.Progress {
		switch fallen := slices.IndexFunc(s.seats[:2], s.owns); fallen {
		case -1, seat:
			return s.holding(seat)
		default:
			return waitingFor(fallen)
		}
	})
	s.checkAllCount()
}

// It takes two thirds of what the deadline asks, so it is never far behind that pace.
func TestAnOwnerThatIsOnlySomewhatTooSlowIsRelievedInTime(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(time.Second, waiting)
	share := float64(chunksOf(s.seats[0], s.slices))
	s.play(scriptedDeadline*2/3, func(seat int) *pb.Progress {
		p := waiting(seat)
		for other := uint32(1); seat == 0 && other < 4; other++ {
			p.Flows = append(p.Flows, &pb.Progress_Flow{Seat: other, PartsMissing: uint32(share * (1 - s.elapsed(s.now).Seconds()/30))})
		}
		return p
	})
	if s.owns(s.seats[0]) {
		t.Error("it still owns")
	}
}

// The owner has the parts of half its senders, and the forecast says that the others only wait for it.
func TestNoOwnerIsWaitedForPastTheDeadlineWhileFewSendersAreLeft(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink, fastLink)
	missing := uint32(4 * scriptedChunks)
	s.play(scriptedDeadline+time.Second, func(seat int) *pb.Progress {
		p := waiting(seat)
		if seat == 0 {
			missing -= 2
			p.Flows = []*pb.Progress_Flow{{Seat: 1, PartsMissing: missing}, {Seat: 2, PartsMissing: missing}}
		}
		if seat == 0 && s.started() && len(s.outlook.Members) > 2 {
			s.outlook.Members[1].Arrives, s.outlook.Members[2].Arrives = 3, 3
			s.countUploads(s.now)
		}
		return p
	})
	if s.owns(s.seats[0]) {
		t.Errorf("it still owns after %v", s.elapsed(s.now))
	}
}

// Its own download fills what is left of its line, so the last parts of one sender wait, though they are few.
func TestAnOwnerWhoseDownlinkHasFallenIsRelievedThoughOneSenderIsLeft(t *testing.T) {
	const fallen, sender = 3, 4
	s := newScript(t, fastLink, fastLink, fastLink, fastLink, fastLink)
	s.play(time.Second, waiting)
	s.squeeze(3, fallen, slowLink/3)
	s.play(scriptedDeadline*2/3-s.elapsed(s.now), func(seat int) *pb.Progress {
		p := waiting(seat)
		if seat == fallen && s.owns(s.seats[fallen]) {
			p.Flows = []*pb.Progress_Flow{{Seat: sender, PartsMissing: 1}}
		}
		return p
	})
	if s.owns(s.seats[fallen]) {
		t.Errorf("it still owns after %v", s.elapsed(s.now))
	}
}

// The owner is the only one, so it cannot be relieved.
func TestNoSenderIsDroppedForPartsThatWaitOnAFallenDownlink(t *testing.T) {
	const fallen, sender = 3, 4
	s := newScript(t, fastLink, fastLink, fastLink, fastLink, fastLink)
	for _, seat := range []int{0, 1, 2, sender} {
		s.peers[seat].address = ""
	}
	s.play(time.Second, waiting)
	s.squeeze(3, fallen, slowLink/3)
	s.play(scriptedDeadline+time.Second-s.elapsed(s.now), func(seat int) *pb.Progress {
		p := waiting(seat)
		if seat == fallen {
			p.Flows = []*pb.Progress_Flow{{Seat: sender, PartsMissing: 1}}
		}
		return p
	})
	if drop := s.seats[sender].drop; drop != nil {
		t.Errorf("it is dropped: %v", drop)
	}
}
