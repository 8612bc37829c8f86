package controls

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestTheLevelRisesOnlyOnceTheLastLaggardsHaveLeft(t *testing.T) {
	old, upgraded, away := Speaker{"old", 10}, Speaker{"new", 11}, Speaker{"away", 0}
	nine := slices.Repeat([]Speaker{upgraded}, 9)
	turnedAway := &pb.Controls{LeastLevel: 11}
	for name, c := range map[string]struct {
		organiser, tenth  Speaker
		small             Speaker // the one peer of another stage
		latest            *pb.Controls
		leastLevel, level uint32
	}{
		"a coordinator lags":        {old, upgraded, upgraded, nil, 0, 0},
		"an archive is away":        {away, upgraded, upgraded, nil, 0, 0},
		"a small stage lags":        {upgraded, upgraded, old, nil, 0, 0},
		"a small stage is away":     {upgraded, upgraded, away, nil, 0, 0},
		"one in ten lags":           {upgraded, old, upgraded, nil, 11, 0},
		"it has yet to leave":       {upgraded, old, upgraded, turnedAway, 11, 0},
		"it has left":               {upgraded, away, upgraded, turnedAway, 11, 11},
		"a coordinator went back":   {old, away, upgraded, turnedAway, 11, 0},
		"all speak it, and no more": {upgraded, upgraded, upgraded, &pb.Controls{LeastLevel: 11, Level: 11}, 11, 11},
	} {
		census := Census{Level: Level(c.latest), Organisers: []Speaker{upgraded, c.organiser}, Stages: map[int][]Speaker{0: append(nine[:9:9], c.tenth), 1: {c.small}}}
		after := c.latest
		if change, isDue := census.Raise(c.latest); isDue {
			after = change.After(c.latest)
		}
		if after.GetLeastLevel() != c.leastLevel || after.GetLevel() != c.level {
			t.Errorf("%s: the controls are %v", name, after)
		}
	}
}

func TestTheLevelWaitsForThoseWhoHaveTheWeights(t *testing.T) {
	upgraded := Speaker{"new", 11}
	for holder, want := range map[Speaker]bool{{"old", 10}: false, {"away", 0}: false, upgraded: true} {
		census := Census{Level: 10, Stages: map[int][]Speaker{0: slices.Repeat([]Speaker{upgraded}, 20)}, Holders: [][]Speaker{{holder}}}
		if _, isDue := census.Raise(nil); isDue != want {
			t.Errorf("beside the holder %v, a raise is due: %v", holder, isDue)
		}
	}
}
