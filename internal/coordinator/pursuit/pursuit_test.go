package pursuit

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAHeadStartRunsFromTheStartOfALifeAndAMoveEndsIt(t *testing.T) {
	var p Pursuit
	born := time.Unix(1e9, 0)
	sight := Sight{Life: 1, BeganAt: born, Goal: &pb.Position{Step: 9}, Lag: checkpoint.Lag{Bytes: 500, ResultBytes: 100}}
	for _, second := range []time.Duration{5, 6} {
		if !p.Follow(born.Add(second*time.Second), sight) {
			t.Error("a peer that is behind gets no advice")
		}
	}
	var lag checkpoint.Lag
	if !p.Credit(&lag, 1, 0, 10, born.Add(time.Minute)) || lag.HeadStart != time.Minute || p.Credit(&lag, 2, 0, 10, born) {
		t.Errorf("the lag is %+v", lag)
	}
	sight.Goal = &pb.Position{Stage: 1, Step: 9}
	p.Follow(born.Add(50*time.Second), sight)
	if !p.Credit(&lag, 1, 1, 11, born.Add(time.Minute)) || lag.HeadStart != 10*time.Second || !lag.Moved {
		t.Errorf("after a move it is %+v", lag)
	}
}
