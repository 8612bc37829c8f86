package conductor

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// boundedStage is a stage of four members, whose norms may be 10 at most, with a whole result that none has objected to yet.
func boundedStage() *stage {
	s := stageOf(4)
	s.settings.Bounds = &pb.Bounds{Norm: 10}
	for i, seat := range s.seats {
		seat.name, seat.progress = string(rune('a'+i)), &pb.Progress{Norms: &pb.Norms{PartSquares: []float64{25, 25, 25, 25}}}
		s.slices = append(s.slices, allreduce.Slice{Owner: i, From: i, To: i + 1})
	}
	return s
}

func (s *stage) membersWithinBounds() (members string) {
	for !s.isWithinBounds(time.Now()) && !s.decided {
	}
	for _, seat := range s.seats {
		if seat.isMember() {
			members += seat.name
		}
	}
	return members
}

func TestOwnersMeasureNorms(t *testing.T) {
	for want, seen := range map[string][][]float64{
		"abcd": nil, // all are right at the bound
		"bcd":  {1: {26, 25, 25, 25}},
		// What several owners see is believed of any number, and no friend can talk it down.
		"cd": {0: {-1e9, -1e9, 25, 25}, 2: {200, 200, 25, 25}, 3: {200, 200, 25, 25}},
		// One that reports everybody gets one dropped, and then itself.
		"bc": {3: {1e9, 1e9, 1e9, 25}},
	} {
		s := boundedStage()
		for owner, squares := range seen {
			if squares != nil {
				s.seats[owner].progress.Norms.PartSquares = squares
			}
		}
		if members := s.membersWithinBounds(); members != want {
			t.Errorf("%v left %q, want %q", seen, members, want)
		}
	}
}

func TestAnAverageOverTheBoundIsNeverCommitted(t *testing.T) {
	s := boundedStage()
	s.seats[0].progress.Norms.ResultSquares, s.seats[0].progress.Norms.LargestChunk = 101, 2
	s.membersWithinBounds()
	if receipts := s.Drain().Receipts; len(receipts) != 1 || !strings.Contains(receipts[0].Aborted, `a slice of ["c"]`) {
		t.Errorf("got %v", receipts)
	}
}

// measuring is the progress of peers that hold the result, and find these sums of squares in it.
func (s *script) measuring(squares ...float64) func(int) *pb.Progress {
	return func(seat int) *pb.Progress {
		p := s.holding(seat)
		p.Norms = &pb.Norms{ResultSquares: squares[seat]}
		if s.settings.Bounds != nil {
			p.Norms.PartSquares = make([]float64, len(squares))
		}
		return p
	}
}

func TestAnAverageThatIsNotFiniteIsNeverCommitted(t *testing.T) {
	for _, squares := range []float64{math.NaN(), math.Inf(1)} {
		s := newScript(t, fastLink, fastLink, fastLink)
		if s.play(scriptedDeadline, s.measuring(squares, squares, squares)); !strings.Contains(s.outcome.GetAborted(), "not finite") {
			t.Errorf("the outcome is %v", s.outcome)
		}
	}
}

func TestAMemberThatAloneFindsTheAverageTooLargeIsDropped(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.config.Settings.Bounds = &pb.Bounds{Norm: 10}
	if s.play(scriptedDeadline, s.measuring(1, 1, 1, 1e9)); len(s.outcome.GetMembers()) != 3 || s.hasMember(3) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestNoBoundRestsOnOneMembersWordWhileAnotherIsAtWork(t *testing.T) {
	for _, hasHung := range []bool{false, true} {
		s := newScript(t, fastLink, fastLink)
		s.config.Settings.Bounds, s.config.LastReceipts = &pb.Bounds{Norm: 10}, []*pb.Receipt{afterBoth()}
		s.takeOver()
		s.peers[1].idle = true
		for range 9 {
			if s.play(scriptedHardEnd, s.measuring(1, 1)); !hasHung || s.outcome.GetAborted() == "" {
				break
			}
			s.Stored(s.now, s.outcome)
			s.outcome = nil
		}
		if s.outcome == nil || (s.outcome.Aborted == "") != hasHung {
			t.Errorf("the other's trainer has hung for long: %v, and the outcome is %v", hasHung, s.outcome)
		}
	}
}

func TestARunWithABoundGoesOnWithoutASecondMemberThatCannotTakePart(t *testing.T) {
	for name, link := range map[string]float32{"uplink": slowLink / 10, "disk": fastLink} {
		s := newScript(t, fastLink, link)
		s.config.Settings.Bounds, s.config.LastReceipts = &pb.Bounds{Norm: 10}, []*pb.Receipt{afterBoth()}
		s.takeOver()
		s.peers[1].address = ""
		progress := func(seat int) *pb.Progress {
			if name == "uplink" && s.seats[1].isMember() {
				return trickling(1, scriptedChunks)(seat)
			}
			p := s.measuring(1, 1)(seat)
			p.OnDisk, p.DiskFailed = seat == 0, seat == 1
			return p
		}
		if s.play(scriptedHardEnd, progress); len(s.outcome.GetMembers()) != 1 {
			t.Errorf("its %s fails it, and the outcome is %v", name, s.outcome)
		}
	}
}

// The liar says that its result is finite. The other replica is at work, but late.
func TestALoneLiarsAverageIsNotCommittedWithoutABound(t *testing.T) {
	testkit.KnownBug(t, "a-lone-liar-stores-nans", "nobody else has measured")
	s := newScript(t, fastLink, fastLink)
	s.config.LastReceipts = []*pb.Receipt{afterBoth()}
	s.takeOver()
	s.peers[1].idle = true
	if s.play(scriptedHardEnd, s.measuring(1, 1)); len(s.outcome.GetMembers()) == 1 {
		t.Error("the step commits an average that nobody else has measured")
	}
}

func TestAStageOfTwoGoesOnThoughOneTrainerIsAlwaysLate(t *testing.T) {
	testkit.KnownBug(t, "a-late-trainer-stops-a-bounded-pair", "a second member must measure")
	for _, bounds := range []*pb.Bounds{nil, {Norm: 10}} {
		s := newScript(t, fastLink, fastLink)
		s.config.Settings.Bounds, s.config.LastReceipts = bounds, []*pb.Receipt{afterBoth()}
		s.takeOver()
		s.peers[1].idle = true
		for range 3 * mostLateSteps {
			if s.play(scriptedHardEnd, s.measuring(1, 1)); s.outcome.GetAborted() == "" {
				break
			}
			s.Stored(s.now, s.outcome)
			s.peers[0].handedInAt, s.peers[1].miss, s.outcome = time.Time{}, &pb.Miss{Step: s.outcome.Step}, nil
		}
		if s.outcome == nil {
			t.Fatalf("with the bounds %v, step %d ended with %q", bounds, s.last.Step, s.last.Aborted)
		}
	}
}
