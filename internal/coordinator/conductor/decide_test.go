package conductor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

const scriptedHardEnd = scriptedDeadline*3/2 + 5*time.Second

func TestProgressBeforeALargeStagesFirstReceipt(t *testing.T) {
	s := newScript(t, slices.Repeat([]float32{fastLink}, 6)...)
	s.config.LargeStage = 5
	s.takeOver()
	for number := range uint64(8) {
		for id := range uint64(len(s.peers)) {
			s.Hear(s.now, Arrival{ID: id + 1, Report: &pb.Report{Life: 1, Number: number + 1, Hello: &pb.Hello{}, Progress: &pb.Progress{}}})
		}
		s.now = s.now.Add(heartbeatEvery)
		s.Tick(s.now)
	}
}

// keptBy is the progress of peers that hold the result, of which some have it on disk.
func (s *script) keptBy(keepers ...int) func(int) *pb.Progress {
	return func(seat int) *pb.Progress {
		p := s.holding(seat)
		p.OnDisk = slices.Contains(keepers, seat)
		return p
	}
}

// awaitOtherStage plays until the stage has a verdict, which then waits for longer than a round may take.
func (s *script) awaitOtherStage(progress func(int) *pb.Progress) {
	s.play(time.Second, waiting)
	s.play(scriptedDeadline, progress)
	s.checkAllCount()
	s.outcome = nil
	if s.play(2*scriptedHardEnd, progress); s.outcome != nil {
		s.Fatalf("a second verdict: %v", s.outcome)
	}
}

func TestAVerdictThatWaitsIsMadeAgainWhenItsKeepersAreGone(t *testing.T) {
	s := newPipelineScript(t, 6)
	s.awaitOtherStage(s.keptBy(0, 1, 2))
	s.peers[0].dead = true
	s.play(commit.SilentAfter+time.Second, s.keptBy(1, 2))
	s.play(time.Second, s.keptBy(1, 2, 3))
	if r := s.outcome; len(r.GetMembers()) != 6 || r.Members[0].OnDisk || !r.Members[3].OnDisk {
		t.Errorf("the outcome is %v", r)
	}
}

func TestAVerdictThatWaitsIsMadeAgainWithoutARevokedMember(t *testing.T) {
	s := newPipelineScript(t, 5)
	s.peers[4].hand.IsIdle = true
	s.awaitOtherStage(s.keptBy(0, 1, 2))
	s.Revoke(5)
	if s.play(5*time.Second, s.holding); len(s.outcome.GetMembers()) != 4 || s.hasMember(4) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestNoStepCountsTheMicrobatchesOfARevokedWorker(t *testing.T) {
	s := newPipelineScript(t, 5)
	s.awaitOtherStage(s.keptBy(0, 1, 2))
	s.Revoke(5)
	if s.play(5*time.Second, s.holding); len(s.receipts) != 2 || s.receipts[1].Cause != "tainted" {
		t.Errorf("the receipts are %v", s.receipts)
	}
}

func TestAnAbortNamesAWorkerThatWasRevokedSinceTheLastTick(t *testing.T) {
	s := newPipelineScript(t, 5)
	s.awaitOtherStage(s.keptBy(0, 1, 2))
	s.Revoke(5)
	s.reconsider(s.now)
	s.Hear(s.now, Arrival{ID: 1, Report: s.peers[0].report(s.now, s.holding(0))})
	s.stages[0].decide(s.now) // as after any report that may complete a result
	s.play(5*time.Second, s.holding)
	if drops := s.outcome.GetDropped(); len(drops) != 1 || drops[0].Reason != pb.Drop_REASON_REVOKED {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAMemberThatIsRevokedBetweenTwoTicksDoesNotCount(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(time.Second, waiting)
	s.play(time.Second, s.keptBy(0, 1))
	s.Revoke(4)
	if s.play(5*time.Second, s.holding); len(s.outcome.GetMembers()) != 3 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestASuccessorCommitsNoRemnantOfAStage(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	last := &pb.Receipt{Step: 1, Plan: 1}
	for i, p := range s.peers {
		last.Members, p.dead = append(last.Members, &pb.Receipt_Member{Id: uint64(i + 1), Name: "ada", Weight: 1}), i > 0
	}
	s.config.LastReceipts = []*pb.Receipt{last}
	s.takeOver()
	if s.play(scriptedHardEnd, s.holding); !strings.Contains(s.outcome.GetAborted(), "only 1 of 4 contributors") || s.outcome.Dropped[0].Name != "ada" {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

// hosting has a guest own the whole vector. It returns a play in which that reports too.
func (s *script) hosting() (play func(span time.Duration, guest func() *pb.Progress, seats func(int) *pb.Progress)) {
	const id = 99
	for _, p := range s.peers {
		p.address = ""
	}
	reports := uint64(0)
	play = func(span time.Duration, guest func() *pb.Progress, seats func(int) *pb.Progress) {
		s.play(span, func(seat int) *pb.Progress {
			reports++
			duty := &pb.Report{Epoch: s.epoch, Serial: s.schedule.GetSerial(), Progress: guest()}
			s.Hear(s.now, Arrival{ID: id, Report: &pb.Report{Life: 1, Number: reports, Hello: &pb.Hello{}, Address: "open:7400", Duties: []*pb.Report{duty}}})
			return seats(seat)
		})
	}
	play(paceEvery, nearlyDone, waiting)
	s.enlist(s.now, s.volunteers[id])
	play(time.Second, nearlyDone, waiting)
	if !slices.ContainsFunc(s.slices, func(slice allreduce.Slice) bool { return s.stage.peers[slice.Owner].guest }) {
		s.Fatalf("the guest owns none of %v", s.slices)
	}
	return play
}

func nearlyDone() *pb.Progress { return &pb.Progress{ResultsMissing: 1} }

func TestAGuestThatNeverReportsItsNormsHoldsNoRoundUp(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.config.Settings.Bounds = &pb.Bounds{Norm: 10}
	s.hosting()(commit.RoundTrips+time.Second, nearlyDone, s.holding)
	s.checkAllCount()
}

func TestALoneMembersDigestIsHeldAgainstItsGuests(t *testing.T) {
	s := newScript(t, fastLink)
	sound := func() *pb.Progress { return s.holding(0) }
	if s.hosting()(scriptedHardEnd, sound, s.disputing(0, func(p *pb.Progress) { p.Digest[0]++ })); s.outcome.GetAborted() == "" {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestTheHandInOfAPeerThatIsLeftOutIsAnsweredByTheHardEnd(t *testing.T) {
	s := newScript(t, fastLink, slowLink/100)
	s.peers[0].idle, s.seats[1].quarantined = true, true
	if s.play(scriptedHardEnd, waiting); s.outcome == nil {
		t.Error("the step is still open")
	}
}

func TestASoundMemberKeepsItsPlaceHoweverManyOwnersAreLost(t *testing.T) {
	testkit.KnownBug(t, "sound-peers-are-dropped", "the sound member is dropped: its upload did not finish")
	const sound = 3
	s := newScript(t, fastLink, fastLink, fastLink, slowLink)
	s.peers[sound].address = ""
	s.play(time.Second, waiting)
	for _, owner := range []int{2, 1} {
		s.play(scriptedDeadline*3/4-time.Second, waiting)
		s.peers[owner].dead = true
	}
	s.play(6*time.Second, trickling(sound, 50))
	if !s.seats[sound].isMember() {
		t.Errorf("the sound member is dropped: %s", s.seats[sound].drop.GetDetail())
	}
	if s.play(scriptedHardEnd, s.holding); s.outcome == nil || (s.hasMember(sound) && !s.seats[sound].isMember()) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAnExcerptOfAReceiptHasTheGroupOfItsOwnStep(t *testing.T) {
	s := newScript(t, slices.Repeat([]float32{fastLink}, 6)...)
	grouping := func(version uint64, a, b []uint64) *pb.Plan {
		return &pb.Plan{Version: version, FirstStep: version, Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: a}, {Peers: b}}}}}
	}
	s.config.LargeStage, s.config.Plans = 5, []*pb.Plan{grouping(1, []uint64{1, 2, 3}, []uint64{4, 5, 6}), grouping(2, []uint64{2, 4, 6}, []uint64{1, 3, 5})}
	s.takeOver()
	receipt := &pb.Receipt{Step: 1, Plan: 1}
	for _, seat := range s.seats {
		receipt.Members = append(receipt.Members, &pb.Receipt_Member{Id: seat.id, Group: uint32(seat.group)})
	}
	s.Stored(s.now, receipt)
	if got := s.receiptFor(s.seatOf[1], receipt).Members; !slices.Equal(got, receipt.Members[:3]) {
		t.Errorf("the first peer is shown %v", got)
	}
}

// The only peer that can be dialled hands nothing in, or nothing that it can use.
func TestAPeerWithoutATrainerStillOwnsForItsStage(t *testing.T) {
	for _, refused := range []string{"", "value 0 is NaN"} {
		s := newScript(t, fastLink, fastLink, fastLink)
		s.peers[0].idle, s.peers[0].refused, s.peers[1].address, s.peers[2].address = true, refused, "", ""
		s.play(scriptedDeadline, waiting)
		if s.play(scriptedHardEnd, s.holding); len(s.outcome.GetMembers()) != 2 || s.hasMember(0) {
			t.Errorf("the outcome is %v", s.outcome)
		}
	}
}

// Its second input comes when the membership is closed, and the results are still on their way.
func TestTheOnlyOwnerGoesOnOwningIfASoundInputFollowsARefusedOne(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		s := newScript(t, fastLink, fastLink, fastLink)
		s.peers[0].refused, s.peers[1].address, s.peers[2].address = "value 0 is NaN", "", ""
		s.play(3*time.Second, waiting)
		s.peers[0].refused, s.peers[0].restarts, s.peers[0].handedInAt = "", 1, s.now
		s.play(time.Second/2, waiting)
		if s.changed = true; newLeader {
			s.play(time.Second/2, waiting)
			s.takeOver()
			s.play(time.Second/2, waiting)
		}
		if s.play(scriptedHardEnd, s.holding); len(s.outcome.GetMembers()) != 2 || s.hasMember(0) {
			t.Errorf("the outcome is %v", s.outcome)
		}
	}
}

func TestWhatARevokedPeerHasReducedWithoutBeingAMemberIsReducedAgain(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[0].idle, s.peers[1].idle, s.peers[2].address, s.peers[3].address = true, true, "", ""
	s.play(scriptedDeadline+time.Second, waiting)
	owner, attempt := s.seats[s.owners()[0]], s.round.Attempt()
	s.Revoke(owner.id)
	if s.play(time.Second, waiting); s.owns(owner) || s.round.Attempt() == attempt || owner.drop.Reason != pb.Drop_REASON_REVOKED {
		t.Errorf("attempt %d has the owners %v, and the drop %v", s.round.Attempt(), s.owners(), owner.drop)
	}
}

func TestTheScheduleStaysSoundWhenAnAttendantIsLostWithItsWorkDone(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.peers[0].idle, s.peers[1].address, s.peers[2].address = true, "", ""
	s.play(scriptedDeadline+time.Second, waiting)
	s.peers[0].dead = true
	s.play(5*time.Second, func(seat int) *pb.Progress { // the peers check each schedule
		p := s.holding(seat)
		p.OnDisk = false
		return p
	})
	if s.play(time.Second, s.holding); len(s.outcome.GetMembers()) != 2 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}
