package station

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/step"
)

func TestARateGoesByTheBytesThatCrossEachWay(t *testing.T) {
	w := newSwarm(t, step.Shape{Stages: 2, Microbatches: 8}, 1)
	w.isGarbled = true
	first, last := w.nodes[0], w.nodes[1]
	last.answer = func(_ *Task, a *Answer) { a.Data = a.Data[:parcelBytes/4] }
	w.finish()
	rateOf := func(n *node, up, down float64) float64 {
		n.Measure(pacing.Access{Up: up * parcelBytes, Down: down * parcelBytes, Intake: down * parcelBytes})
		return float64(n.Report(w.now).Rate)
	}
	for name, c := range map[string]struct{ got, most float64 }{
		"activations go up":     {rateOf(first, 1, 10), 1},
		"gradients come down":   {rateOf(first, 10, 1), 4},
		"gradients go up":       {rateOf(last, 1, 10), 4},
		"activations come down": {rateOf(last, 10, 1), 1},
	} {
		if c.got > c.most || c.got < 0.9*c.most {
			t.Errorf("where %s a slow way, the rate is %.2f of %v", name, c.got, c.most)
		}
	}
}

func TestADipInASlowLinesEstimateLowersItsRateNoMoreThanInProportion(t *testing.T) {
	const up = 250e3
	w, s, order := alone(t)
	w.values, order.Rate = 2e6, 0.4 // one bit a value takes 1 s, and the microbatches 5 s
	order.Pipeline.Overlap, order.Pipeline.ActivationBytes = true, 12e3
	order.Steps[0].Stage, order.Steps[0].Shape.Stages = 1, 3
	rateAt := func(up float64) float64 {
		s.Measure(pacing.Access{Up: up, Down: 10 * up, Intake: 10 * up})
		return float64(s.Report(w.now).GetRate())
	}
	s.Trial(instant)
	rateAt(up)
	s.Steer(w.now, 1, order)
	if usual, dipped := rateAt(up), rateAt(0.7*up); usual > 0.6*up/24e3 || dipped < 0.69*usual {
		t.Errorf("its rate is %.2f, and %.2f in the dip", usual, dipped)
	}
}
