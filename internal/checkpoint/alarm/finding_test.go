package alarm

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestWhatTheVotesSoFarSayOfTheFirstKey(t *testing.T) {
	at := func(value float32) *pb.Sketch {
		return &pb.Sketch{Parts: []*pb.Sketch_Part{{Name: "weights", Tolerance: 1e-3, Values: []float32{value}}}}
	}
	for name, c := range map[string]struct {
		weights []float32
		exact   int
		archive *pb.Sketch
		want    Finding
	}{
		"it is the first":          {[]float32{1}, 0, nil, Alone},
		"one rounds otherwise":     {[]float32{1, 1.00001}, 0, nil, BorneOut},
		"one differs":              {[]float32{1, 2}, 0, nil, Disputed},
		"two differ alike":         {[]float32{1, 2, 2}, 0, nil, Outvoted},
		"the archive is with it":   {[]float32{1, 2}, 0, at(1), BorneOut},
		"the archive is against":   {[]float32{1, 2}, 0, at(2), Outvoted},
		"the least mishap":         {[]float32{1.00001, 1, 1}, 3, nil, Outvoted},
		"it alone has been median": {[]float32{1.00001, 1, 1}, 1, nil, BorneOut},
	} {
		ballot := Ballot{equalFor: map[uint64]int{}}
		for id, weight := range c.weights {
			if ballot.Vote(uint64(id), 0, "", at(weight), false); id < c.exact {
				ballot.equalFor[uint64(id)] = ExactAfter
			}
		}
		if got := ballot.Find(0, at(c.weights[0]), c.archive); got != c.want {
			t.Errorf("%s: the finding is %d, not %d", name, got, c.want)
		}
	}
}
