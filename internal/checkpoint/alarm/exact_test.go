package alarm

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAmongReplicasThatWereExactTheSmallestMishapIsRefused(t *testing.T) {
	at := func(value float32) *pb.Sketch {
		return &pb.Sketch{Parts: []*pb.Sketch_Part{{Name: "weights", Tolerance: 1e-3, Values: []float32{value}}}}
	}
	for name, c := range map[string]struct {
		weights                []float32
		exact, commits, toCome int
		counted                []uint64
		tied                   bool
	}{
		"of three":              {[]float32{1.00001, 1, 1}, 3, ExactAfter, 0, []uint64{1, 2}, false},
		"of two":                {[]float32{1.00001, 1}, 2, ExactAfter, 0, nil, true},
		"of two, beside others": {[]float32{1.00001, 1, 1.00002, 1.00003}, 2, ExactAfter, 0, []uint64{2, 3}, false},
		"of two, and a new one": {[]float32{1.00001, 1, 1}, 2, ExactAfter, 0, []uint64{1, 2}, false},
		"one has reloaded":      {[]float32{1, 1, 1.00001}, 3, ExactAfter, 0, []uint64{0, 1, 2}, false},
		"an unlike one comes":   {[]float32{1, 1, 1.00001}, 2, ExactAfter, 0, []uint64{0, 1, 2}, false},
		"a third is to come":    {[]float32{1.00001, 1}, 3, ExactAfter, 1, nil, false},
		"too soon to tell":      {[]float32{1.00001, 1}, 2, ExactAfter - 1, 0, []uint64{0, 1}, false},
	} {
		var ballot Ballot
		for range c.commits {
			for id := range c.exact {
				ballot.Vote(uint64(id), 0, "", at(2), true)
			}
			ballot = ballot.Following(&pb.Receipt{Sketch: at(2)})
		}
		for id, weight := range c.weights {
			ballot.Vote(uint64(id), 0, "", at(weight), true)
		}
		if name == "one has reloaded" {
			ballot.Reloaded(2, 1)
		}
		tally := ballot.Count(Others{ToCome: make([]uint64, c.toCome)})
		var counted []uint64
		for _, voter := range tally.Winner.GetVoters() {
			counted = append(counted, voter.Id)
		}
		if !slices.Equal(counted, c.counted) || tally.Tied != c.tied {
			t.Errorf("%s, the tally is %+v", name, tally)
		}
	}
}
