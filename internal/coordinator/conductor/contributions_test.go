package conductor

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step/message"
)

// allLack is the progress of peers that all wait for some seats' parts.
func allLack(seats ...uint32) func(int) *pb.Progress {
	return func(int) *pb.Progress {
		p := waiting(0)
		for _, seat := range seats {
			p.Flows = append(p.Flows, &pb.Progress_Flow{Seat: seat, PartsMissing: 1})
		}
		return p
	}
}

// loseTheLast has the last of three peers hand in with the others, and die in the round with its upload unfinished.
func loseTheLast(t *testing.T, after time.Duration, othersStall bool) (s *script, timedAt time.Time) {
	s = newPloddingScript(t)
	for s.play(paceEvery, allLack(2)); !s.round.IsTimed(); {
		s.play(paceEvery, allLack(2))
	}
	timedAt = s.round.StartedAt()
	s.play(after, allLack(2))
	s.peers[0].hand.Stalls, s.peers[1].hand.Stalls, s.peers[2].dead = othersStall, othersStall, true
	s.play(scriptedDeadline/4, allLack(2))
	return s, timedAt
}

func TestARepairIsFoldedInAndHasTimeOfItsOwnToArrive(t *testing.T) {
	s, _ := loseTheLast(t, scriptedDeadline*3/4, false)
	s.play(4*time.Second, allLack(0, 1))
	s.finishStep()
	s.checkWhole(3)
	contributions := 0
	for _, member := range s.outcome.Members {
		contributions += len(member.Contributions)
	}
	if len(s.outcome.Members) != 2 || contributions < 3 || s.outcome.Totals().Weight != 60 {
		t.Errorf("the receipt is %v", s.outcome)
	}
}

func TestARepairThatHasADeadlineLeftNeverRestartsTheClock(t *testing.T) {
	s, timedAt := loseTheLast(t, 0, false)
	s.play(3*scriptedHardEnd, waiting)
	if took := s.now.Sub(timedAt); s.outcome.GetAborted() == "" || s.outcome.CalledOffMs != nil || took > scriptedHardEnd {
		t.Errorf("after %v the receipt is %v", took, s.outcome)
	}
}

func TestALateRepairCallsItsRoundOff(t *testing.T) {
	for _, lostAfter := range []time.Duration{0, scriptedDeadline * 3 / 4} {
		for _, leaderChanges := range []bool{false, true} {
			s, _ := loseTheLast(t, lostAfter, true)
			if !s.schedule.AwaitsMore {
				t.Error("the owners are not told to wait")
			}
			s.computeSlowly(scriptedHardEnd / 2)
			if leaderChanges {
				s.takeOver()
			}
			s.computeSlowly(scriptedHardEnd / 2)
			s.peers[0].hand.Stalls, s.peers[1].hand.Stalls = false, false
			s.play(scriptedDeadline-2*time.Second, allLack(0, 1))
			s.finishStep()
			if s.checkWhole(3); len(s.outcome.CalledOffMs) != 1 || s.outcome.CalledOffMs[0] > 20_000 {
				t.Errorf("the receipt is %v", s.outcome)
			}
		}
	}
}

// computeSlowly has the first two peers, which stall, count a further cell every few seconds.
func (s *script) computeSlowly(span time.Duration) {
	for end := s.now.Add(span); s.now.Before(end) && s.outcome == nil; s.play(4*time.Second, waiting) {
		s.peers[0].hand.ComputeS, s.peers[1].hand.ComputeS = 4, 4
		s.peers[0].hand.Creep()
		s.peers[1].hand.Creep()
	}
}

func TestTheRoundAfterACallOffEndsByItsOwnHardEnd(t *testing.T) {
	s, _ := loseTheLast(t, scriptedDeadline*3/4, true)
	s.peers[0].hand.Stalls, s.peers[1].hand.Stalls = false, false
	began := s.now
	s.play(3*scriptedHardEnd, waiting)
	if took := s.now.Sub(began); s.outcome.GetAborted() == "" || len(s.outcome.CalledOffMs) != 1 || took > scriptedHardEnd || took < scriptedDeadline {
		t.Errorf("after %v the receipt is %v", took, s.outcome)
	}
}

func TestAStragglerStaysOutOfTheRoundAfterACallOff(t *testing.T) {
	s := newPloddingScript(t)
	s.play(scriptedDeadline+3*time.Second, allLack(2))
	s.finishStep()
	if s.checkWhole(3); s.hasMember(2) || len(s.outcome.CalledOffMs) != 1 {
		t.Errorf("the receipt is %v", s.outcome)
	}
}

func TestTheClockWaitsForTheLastContribution(t *testing.T) {
	s := newSwiftScript(t, 3)
	s.peers[2].hand.ComputeS = 5
	s.beginStep(2)
	if s.play(4*time.Second, allLack(0)); !s.started() || s.round.IsTimed() || s.elapsed(s.now) > paceEvery {
		t.Errorf("the round has run for %v", s.elapsed(s.now))
	}
}

func TestAPeerWithoutMicrobatchesOwnsAndKeepsTheResult(t *testing.T) {
	s := newSwiftScript(t, 3)
	s.peers[2].hand = &Hand{IsAbsent: true, IsIdle: true}
	s.beginStep()
	s.finishStep()
	s.checkWhole()
	owns := slices.ContainsFunc(s.outcome.Slices, func(slice *pb.Slice) bool { return slice.Owner == 3 })
	if m := s.outcome.Members; len(m) != 3 || m[2].HandIn != allreduce.NoData || !m[2].OnDisk || !owns || s.outcome.Attempt != 1 {
		t.Errorf("the receipt is %v", s.outcome)
	}
}

func TestADeadWorkersContributionOutlivesALeaderBeforeTheClockRuns(t *testing.T) {
	s := newSwiftScript(t, 3)
	s.peers[0].hand.ComputeS = 5
	s.beginStep(0)
	s.peers[2].dead = true
	s.play(4*time.Second, waiting)
	for _, p := range s.peers {
		p.schedule, p.hello.Schedule = nil, nil // so that only the ledger can tell
	}
	s.takeOver()
	s.peers[0].hand.Stalls = false
	s.finishStep()
	if s.checkWhole(3); !s.hasMember(2) || s.outcome.Repairs[0].Cells > 0 {
		t.Errorf("the receipt is %v", s.outcome)
	}
}

func TestAHandInThatDoesNotFitItsAccountCostsNoStep(t *testing.T) {
	for name, garble := range map[string]func(*pb.Report){
		"of another try":     func(r *pb.Report) { r.HandIn.Entry++ },
		"of another weight":  func(r *pb.Report) { r.HandIn.Weight++ },
		"of another seat":    func(r *pb.Report) { r.HandIn.Contributions[0].Seat += 7 },
		"of other cells":     func(r *pb.Report) { r.HandIn.Contributions[0].Cells = []uint32{0, 60} },
		"without its makeup": func(r *pb.Report) { r.HandIn.Contributions = nil },
		"that never comes":   func(r *pb.Report) { r.HandIn = nil },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwiftScript(t, 3)
			s.peers[1].edit = func(r *pb.Report) {
				if r.HandIn = proto.CloneOf(r.HandIn); len(r.HandIn.GetContributions()) > 0 {
					garble(r)
				}
			}
			s.finishStep()
			if s.checkWhole(2); s.outcome.Members[1].Weight > 0 {
				t.Errorf("the receipt is %v", s.outcome)
			}
		})
	}
}

func TestAPeerCannotGoBackToAnEarlierHandIn(t *testing.T) {
	s := newSwiftScript(t, 2)
	var first *pb.HandIn
	s.peers[0].edit = func(r *pb.Report) {
		if len(r.HandIn.GetContributions()) == 1 {
			first = r.HandIn
		} else if len(s.seats[0].contributions) > 1 && r.Number%2 == 0 {
			r.HandIn = first
		}
	}
	s.beginStep(1)
	s.peers[1].dead = true
	s.play(10*time.Second, waiting)
	s.finishStep()
	if s.checkWhole(2); s.outcome.Attempt > 3 {
		t.Errorf("the receipt is %v", s.outcome)
	}
}

func TestANewLeaderGoesOnCountingTheAttemptsOfARoundWhoseClockHasNotStarted(t *testing.T) {
	s := newSwiftScript(t, 3)
	s.peers[0].hand.ComputeS, s.peers[1].hand.ComputeS = 5, 5
	s.beginStep(0, 1)
	s.peers[2].dead = true
	s.play(5*time.Second, allLack(2))
	attempt := s.schedule.Attempt
	s.takeOver()
	s.peers[2].dead, s.peers[2].restarts, s.peers[2].hand = false, 1, &Hand{IsAbsent: true}
	if s.play(2*time.Second, waiting); attempt < 2 || !s.seats[2].isMember() || s.schedule.Attempt <= attempt {
		t.Errorf("attempt %d is followed by %v", attempt, s.schedule)
	}
}

func TestANewLeaderLetsInAPeerWhoseTrainerHasComeAndNeedNotHandIn(t *testing.T) {
	s := newSwiftScript(t, 3)
	s.peers[2].hand = &Hand{IsAbsent: true, IsIdle: true}
	s.peers[2].edit = func(r *pb.Report) { r.HasTrainer = false }
	s.finishStep()
	s.beginStep(0)
	if s.seats[2].isMember() {
		t.Fatal("it is a member without a trainer")
	}
	s.takeOver()
	s.peers[2].edit, s.peers[0].hand.Stalls = nil, false
	s.finishStep()
	if s.finishStep(); !s.hasMember(2) {
		t.Errorf("the receipt is %v", s.outcome)
	}
}

func TestAWorkerWhoseInputHasChangedIsNotSeatedAgainInVain(t *testing.T) {
	s := newSwiftScript(t, 1)
	s.peers[0].edit = func(r *pb.Report) {
		if s.seats[0].isCounted() && r.HandIn != nil {
			r.HandIn.Refused = "the input changed"
		}
	}
	s.beginStep()
	began := s.now
	if s.receipts == nil {
		s.finishStep()
	}
	if r := s.receipts[0]; r.Aborted == "" || len(r.Repairs) > 1 || s.now.Sub(began) > time.Second {
		t.Errorf("after %v the receipt is %v", s.now.Sub(began), r)
	}
}

// Creep counts one more cell, and contributes nothing.
func (h *Hand) Creep() {
	a := h.Order.Steps[0]
	width := message.ToShape(a.Shape).Width(0)
	counted, left := message.ToCells(h.account.Counted, width), message.ToCells(a.Owes, width)
	if left.RemoveAll(counted); left.CountWithout() > 1 {
		counted.Add(slices.Min(slices.Collect(left.All())))
		h.account.Counted = message.FromCells(counted)
	}
}

func TestAReceiptHasTheCellsThatWereCheckedAndNotAPeersList(t *testing.T) {
	s := newSwiftScript(t, 3)
	s.peers[2].edit = func(r *pb.Report) {
		if r.HandIn = proto.CloneOf(r.HandIn); len(r.HandIn.GetContributions()) > 0 {
			c := r.HandIn.Contributions[0]
			c.Cells = append(c.Cells, slices.Repeat([]uint32{1, 50}, 1000)...)
		}
	}
	s.finishStep()
	if s.checkWhole(); proto.Size(s.outcome) > 1000 || proto.Size(s.schedule) > 1000 {
		t.Errorf("the receipt has %d bytes, and the schedule %d", proto.Size(s.outcome), proto.Size(s.schedule))
	}
}

func TestAReceiptSaysWhoseTrainerWithoutAStateHasNotAskedForTheStep(t *testing.T) {
	s := newSwiftScript(t, 4)
	for _, isBusy := range []bool{false, true, true, false} {
		s.peers[3].hand.IsAbsent = isBusy
		s.finishStep()
		if s.checkWhole(); s.outcome.Members[3].Unasked != isBusy || s.outcome.Members[0].Unasked {
			t.Errorf("it is busy: %v, and the receipt is %v", isBusy, s.outcome)
		}
	}
}

func TestAFurtherContributionIsTimedAtItsMembersBitsAndNotAtTheFewest(t *testing.T) {
	s := newNoisyScript(t, func(*Config) {})
	s.play(time.Second, waiting)
	bits := s.seats[1].Coding().At(0).Nominal()
	wantS := bits * float64(s.layout.Values) / 8 / s.up(s.seats[1]).Likely
	if gotS := s.uploadS(2); bits < 2 || gotS < wantS || gotS > 1.3*wantS {
		t.Errorf("%v bits a value take %v s, and are thought to take %v", bits, wantS, gotS)
	}
}

// newPloddingScript has three trainers that are believed so slow that no late sum is worth computing again before the deadline.
func newPloddingScript(t *testing.T) *script {
	s := newSwiftScript(t, 3)
	for _, p := range s.peers {
		p.hand.ComputeS = 4
	}
	return s
}

func TestASumThatDoesNotArriveIsComputedAgainLongBeforeTheDeadline(t *testing.T) {
	s := newSwiftScript(t, 3)
	s.play(scriptedDeadline/2, allLack(2))
	s.finishStep()
	s.checkWhole(3)
}
