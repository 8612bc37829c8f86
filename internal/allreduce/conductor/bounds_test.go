package conductor

import (
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
)

// court is a stage of four members, whose norms may be 10 at most, with a whole result that none has faulted yet.
func court() *stage {
	s := stageOf(4)
	s.settings.Bounds = &pb.Bounds{Norm: 10}
	for i, seat := range s.seats {
		seat.name, seat.progress = string(rune('a'+i)), &pb.Progress{Testimony: &pb.Testimony{PartSquares: []float64{25, 25, 25, 25}}}
		s.slices = append(s.slices, allreduce.Slice{Owner: i, From: i, To: i + 1})
	}
	return s
}

func (s *stage) verdict() (members string) {
	for !s.hearWitnesses(time.Now()) && !s.decided {
	}
	for _, seat := range s.seats {
		if seat.isMember() {
			members += seat.name
		}
	}
	return members
}

func TestWitnesses(t *testing.T) {
	for want, seen := range map[string][][]float64{
		"abcd": nil, // all are right at the bound
		"bcd":  {1: {26, 25, 25, 25}},
		// What several owners see is believed of any number, and no friend can talk it down.
		"cd": {0: {-1e9, -1e9, 25, 25}, 2: {200, 200, 25, 25}, 3: {200, 200, 25, 25}},
		// One that accuses everybody gets one dropped, and then itself.
		"bc": {3: {1e9, 1e9, 1e9, 25}},
	} {
		s := court()
		for witness, squares := range seen {
			if squares != nil {
				s.seats[witness].progress.Testimony.PartSquares = squares
			}
		}
		if members := s.verdict(); members != want {
			t.Errorf("%v left %q, want %q", seen, members, want)
		}
	}
}

func TestAnAverageOverTheBoundIsNeverCommitted(t *testing.T) {
	s := court()
	s.seats[0].progress.Testimony.ResultSquares, s.seats[0].progress.Testimony.LargestChunk = 101, 2
	s.verdict()
	if receipts := s.Drain().Receipts; len(receipts) != 1 || !strings.Contains(receipts[0].Aborted, `a slice of ["c"]`) {
		t.Errorf("got %v", receipts)
	}
}
