package conductor

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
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
	for !s.enforceBounds(time.Now()) && !s.isDecided() {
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
	if receipts := s.shared.out.Receipts; len(receipts) != 1 || !strings.Contains(receipts[0].Aborted, `a slice of ["c"]`) {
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

// latePair is a stage of two, whose second trainer hands nothing in.
func latePair(t *testing.T, bounds *pb.Bounds) *script {
	s := newScript(t, fastLink, fastLink)
	s.config.Settings.Bounds, s.config.LastReceipts = bounds, []*pb.Receipt{afterBoth()}
	s.takeOver()
	s.peers[1].idle = true
	return s
}

// The result does not reach the other peer, whose trainer is late in every step, or has hung.
func TestNoBoundRestsOnOneMembersWordWhileAnotherIsAtWork(t *testing.T) {
	for _, hasHung := range []bool{false, true} {
		s := latePair(t, &pb.Bounds{Norm: 10})
		for range 3 * mostLateSteps {
			if !hasHung {
				s.peers[1].miss = &pb.Miss{Step: s.step - 1, AgeMs: 1}
			}
			s.play(scriptedHardEnd, func(seat int) *pb.Progress {
				if seat == 1 {
					return waitingFor(0)
				}
				return s.measuring(1, 1)(seat)
			})
			if s.outcome == nil || (s.outcome.Aborted == "") != (hasHung && s.step > 1+mostLateSteps) {
				t.Fatalf("the other's trainer has hung: %v, and the outcome is %v", hasHung, s.outcome)
			}
			s.Stored(s.now, s.outcome)
			s.peers[0].handedInAt, s.outcome = time.Time{}, nil
		}
	}
}

func TestALoneMemberCommitsOnceALatePeerHasMeasuredItsResult(t *testing.T) {
	s := latePair(t, &pb.Bounds{Norm: 10})
	if s.play(scriptedHardEnd, s.measuring(1, 1)); s.outcome.GetDigest() == nil || !s.outcome.Dropped[0].OnDisk {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestARunWithABoundGoesOnBesideASecondMemberInTrouble(t *testing.T) {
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
		if s.play(scriptedHardEnd, progress); !s.hasMember(0) || s.hasMember(1) != (name == "disk") {
			t.Errorf("its %s fails it, and the outcome is %v", name, s.outcome)
		}
	}
}

// The liar says that its result is finite. The other replica is at work, but late.
func TestALoneLiarsAverageIsNotCommittedWithoutABound(t *testing.T) {
	for name, spoil := range map[string]func(*pb.Progress){
		"not finite": func(p *pb.Progress) { p.Norms.ResultSquares = math.NaN() },
		"disagreed":  func(p *pb.Progress) { p.Digest[0]++ },
	} {
		s, missing := latePair(t, nil), uint32(0)
		s.play(scriptedHardEnd, func(seat int) *pb.Progress {
			p := s.measuring(1, 1)(seat)
			switch given := s.peers[1].schedule; {
			case seat == 0:
			case given == nil || given.Seats[1].Drop == nil || !given.Seats[1].Attends:
				missing = scriptedChunks
				return waiting(seat)
			case missing > 0: // its download takes a while
				missing -= 10
				return &pb.Progress{ResultsMissing: missing}
			default:
				spoil(p)
			}
			return p
		})
		if !strings.Contains(s.outcome.GetAborted(), name) {
			t.Errorf("the outcome is %v, want %q", s.outcome, name)
		}
	}
}

func TestAStageOfTwoGoesOnThoughOneTrainerIsAlwaysLate(t *testing.T) {
	for _, bounds := range []*pb.Bounds{nil, {Norm: 10}} {
		s := newScript(t, fastLink, fastLink)
		s.config.Settings.Bounds, s.config.LastReceipts = bounds, []*pb.Receipt{afterBoth()}
		s.takeOver()
		s.peers[1].idle = true
		for range 24 {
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
