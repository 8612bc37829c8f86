package alarm_test

import (
	"fmt"
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/alarm"
	"github.com/commonweal/swarmweave/internal/pb"
)

func sketch(size float32) *pb.Sketch {
	return &pb.Sketch{Parts: []*pb.Sketch_Part{{Name: "weights", Tolerance: 0.01, Values: []float32{size, -size}}}}
}

func ballotOf(sizes ...float32) *alarm.Ballot {
	var b alarm.Ballot
	for id, size := range sizes {
		b.Vote(uint64(id), 0, "", sketch(size), true)
	}
	return &b
}

func outcome(t alarm.Tally) string {
	var ids []uint64
	for _, voter := range t.Winner.GetVoters() {
		ids = append(ids, voter.Id)
	}
	switch {
	case t.Contradicted:
		return "contradicted"
	case t.Tied:
		return "tied"
	case !t.Settled:
		return "open"
	}
	return fmt.Sprint(ids)
}

func TestCounts(t *testing.T) {
	for name, c := range map[string]struct {
		ballot *alarm.Ballot
		others alarm.Others
		want   string
	}{
		"a stage of one":                  {ballotOf(1), alarm.Others{}, "[0]"},
		"the diverged one is first":       {ballotOf(2), alarm.Others{ToCome: make([]uint64, 2)}, "open"},
		"one against one, with one to go": {ballotOf(2, 1), alarm.Others{ToCome: make([]uint64, 1)}, "open"},
		"it is outvoted":                  {ballotOf(2, 1, 1.001), alarm.Others{}, "[1 2]"},
		"the rest cannot change it":       {ballotOf(2, 1, 1, 1), alarm.Others{ToCome: make([]uint64, 1)}, "[1 2 3]"},
		"a plurality is not enough":       {ballotOf(2, 3, 4, 1, 1), alarm.Others{}, "tied"},
		"one at the edge splits no camp":  {ballotOf(1.0105, 1.001, 1.001, 1, 1, 1), alarm.Others{}, "[1 2 3 4 5]"},
		"two pairs":                       {ballotOf(2, 1, 2, 1), alarm.Others{}, "tied"},
		"one sketch in a run without":     {ballotOf(1), alarm.Others{Unsketched: 2}, "[]"},
		"the archive against most":        {ballotOf(2, 2, 1), alarm.Others{Archive: sketch(1), ToCome: make([]uint64, 4)}, "[2]"},
		"the archive against all so far":  {ballotOf(2, 2), alarm.Others{Archive: sketch(1), ToCome: make([]uint64, 1)}, "open"},
		"the archive against all":         {ballotOf(2, 2), alarm.Others{Archive: sketch(1)}, "contradicted"},
	} {
		if got := outcome(c.ballot.Count(c.others)); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

func TestAKeyThatShowsTwoStatesIsLikeNoOtherAndARevokedOneHasNoVote(t *testing.T) {
	b := ballotOf(1, 1, 1)
	for _, c := range []struct {
		change func()
		want   string
	}{
		{func() { b.Vote(0, 0, "", sketch(1.001), false) }, "[0 1 2]"},
		{func() { b.Vote(0, 0, "", sketch(2), false) }, "[1 2]"},
		{func() { b.Strike(2) }, "tied"},
	} {
		if c.change(); outcome(b.Count(alarm.Others{})) != c.want {
			t.Errorf("%s, want %s", outcome(b.Count(alarm.Others{})), c.want)
		}
	}
}

func TestACampsSketchIsItsMostTypicalReplicas(t *testing.T) {
	for want, b := range map[float32]*alarm.Ballot{1000: ballotOf(1003, 1000, 1000), 1001: ballotOf(1000, 1003, 1001)} {
		if got := b.Count(alarm.Others{}).Winner.Sketch.Parts[0].Values[0]; got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}
