package conductor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

// lacking is the progress of peers that wait for one member's parts.
func lacking(member uint32) func(int) *pb.Progress {
	return func(int) *pb.Progress {
		return &pb.Progress{ResultsMissing: scriptedChunks, Flows: []*pb.Progress_Flow{{Seat: member, PartsMissing: 1}}}
	}
}

func TestAPeerThatFellSilentOnASlowLinkIsProbedWhenItIsBack(t *testing.T) {
	const slow = 3
	s := newScript(t, fastLink, fastLink, fastLink, slowLink/100)
	s.play(time.Second, lacking(slow))
	s.peers[slow].dead = true
	s.play(longestHiccup+time.Second, lacking(slow))
	s.peers[slow].dead = false
	s.play(time.Second, waiting)
	seat := s.seats[slow]
	if seat.isMember() || !slices.ContainsFunc(seat.pace.Flows, (*pb.Pace_Flow).GetFiller) || float64(seat.pace.LeastUp) < s.neededRate(outbound) {
		t.Errorf("it is a member: %v, with the pace %v", seat.isMember(), seat.pace)
	}
}

func TestOwnersHearOfAWeightOfZeroThoughItsUplinkIsStuck(t *testing.T) {
	const helper = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[helper].weightless = true
	s.play(commit.RoundTrips+time.Second, lacking(helper))
	if named := s.schedule.Seats[helper]; named.HandIn == 0 || named.Drop != nil {
		t.Errorf("the schedule has %v", named)
	}
}

func TestAWeightOfZeroThatIsHandedInAtTheLastMomentIsNotLate(t *testing.T) {
	const helper = 3
	s := newScript(t, fastLink, fastLink, fastLink, slowLink/100)
	s.peers[helper].weightless, s.peers[helper].idle = true, true
	s.play(scriptedDeadline-time.Second, lacking(helper))
	s.peers[helper].idle, s.peers[helper].handedInAt = false, s.now
	if s.play(commit.RoundTrips+time.Second, lacking(helper)); !s.seats[helper].isMember() {
		t.Errorf("it was dropped: %v", s.seats[helper].drop)
	}
}

func TestAnOwnerThatIsRelievedLosesWhatWaitsInAllItsSockets(t *testing.T) {
	s := newScript(t, fastLink, fastLink, slowLink, slowLink)
	s.play(time.Second, waiting)
	fallen, member := s.seats[0], s.seats[3]
	s.relieve(fallen)
	fallen.traffic = &pb.Traffic{Neighbours: []*pb.Traffic_Neighbour{{Id: member.id, WaitedMs: 5000}}}
	s.play(time.Second, waiting)
	if flushes := func(f *pb.Pace_Flow) bool { return f.Seat == 0 && f.Flush }; s.pacer.Between(member.index, 0) != nil || !slices.ContainsFunc(member.pace.Flows, flushes) {
		t.Errorf("a member to which it owes nothing more has the pace %v", member.pace)
	}
}

// flushes reports whether one seat is told to drop its connections to another.
func (s *script) flushes(from, to int) bool {
	return slices.ContainsFunc(s.seats[from].pace.Flows, func(f *pb.Pace_Flow) bool { return int(f.Seat) == to && f.Flush })
}

func TestThePartsThatWaitForARelievedOwnerAreFlushed(t *testing.T) {
	const fallen, member = 0, 3
	s := newScript(t, fastLink, fastLink, slowLink, slowLink)
	s.play(time.Second, waiting)
	s.relieve(s.seats[fallen])
	s.seats[member].traffic = &pb.Traffic{Neighbours: []*pb.Traffic_Neighbour{{Id: s.seats[fallen].id, WaitedMs: 5000}}}
	if s.play(time.Second, waiting); s.pacer.Between(member, fallen) != nil || !s.flushes(member, fallen) {
		t.Errorf("a member that owes it nothing more has the pace %v", s.seats[member].pace)
	}
}

// squeeze has the first seats report that a downlink takes only so much of what they offer it.
func (s *script) squeeze(senders, to int, rate float64) {
	for _, p := range s.peers[:senders] {
		p.traffic = &pb.Traffic{IntervalUs: uint32(paceEvery.Microseconds()), Neighbours: []*pb.Traffic_Neighbour{{
			Id: s.seats[to].id, OfferedBytes: fastLink / 4, DeliveredBytes: uint32(rate / float64(senders) / 4), WaitedMs: 2000,
		}}}
	}
	if s.play(2*time.Second, waiting); !s.down(s.seats[to]).Full {
		s.Fatalf("the estimate is %v", s.down(s.seats[to]))
	}
}

func TestFillerIsFlushedFromALinkThatCollapsesUnlessThatIsTooSlowToDialAgain(t *testing.T) {
	const fallen = 3
	for left, flushed := range map[float64]bool{fastLink / 2: false, fastLink / 30: true, slowLink / 10: false} {
		s := newScript(t, fastLink, fastLink, fastLink, fastLink)
		s.peers[fallen].address = ""
		s.play(time.Second, waiting)
		s.probe(s.now, s.seats[fallen], inbound, 2*fastLink)
		if s.squeeze(3, fallen, left); s.flushes(0, fallen) != flushed {
			t.Errorf("with %.0f left, the pace is %v", left, s.seats[0].pace)
		}
	}
}

func TestAFallenMemberKeepsItsConnectionsWhenOthersSlicesMove(t *testing.T) {
	const fallen = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[fallen].address = ""
	s.play(time.Second, waiting)
	s.squeeze(3, fallen, fastLink/30)
	s.relieve(s.seats[1])
	if s.play(time.Second, waiting); s.owns(s.seats[1]) || s.flushes(0, fallen) {
		t.Errorf("the owners are %v, and the pace is %v", s.owners(), s.seats[0].pace)
	}
}

func TestAMemberThatMayBeFetchingTheLastResultGetsNoFiller(t *testing.T) {
	const late = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	getsFiller := func() bool {
		s.probe(s.now, s.seats[late], inbound, 2*fastLink)
		s.probe(s.now, s.seats[0], outbound, 2*fastLink)
		s.play(paceEvery, waiting)
		return slices.ContainsFunc(s.seats[0].pace.Flows, func(f *pb.Pace_Flow) bool { return f.Seat == late && f.Filler })
	}
	s.peers[late].idle = true
	s.play(time.Second, waiting)
	if s.seats[late].returning = true; getsFiller() {
		t.Error("it gets filler before it has handed in")
	}
	s.peers[late].idle = false
	if s.play(time.Second, waiting); !getsFiller() {
		t.Error("it gets none afterwards")
	}
}

func TestAPeerWhoseReportsWereStuckBeforeTheRoundHasAnAppeal(t *testing.T) {
	const stuck = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.config.LastReceipts = []*pb.Receipt{{Step: 1, Plan: 1}}
	s.takeOver()
	for _, p := range s.peers {
		p.idle = true
	}
	s.play(2*time.Second, waiting)
	s.peers[stuck].dead = true
	for range 4 * time.Second / paceEvery {
		s.seats[stuck].OverheardAt = s.now
		s.play(paceEvery, waiting)
	}
	for _, p := range s.peers {
		p.idle = false
	}
	s.play(4*time.Second, s.holding) // its connections have been flushed, so nobody hears it now
	s.peers[stuck].dead = false
	if s.play(2*time.Second, s.holding); len(s.outcome.GetMembers()) != len(s.peers) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

// trickling is the progress of peers of which the first gets one more of a member's parts with each report.
func trickling(member, parts uint32) func(int) *pb.Progress {
	return func(seat int) *pb.Progress {
		if seat > 0 {
			return waiting(seat)
		}
		parts = max(1, parts-1)
		return &pb.Progress{ResultsMissing: scriptedChunks, Flows: []*pb.Progress_Flow{{Seat: member, PartsMissing: parts}}}
	}
}

// limp has a seat report that its uplink takes little of what it offers the first, while another's has no trouble.
func (s *script) limp(seat int) {
	for from, lagMs := range map[int]uint32{1: 0, seat: 2000} {
		s.peers[from].traffic = &pb.Traffic{IntervalUs: uint32(paceEvery.Microseconds()), Neighbours: []*pb.Traffic_Neighbour{{
			Id: s.seats[0].id, OfferedBytes: 5000 + 10*lagMs, DeliveredBytes: 5000, LagMs: &lagMs,
		}}}
	}
}

// checkStragglerIsOut plays to a second after the deadline, by which the others must have committed without it.
func (s *script) checkStragglerIsOut(straggler int, progress func(int) *pb.Progress) {
	s.Helper()
	s.play(scriptedDeadline+time.Second-s.elapsed(s.now), func(seat int) *pb.Progress {
		if s.seats[straggler].isMember() {
			return progress(seat)
		}
		return s.holding(seat)
	})
	if s.outcome.GetDigest() == nil || s.hasMember(straggler) {
		s.Errorf("the straggler's drop is %v, and the outcome is %v", s.seats[straggler].drop, s.outcome)
	}
}

func TestAMemberWhoseLastFlowLimpsIsDroppedAtTheDeadline(t *testing.T) {
	const limping = 3
	for _, parts := range []uint32{1, 20} {
		s := newScript(t, fastLink, fastLink, fastLink, fastLink)
		s.peers[limping].address = ""
		s.play(scriptedDeadline-3*time.Second, trickling(limping, 2))
		s.limp(limping)
		s.checkStragglerIsOut(limping, trickling(limping, parts+10))
	}
}

func TestAMemberThatKeepsSendingGetsNoTimeBeyondTheDeadline(t *testing.T) {
	const late = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[1].address, s.peers[2].address, s.peers[late].address = "", "", ""
	s.play(time.Second, trickling(late, scriptedChunks))
	s.checkStragglerIsOut(late, trickling(late, scriptedChunks-4))
}

func TestASlowMemberGetsNoTimeThoughAnOwnerHoldsItUpToo(t *testing.T) {
	const slow, owner = 3, 2
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[slow].address = ""
	s.play(scriptedDeadline-3*time.Second, trickling(slow, scriptedChunks))
	s.relieve(s.seats[owner])
	s.play(time.Second, trickling(slow, 30))
	s.outlook.Members[slow].Arrives, s.outlook.Members[slow].Sent = 8, 1
	if s.countUploads(s.now); s.seats[slow].owed.held == 0 {
		t.Fatal("no owner holds it up")
	}
	s.limp(slow)
	s.checkStragglerIsOut(slow, trickling(slow, 26))
}

func TestNoDownloadIsWaitedForLongAfterTheDeadline(t *testing.T) {
	const slow = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[slow].address = ""
	s.play(scriptedDeadline-3*time.Second, waiting)
	missing := uint32(scriptedChunks)
	s.play(5*time.Second, func(seat int) *pb.Progress {
		if seat == slow {
			missing -= 2
			return &pb.Progress{ResultsMissing: missing}
		}
		return s.holding(seat)
	})
	s.checkAllCount()
}

func TestAMemberThatIsSlowToReachANewConductorKeepsItsPlace(t *testing.T) {
	const slow = 3
	s := newScript(t, fastLink, fastLink, fastLink, slowLink)
	s.play(scriptedDeadline-4*time.Second, lacking(slow))
	s.takeOver()
	s.peers[slow].dead = true
	for range 6 * time.Second / paceEvery {
		s.seats[slow].OverheardAt = s.now
		s.play(paceEvery, func(seat int) *pb.Progress {
			if s.seats[slow].isMember() {
				return lacking(slow)(seat)
			}
			return s.holding(seat)
		})
	}
	s.peers[slow].dead = false
	if s.play(2*time.Second, s.holding); len(s.outcome.GetMembers()) != len(s.peers) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAMemberThatSendsTooSlowlyIsLateWhateverIsBelievedOfItsLink(t *testing.T) {
	const slow, owner = 3, 2
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[slow].address = ""
	s.play(2*time.Second, trickling(slow, 30))
	s.relieve(s.seats[owner])
	calls := 0
	s.checkStragglerIsOut(slow, func(seat int) *pb.Progress {
		calls++
		return trickling(slow, uint32(40-calls/32))(seat / 2) // a chunk a second in all, of the five that it needs
	})
}

func TestALeaderThatIsStarvedOfProcessorTimeKeepsTheHardEnd(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.play(time.Second, waiting)
	for end := s.round.StartedAt().Add(scriptedDeadline*3/2 + 5*time.Second); s.outcome == nil && s.now.Before(end); s.now = s.now.Add(time.Second) {
		s.play(paceEvery, waiting)
	}
	if s.outcome == nil {
		t.Errorf("the round is open at its hard end, and its clock says %v", s.elapsed(s.now))
	}
}

func TestANewcomerThatFetchesItsStateUntilTheDeadlineIsSaidToBeCatchingUp(t *testing.T) {
	const newcomer = 2
	s := newScript(t, fastLink, fastLink, fastLink)
	last := afterBoth()
	last.Digest = []byte{1}
	s.config.LastReceipts = []*pb.Receipt{last}
	s.takeOver()
	s.peers[newcomer].idle = true
	s.play(time.Second, waiting)
	s.seats[newcomer].pursuit.Behind = true
	if s.play(scriptedDeadline, waiting); s.seats[newcomer].drop.GetReason() != pb.Drop_REASON_CATCHING_UP {
		t.Errorf("its drop is %v", s.seats[newcomer].drop)
	}
}

// The only owner's uplink is full with another stage's results, and the member's downlink is not full at all.
func TestNoMemberIsDroppedForTheShareOfAnUplinkThatAnotherStageHas(t *testing.T) {
	const owner, member = 0, 1
	s := newScript(t, slowLink, fastLink, fastLink)
	stage := func(ids ...uint64) *pb.Plan_Stage { return &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: ids}}} }
	s.config.Settings.Stages, s.config.Plans[0].Stages = 2, []*pb.Plan_Stage{stage(1, 2), stage(3)}
	s.takeOver()
	s.peers[member].address, s.peers[2].address = "", ""
	s.play(time.Second, waiting)
	other := s.stages[1]
	lagMs := uint32(500)
	s.peers[owner].traffic = &pb.Traffic{IntervalUs: uint32(paceEvery.Microseconds()), Neighbours: []*pb.Traffic_Neighbour{
		{Id: 2, OfferedBytes: 40000, DeliveredBytes: 10000, LagMs: &lagMs}, {Id: 3, OfferedBytes: 160000, DeliveredBytes: 40000, LagMs: &lagMs},
	}}
	s.play(scriptedDeadline+3*time.Second, func(seat int) *pb.Progress {
		if guest := other.seatOf[1]; guest != nil {
			guest.progressAt = s.now
		}
		if seat == owner {
			return s.holding(seat)
		}
		return waitingFor(0)
	})
	if !s.seats[member].isMember() {
		t.Errorf("the member's drop is %v", s.seats[member].drop)
	}
}

func TestAWeightOfZeroCountsThoughItsPeerIsLostBeforeAnyOwnerHasHeardOfIt(t *testing.T) {
	const helper = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[helper].weightless = true
	progress := func(seat int) *pb.Progress {
		if given := s.peers[seat].schedule; given == nil || (given.Seats[helper].HandIn == 0 && given.Seats[helper].Drop == nil) {
			return lacking(helper)(seat)
		}
		return s.holding(seat)
	}
	s.play(2*paceEvery, progress)
	s.seats[helper].cutOff, s.peers[helper].dead = s.seats[helper].dropped(pb.Drop_REASON_CUT_OFF, ""), true
	s.play(scriptedDeadline, progress)
	s.checkAllCount()
}

// Its uplink has fallen to a trickle, so its pings go unanswered, and its hand-in is long in coming.
func TestAPeerWhoseWeightWasZeroIsAwaitedThoughItSeemsCutOff(t *testing.T) {
	const helper = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	for _, p := range s.peers {
		p.traffic = &pb.Traffic{IntervalUs: uint32(paceEvery.Microseconds())}
	}
	p := s.peers[helper]
	p.weightless, p.idle = true, true
	s.play(time.Second, waiting)
	s.seats[helper].weightless = true
	for other := range uint64(helper) {
		p.traffic.Neighbours = append(p.traffic.Neighbours, &pb.Traffic_Neighbour{Id: other + 1, Unheard: true})
	}
	s.play(5*time.Second, func(seat int) *pb.Progress {
		if seat == helper {
			return waitingFor(0)
		}
		return waiting(seat)
	})
	if seat := s.seats[helper]; seat.cutOff == nil || !seat.isMember() {
		t.Fatalf("it should seem cut off, and its drop is %v", seat.drop)
	}
	p.idle = false
	s.play(time.Second, waiting)
	s.play(5*time.Second, s.holding)
	s.checkAllCount()
}

// What its sockets take is no sign of progress.
func TestAnOwnerWhoseLineHasFallenGetsNoTimeForBytesThatDoNotArrive(t *testing.T) {
	const fallen = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(scriptedDeadline-2*time.Second, lacking(fallen))
	s.relieve(s.seats[fallen])
	unsent := uint32(30)
	s.checkStragglerIsOut(fallen, func(seat int) *pb.Progress {
		if seat != fallen {
			return &pb.Progress{ResultsMissing: scriptedChunks, Flows: []*pb.Progress_Flow{{Seat: fallen, PartsMissing: 30}}}
		}
		unsent = max(2, unsent-2)
		return &pb.Progress{ResultsMissing: scriptedChunks, Flows: []*pb.Progress_Flow{{PartsUnsent: unsent}}}
	})
}

func TestADownlinkThatHasFallenIsNotAwaitedPastTheDeadlineThoughSlicesHaveMoved(t *testing.T) {
	const fallen = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(scriptedDeadline-3*time.Second, waiting)
	s.squeeze(3, fallen, fastLink/30)
	s.relieve(s.seats[fallen])
	missing := uint32(scriptedChunks)
	s.play(scriptedDeadline+time.Second-s.elapsed(s.now), func(seat int) *pb.Progress {
		if seat == fallen {
			missing -= 2
			return &pb.Progress{ResultsMissing: missing}
		}
		return s.holding(seat)
	})
	s.checkAllCount()
}

func TestAnEarlyRepairBuysNoDownloadTimePastTheDeadline(t *testing.T) {
	const slow = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(time.Second, waiting)
	s.relieve(s.seats[slow])
	s.play(scriptedDeadline-4*time.Second, waiting)
	missing := uint32(scriptedChunks)
	s.play(4*time.Second+paceEvery, func(seat int) *pb.Progress {
		if seat == slow {
			missing -= 2
			return &pb.Progress{ResultsMissing: missing}
		}
		return s.holding(seat)
	})
	s.checkAllCount()
}

func TestAPeerWhoseLineTricklesGetsNoTimeForOthers(t *testing.T) {
	const fallen = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(scriptedDeadline-4*time.Second, lacking(fallen))
	s.squeeze(3, fallen, slowLink/10)
	s.play(5*paceEvery, lacking(fallen))
	s.relieve(s.seats[fallen])
	s.checkStragglerIsOut(fallen, lacking(fallen))
}

func TestAnOwnerWhoseReportsAreStuckBehindItsResultsIsRelieved(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(scriptedDeadline/2, waiting)
	s.peers[0].dead = true
	for range 4 * time.Second / paceEvery {
		s.seats[0].OverheardAt = s.now
		s.play(paceEvery, func(int) *pb.Progress { return waitingFor(0) })
	}
	if s.owns(s.seats[0]) {
		t.Error("it still owns")
	}
}

// Now and then an old report gets through, by which it still lacks parts.
func TestAnOwnerThatIsNeitherHeardNorSilentIsRelievedByTheDeadline(t *testing.T) {
	for _, gap := range []time.Duration{1500 * time.Millisecond, 2500 * time.Millisecond} {
		s := newScript(t, fastLink, fastLink, fastLink, fastLink)
		s.play(time.Second, waiting)
		for at := time.Duration(0); at < scriptedDeadline*3/4 && s.owns(s.seats[0]); at += paceEvery {
			s.peers[0].dead, s.seats[0].OverheardAt = at%gap != 0, s.now
			s.play(paceEvery, func(seat int) *pb.Progress {
				if seat == 0 {
					return lacking(1)(seat)
				}
				return waitingFor(0)
			})
		}
		if s.owns(s.seats[0]) {
			t.Errorf("with a report every %v, it still owns", gap)
		}
	}
}

func TestAHiccupCostsNoOwnerItsSlices(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(scriptedDeadline/2, waiting)
	for _, spell := range []time.Duration{1750 * time.Millisecond, 1500 * time.Millisecond} {
		s.peers[0].dead = !s.peers[0].dead
		s.play(spell, func(int) *pb.Progress { return waitingFor(0) })
	}
	if s.seats[0].relieved {
		t.Error("it is relieved")
	}
}

func TestAWaitForAnOwnerIsNotHeldAgainstADownload(t *testing.T) {
	const last = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(scriptedDeadline*3/4, waiting)
	s.play(time.Second, func(seat int) *pb.Progress {
		if seat == last {
			return waiting(seat)
		}
		return s.holding(seat)
	})
	if s.outcome != nil {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAnEarlyRepairForAMembersOwnFallBuysItNoTime(t *testing.T) {
	const fallen = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(time.Second, lacking(fallen))
	s.squeeze(3, fallen, fastLink/30)
	s.relieve(s.seats[fallen])
	s.play(paceEvery, lacking(fallen))
	for _, p := range s.peers {
		p.traffic = nil
	}
	progress := trickling(fallen, 2*scriptedChunks)
	s.checkStragglerIsOut(fallen, func(seat int) *pb.Progress {
		progress(seat) // it keeps the pace that the deadline asks
		return progress(seat)
	})
}

func TestAPeerWithTooSlowAnUplinkIsToldWhichDeadlineWouldDo(t *testing.T) {
	const slow = 2
	s := newScript(t, fastLink, fastLink, slowLink/4) // a vector takes it 33 s
	s.play(scriptedDeadline+time.Second, lacking(slow))
	if why := s.seats[slow].drop.GetDetail(); !strings.Contains(why, "set --deadline 46s") {
		t.Errorf("it is told %q", why)
	}
}

func TestNoMemberIsDroppedForTheShareOfADownlinkThatAnotherStageHas(t *testing.T) {
	const owner, member = 0, 1
	s := newScript(t, slowLink, fastLink, fastLink)
	stage := func(ids ...uint64) *pb.Plan_Stage { return &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: ids}}} }
	s.config.Settings.Stages, s.config.Plans[0].Stages = 2, []*pb.Plan_Stage{stage(1, 2), stage(3)}
	s.takeOver()
	s.peers[member].address, s.peers[2].address = "", ""
	s.play(time.Second, waiting)
	for _, p := range s.peers[1:] {
		p.traffic = &pb.Traffic{IntervalUs: uint32(paceEvery.Microseconds()), Neighbours: []*pb.Traffic_Neighbour{
			{Id: 1, OfferedBytes: slowLink / 4, DeliveredBytes: slowLink / 8, LagMs: new(uint32(500))},
		}}
	}
	s.play(scriptedDeadline+time.Second, func(seat int) *pb.Progress {
		if guest := s.stages[1].seatOf[1]; guest != nil {
			guest.progressAt = s.now
		}
		if seat == owner {
			return lacking(member)(seat)
		}
		return &pb.Progress{ResultsMissing: scriptedChunks, Flows: []*pb.Progress_Flow{{PartsUnsent: uint32(seat - 1)}}}
	})
	if down := s.down(s.seats[owner]); !down.Full || hasJustFallen(down) || !s.seats[member].isMember() {
		t.Errorf("the owner's downlink is %v, and the member's drop is %v", down, s.seats[member].drop)
	}
}

func TestAReceiptDoesNotCallAPeerSilentThatWasOnlyPresumedGone(t *testing.T) {
	const paused = 0
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[paused].idle = true
	s.play(time.Second, waiting)
	seat := s.seats[paused]
	s.peers[paused].dead, seat.presumedAt = true, s.now
	s.play(time.Second, waiting)
	s.peers[paused].dead, seat.absent = false, true
	if s.play(time.Second, waiting); seat.drop.GetReason() != pb.Drop_REASON_NO_HAND_IN {
		t.Errorf("its drop is %v", seat.drop)
	}
}

// Its reports wait in the queue of its own uplink, whose fall the estimator has not seen.
func TestAStragglerThatWasDroppedAsSilentIsGivenNoTimeForItsOwnReturn(t *testing.T) {
	const slow = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(scriptedDeadline-4*time.Second, lacking(slow))
	s.peers[slow].dead = true
	s.play(3500*time.Millisecond, lacking(slow))
	s.peers[slow].dead = false
	s.play(2*paceEvery, lacking(slow))
	s.checkStragglerIsOut(slow, trickling(slow, 30))
}

func TestAStragglerThatIsSilentAtTheDeadlineIsNotLetBackInAfterIt(t *testing.T) {
	const slow = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	behind := func(int) *pb.Progress {
		return &pb.Progress{ResultsMissing: scriptedChunks, Flows: []*pb.Progress_Flow{{Seat: slow, PartsMissing: scriptedChunks / 10}}}
	}
	s.play(scriptedDeadline-1500*time.Millisecond, behind)
	s.putOff(s.seats[slow], s.now.Add(3500*time.Millisecond)) // as a move of its slices does
	s.play(3*paceEvery, behind)
	s.peers[slow].dead = true
	s.play(1500*time.Millisecond, behind)
	if s.seats[slow].isMember() {
		t.Fatal("it is not presumed gone")
	}
	s.peers[slow].dead = false
	for range 3 {
		if s.play(paceEvery, behind); s.seats[slow].isMember() {
			t.Fatalf("it is a member again after %v", s.elapsed(s.now))
		}
	}
}

func TestWrongGuessesDoNotPutAStragglerOffAgainAndAgain(t *testing.T) {
	const slow = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(scriptedDeadline-5*paceEvery, lacking(slow))
	seat := s.seats[slow]
	for range 2 {
		s.peers[slow].dead, seat.presumedAt = true, s.now
		s.play(4*paceEvery, lacking(slow))
		s.peers[slow].dead = false
		s.play(2*paceEvery, lacking(slow))
	}
	if seat.allowance > commit.RoundTrips {
		t.Errorf("it is given %v beyond the deadline", seat.allowance)
	}
}

func TestAStragglerThatIsWronglyPresumedGoneIsOutASecondAfterTheDeadline(t *testing.T) {
	const slow = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(scriptedDeadline-5*paceEvery, lacking(slow))
	s.peers[slow].dead, s.seats[slow].presumedAt = true, s.now
	s.play(4*paceEvery, lacking(slow))
	s.peers[slow].dead = false
	s.play(2*paceEvery, lacking(slow))
	s.checkStragglerIsOut(slow, trickling(slow, 30))
}

// Its acknowledgements share that downlink, so its parts arrive only once that has been nearly empty for some round trips.
func TestAnOwnerWhoseDownlinkAloneFallsKeepsItsPlace(t *testing.T) {
	const fallen, left = 3, slowLink / 5
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(time.Second, lacking(fallen))
	s.squeeze(3, fallen, left)
	s.relieve(s.seats[fallen])
	for emptyFor := time.Duration(0); emptyFor < commit.RoundTrips && s.seats[fallen].isMember(); emptyFor += paceEvery {
		s.play(paceEvery, lacking(fallen))
		offered := 0.0
		for _, f := range s.seats[fallen].flows {
			offered += f.Back.Rate
		}
		if offered > left/10 {
			emptyFor = -paceEvery
		}
	}
	if s.play(scriptedHardEnd, s.holding); !s.hasMember(fallen) || s.took > scriptedDeadline {
		t.Errorf("its drop is %v, after %v", s.seats[fallen].drop, s.took)
	}
}

func TestALateRepairKeepsNoRoundWaitingForADownloadTwoSecondsPastTheDeadline(t *testing.T) {
	const slow = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink, fastLink)
	s.play(scriptedDeadline-4*time.Second, waiting)
	s.peers[4].dead = true
	s.play(4*time.Second, waiting)
	missing := uint32(scriptedChunks)
	s.play(scriptedHardEnd, func(seat int) *pb.Progress {
		if seat == slow {
			missing -= 2 // faster than the deadline asks
			return &pb.Progress{ResultsMissing: missing}
		}
		return s.holding(seat)
	})
	if !s.hasMember(slow) || s.took > scriptedDeadline+2*time.Second {
		t.Errorf("after %v, the outcome is %v", s.took, s.outcome)
	}
}

// A member that is sound must send the parts of their slices again.
func TestARetryGoesOnPastTheDeadlineAndEndsByTheHardEnd(t *testing.T) {
	const sound = 3
	s := newScript(t, fastLink, fastLink, fastLink, slowLink)
	s.peers[sound].address = ""
	s.play(scriptedDeadline-4*time.Second, waiting)
	s.peers[2].dead = true
	s.play(2*time.Second, waiting)
	s.peers[1].dead = true
	if s.play(4500*time.Millisecond, trickling(sound, 50)); s.outcome != nil || !s.seats[sound].isMember() {
		t.Errorf("after %v, the retry has been cut short: %v", s.elapsed(s.now), s.outcome)
	}
	if s.play(scriptedHardEnd+time.Second-s.elapsed(s.now), trickling(sound, 50)); s.outcome == nil {
		t.Error("it is open past its hard end")
	}
}

func TestTheClockOfARoundThatAnOutsiderStartsRunsFromItsHandIn(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.peers[0].idle, s.peers[1].idle = true, true
	s.play(time.Second, waiting)
	s.seats[1].absent = true
	s.play(time.Second, waiting)
	s.peers[1].idle, s.peers[1].handedInAt = false, s.now
	s.Hear(s.now, Arrival{ID: 2, Report: s.peers[1].report(s.now, nil)})
	if s.Tick(s.now.Add(paceEvery)); !s.round.StartedAt().Equal(s.now) {
		t.Errorf("it begins %v later", s.round.StartedAt().Sub(s.now))
	}
}

func TestAnOldLimitOfASharedLinkMakesNobodyLate(t *testing.T) {
	const behind = 1
	s := newScript(t, fastLink, fastLink)
	s.peers[behind].address = ""
	s.play(time.Second, waiting)
	for _, isFull := range []bool{false, true} {
		round, slow := s.toPace(s.now), bandwidth.Link{Likely: 100, Pace: 100, Limited: true, Full: isFull, Cause: bandwidth.Shared}
		round.Links.Shared[behind] = round.Links.Add(slow, slow)
		s.pacer.Pace(s.now, round)
		if rate := s.pacer.Between(behind, 0).Rate; (rate >= s.neededRate(outbound)) == isFull {
			t.Errorf("if being full is %v, it may send %.0f bytes a second, and needs %.0f", isFull, rate, s.neededRate(outbound))
		}
	}
}

// Its downlink takes one sender's parts just by the deadline, and none of the other's.
func TestAnOwnerThatTakesItsSendersInTurnCostsTheLastNothing(t *testing.T) {
	const owner, first, last = 0, 1, 2
	s := newScript(t, fastLink, fastLink, fastLink)
	s.config.Settings.DeadlineMs = 4000
	s.takeOver()
	s.play(5*time.Second, func(seat int) *pb.Progress {
		p := waiting(seat)
		if seat == owner && s.owns(s.seats[owner]) {
			p.Flows = []*pb.Progress_Flow{{Seat: last, PartsMissing: 30}}
			if !s.started() || s.elapsed(s.now) < s.deadline-time.Second/2 {
				p.Flows = append(p.Flows, &pb.Progress_Flow{Seat: first, PartsMissing: 1})
			}
		}
		return p
	})
	s.play(time.Second, s.holding)
	s.checkAllCount()
}

func TestResultsOfSlicesThatHaveMovedHoldUpNoParts(t *testing.T) {
	const shedding, to = 3, 0
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(time.Second, lacking(shedding))
	s.peers[shedding].traffic = &pb.Traffic{IntervalUs: uint32(paceEvery.Microseconds())}
	for _, other := range s.seats[:shedding] {
		s.peers[shedding].traffic.Neighbours = append(s.peers[shedding].traffic.Neighbours, &pb.Traffic_Neighbour{
			Id: other.id, OfferedBytes: fastLink / 4, DeliveredBytes: fastLink / 16, WaitedMs: 2000,
		})
	}
	s.play(2*time.Second, lacking(shedding))
	if up := s.up(s.seats[shedding]); !up.Full || hasJustFallen(up) || s.flushes(shedding, to) {
		t.Fatalf("the estimate is %+v, and the pace %v", up, s.seats[shedding].pace)
	}
	s.seats[shedding].full = true // so its slices move
	if s.play(time.Second, lacking(shedding)); s.owns(s.seats[shedding]) || !s.flushes(shedding, to) {
		t.Errorf("the owners are %v, and the pace is %v", s.owners(), s.seats[shedding].pace)
	}
}

func TestNoFlowOfALargeStageStandsStillBetweenTwoFullLinks(t *testing.T) {
	const from, to = 0, 1
	s := newScript(t, slices.Repeat([]float32{fastLink}, 6)...)
	s.config.LargeStage = 5
	s.takeOver()
	s.play(time.Second, lacking(from))
	round, full := s.toPace(s.now), bandwidth.Link{Likely: 1000, Pace: 1000, Limited: true, Full: true}
	round.Links.All[forecast.Uplink(from)], round.Links.All[forecast.Downlink(to)] = full, full
	named := slices.ContainsFunc(s.pacer.Pace(s.now, round)[from].Flows, func(f *pb.Pace_Flow) bool { return f.Seat == to })
	if f := s.pacer.Between(from, to); !named || f.Rate < full.Pace/100 {
		t.Errorf("the flow is %+v", f)
	}
}

func TestAFalteringOwnerGetsNoTimeToSendWhatItHadOwned(t *testing.T) {
	const faltering = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(time.Second, lacking(faltering))
	for at := time.Duration(0); s.elapsed(s.now) < scriptedDeadline+time.Second/2; at += paceEvery {
		s.peers[faltering].dead, s.seats[faltering].OverheardAt = at%(2*time.Second) != 0, s.now
		if s.elapsed(s.now) > scriptedDeadline-time.Second {
			s.relieve(s.seats[faltering])
		}
		s.play(paceEvery, lacking(faltering))
	}
	if s.seats[faltering].isMember() {
		t.Errorf("it is due after %v", s.elapsed(s.round.Due(faltering)))
	}
}

func TestOfTwoTheOwnerThatTakesNoPartsLosesItsSlicesBeforeTheSenderItsPlace(t *testing.T) {
	const stuck, sender = 0, 1
	s := newScript(t, fastLink, fastLink)
	s.play(scriptedDeadline+time.Second, func(seat int) *pb.Progress {
		if seat == stuck && !s.seats[stuck].relieved {
			return &pb.Progress{ResultsMissing: scriptedChunks, Flows: []*pb.Progress_Flow{{Seat: sender, PartsMissing: 10}}}
		}
		return waiting(seat)
	})
	if s.owns(s.seats[stuck]) || !s.seats[sender].isMember() {
		t.Errorf("the slices are %v, and the sender's drop is %v", s.slices, s.seats[sender].drop)
	}
}
