package warrant

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/alarm"
	"github.com/commonweal/swarmweave/internal/pb"
)

func sketchOf(value float32) *pb.Sketch {
	return &pb.Sketch{Parts: []*pb.Sketch_Part{{Name: "weights", Tolerance: 1e-3, Values: []float32{value}}}}
}

func TestOnWhichWeightsAStepMayRest(t *testing.T) {
	const commits, waits, aborts = "commits", "waits", "aborts"
	earlier, before, right, wrong := sketchOf(4), sketchOf(1), sketchOf(2), sketchOf(3)
	on := func(sketch *pb.Sketch) []*pb.Sketch { return []*pb.Sketch{sketch} }
	for name, c := range map[string]struct {
		third  Replica
		change func(*Weights)
		want   string
	}{
		"a third is outvoted, and has done nothing":   {third: Replica{Vote: wrong}, want: commits},
		"its gradient is in the result":               {third: Replica{Vote: wrong, Counts: true}, want: waits},
		"it may have run passes":                      {third: Replica{Vote: wrong, Passes: Passes{MayBeOnVote: true}}, want: aborts},
		"it was cleared on other weights, and died":   {third: Replica{Passes: Passes{OnLatest: on(wrong)}}, want: aborts},
		"it was cleared on the right ones, and died":  {third: Replica{Passes: Passes{OnLatest: on(right), OnBefore: on(before)}}, want: commits},
		"the state behind its guess was wrong":        {third: Replica{Passes: Passes{OnBefore: on(wrong)}}, want: aborts},
		"the state behind its third step was wrong":   {third: Replica{Passes: Passes{OnEarlier: on(before)}}, want: aborts},
		"that was right":                              {third: Replica{Passes: Passes{OnEarlier: on(earlier)}}, want: commits},
		"it has run passes, and shown nothing":        {third: Replica{Passes: Passes{AreUnshown: true}}, want: aborts},
		"it has run passes, and is revoked":           {third: Replica{Passes: Passes{AreRevoked: true}}, want: aborts},
		"the winners share a computer, in production": {change: func(w *Weights) { w.LacksSecond = true }, want: waits},
		"they are tied":                               {change: func(w *Weights) { w.Tally.Winner, w.Tally.Tied = nil, true }, want: waits},
		"only an earlier leader has had any sketch":   {third: Replica{Counts: true}, change: func(w *Weights) { w.Tally = alarm.Tally{Settled: true} }, want: waits},
		"the trainers send none any more":             {third: Replica{Counts: true, IsUnsketched: true}, change: func(w *Weights) { w.Tally = alarm.Tally{Settled: true} }, want: commits},
	} {
		winner := &pb.Camp{Sketch: right, Voters: []*pb.Volunteer{{Id: 1}, {Id: 2}}}
		c.third.ID = 3
		w := Weights{Tally: alarm.Tally{Settled: true, Camps: []*pb.Camp{winner}, Winner: winner}, Before: before, Earlier: earlier, Replicas: []Replica{c.third}}
		if c.change != nil {
			c.change(&w)
		}
		got, objection := commits, Weigh(w)
		if objection != nil {
			got = map[bool]string{false: waits, true: aborts}[objection.IsFinal]
		}
		if got != c.want {
			t.Errorf("if %s, the step %s: %v", name, got, objection)
		}
	}
}
