package observe

import (
	"math"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestTheWholeCurveIsBoundedAndForgetsWhatARewindGivesUp(t *testing.T) {
	r, now := New(&pb.Settings{Stages: 1}), time.UnixMilli(1000)
	between := func(after, last uint64, rollbacks ...*pb.Rollback) *pb.Chronicle {
		c := &pb.Chronicle{LastStep: last, Rollbacks: rollbacks, WeightLeft: new(600.0)}
		for step := after + 1; step <= last; step++ {
			c.Steps = append(c.Steps, &pb.Figures{Step: step, Weight: 2, Loss: new(float32(step))})
		}
		return c
	}
	for range 10 {
		r.Chronicled(r.LastChronicled(), between(r.LastChronicled(), r.LastChronicled()+999))
	}
	r.speeds = []Speed{{1, 10}, {2, 20}, {3, 900}}
	got := r.learning(now, Healthy)
	if got.Samples != 2*9990 || got.FinishAtMs != 31_000 || len(got.Curve) < mostLosses || len(got.Curve) > 2*mostLosses {
		t.Fatalf("%v samples, %d points, and an end at %d", got.Samples, len(got.Curve), got.FinishAtMs)
	}
	var before uint64
	for _, point := range got.Curve {
		if mean := float64(before+1+point.Step) / 2; math.Abs(point.Loss-mean) > 1e-6 {
			t.Fatalf("%+v is not the mean since step %d", point, before)
		}
		before = point.Step
	}

	rewind := &pb.Rollback{ToStep: 100, AtStep: 9991}
	if r.Chronicled(9990, between(9990, 9995, rewind)) || !r.Chronicled(r.LastChronicled(), between(r.LastChronicled(), 9995, rewind)) {
		t.Fatal("it does not begin again after a rewind")
	}
	if got = r.learning(now, Healthy); got.Samples != 2*104 || len(got.Curve) != 104 || got.Curve[100].Step != 9992 {
		t.Errorf("after a rewind, %v samples and %d points", got.Samples, len(got.Curve))
	}
}
