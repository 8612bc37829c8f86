package team

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/trainer"
)

func on(after uint64, op string, step uint64, sketch ...float32) trainer.Request {
	r := trainer.Request{Op: op, Step: step, State: &trainer.State{Step: after}}
	if sketch != nil {
		r.Sketch = []trainer.SketchPart{{Name: "weights", Tolerance: 1e-3, Values: sketch}}
	}
	return r
}

func asks(t *testing.T, m *muster, who int, request trainer.Request, want string) {
	t.Helper()
	var got []string
	for _, v := range m.arrive(&call{Request: request, trainer: who}) {
		what := fmt.Sprintf("%s %d", v.request.Op, v.request.Step)
		switch {
		case v.reply != nil && v.reply.Error != nil:
			what = v.reply.Error.Code
		case v.reply != nil:
			what = "current"
		case v.request.State == nil:
			what += " bare"
		}
		for _, c := range v.calls {
			got = append(got, fmt.Sprint(c.trainer, ": ", what))
		}
	}
	if strings.Join(got, ", ") != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestCallsOfTwoStepsAreGatheredInAnyOrder(t *testing.T) {
	m := newMuster(2)
	asks(t, m, 1, on(3, "pipeline", 4, 1), "")
	asks(t, m, 0, on(3, "pipeline", 5, 1), "")
	asks(t, m, 0, on(3, "pipeline", 4, 1.0001), "0: pipeline 4, 1: pipeline 4")
	asks(t, m, 0, on(3, "average", 4, 1), "")
	asks(t, m, 1, on(3, "pipeline", 5, 1), "0: pipeline 5, 1: pipeline 5")
	if m.gathers(trainer.Request{Op: "pipeline", Step: 4, Idle: true}) {
		t.Error("a trainer cannot disown its microbatches")
	}
}

func contributing(op string, serial uint64) trainer.Request {
	r := on(3, op, 4)
	r.Contributes, r.Serial = op == "pipeline", serial
	return r
}

func TestContributionsAreGatheredWhileAResultIsAwaited(t *testing.T) {
	m := newMuster(2)
	if m.gathers(contributing("result", 0)) {
		t.Error("a trainer that only averages cannot ask for a result by itself")
	}
	asks(t, m, 0, contributing("pipeline", 0), "")
	asks(t, m, 1, contributing("pipeline", 0), "0: pipeline 4, 1: pipeline 4")
	if !m.gathers(contributing("result", 0)) {
		t.Error("each trainer would be asked to save")
	}
	asks(t, m, 1, contributing("result", 0), "")
	asks(t, m, 0, contributing("contribute", 7), "")
	asks(t, m, 1, contributing("contribute", 7), "0: contribute 4, 1: contribute 4")
	asks(t, m, 1, contributing("contribute", 8), "")
	asks(t, m, 0, contributing("result", 0), "0: result 4, 1: result 4")
	asks(t, m, 0, contributing("contribute", 8), "0: contribute 4, 1: contribute 4")
}

func TestNoTrainerWaitsForAContributionThatAnotherHasGivenUp(t *testing.T) {
	m := newMuster(2)
	asks(t, m, 0, contributing("pipeline", 0), "")
	asks(t, m, 1, contributing("pipeline", 0), "0: pipeline 4, 1: pipeline 4")
	asks(t, m, 0, contributing("contribute", 7), "")
	asks(t, m, 1, on(3, "catch_up", 0), "")
	if v := m.end(4); len(v) != 1 || v[0].calls[0].trainer != 0 || v[0].reply.Error.Code != trainer.CodeStale {
		t.Errorf("the end of the microbatches brings %+v", v)
	}
}

func TestNoHandInLacksTheMicrobatchesOfATrainerThatHasEnded(t *testing.T) {
	m := newMuster(2)
	asks(t, m, 0, on(3, "pipeline", 4), "")
	asks(t, m, 1, on(3, "pipeline", 4), "0: pipeline 4, 1: pipeline 4")
	asks(t, m, 0, on(3, "average", 4), "")
	asks(t, m, 1, trainer.Request{Op: "catch_up", Last: true}, "0: stale, 1: current")
	asks(t, m, 0, on(3, "pipeline", 4), "0: pipeline 4")
	asks(t, m, 0, on(3, "average", 4), "0: average 4")
}

func TestAllLoadAStateIfOneHasLostItsOwn(t *testing.T) {
	m := newMuster(2)
	asks(t, m, 0, on(3, "average", 4), "")
	asks(t, m, 1, trainer.Request{Op: "catch_up"}, "0: stale")
	asks(t, m, 0, on(3, "pipeline", 5), "")
	asks(t, m, 0, on(3, "catch_up", 0), "0: catch_up 0 bare, 1: catch_up 0 bare, 0: stale")
}

func TestNoGradientCountsWhileTheSketchesDiffer(t *testing.T) {
	m := newMuster(2)
	for range mostReloads {
		asks(t, m, 0, on(3, "average", 4, 1), "")
		asks(t, m, 1, on(3, "average", 4, 1.01), "0: stale, 1: stale")
		asks(t, m, 0, on(3, "catch_up", 0), "")
		asks(t, m, 1, on(3, "catch_up", 0), "0: catch_up 0 bare, 1: catch_up 0 bare")
	}
	asks(t, m, 0, on(3, "average", 4, 1), "")
	asks(t, m, 1, on(3, "average", 4), "0: bad_request, 1: bad_request")
}

func TestTrainersThatOnlyAverageMeetAtTheLaterStep(t *testing.T) {
	m := newMuster(2)
	asks(t, m, 0, trainer.Request{Op: "average", Step: 6}, "")
	asks(t, m, 1, trainer.Request{Op: "average", Step: 5}, "1: average 5 bare")
	asks(t, m, 1, trainer.Request{Op: "average", Step: 6}, "0: average 6 bare, 1: average 6 bare")
}

func TestTheLastTrainerToEndSeesToTheCheckpoint(t *testing.T) {
	m, last := newMuster(2), on(3, "catch_up", 0)
	last.Last = true
	asks(t, m, 1, on(3, "average", 4), "")
	asks(t, m, 0, last, "1: average 4, 0: current")
	asks(t, m, 1, last, "1: catch_up 0")
}

func TestMicrobatchesFollowTheTrainersSpeedsAndComeBackToTheirOwn(t *testing.T) {
	f := newForeman([]*call{{trainer: 0, line: &line{}}, {trainer: 1, line: &line{}}})
	do := func(event string, task *trainer.Task) *worker {
		g := f.assign(event, task)
		f.note(g, answer{Answer: trainer.Answer{TookS: float64(1 + 2*g.worker.trainer)}})
		return g.worker
	}
	lostBy, forgotten := do("forward", &trainer.Task{Microbatch: 1000}), 0
	for microbatch := range uint64(104) {
		task := &trainer.Task{Microbatch: microbatch, Forget: []uint64{1000}, Repeat: microbatch >= 100}
		w := do("forward", task)
		if forgotten += len(task.Forget); (slices.Contains(task.Forget, 1000) && w != lostBy) || do("backward", task) != w {
			t.Fatalf("microbatch %d has gone astray", microbatch)
		}
	}
	if quick, slow := f.workers[0].finished, f.workers[1].finished; quick != 75 || slow != 25 || forgotten != 1 {
		t.Errorf("they have finished %d and %d, and forgotten %d", quick, slow, forgotten)
	}
}

func TestALostMicrobatchIsNoneThatItsTrainerHasFinished(t *testing.T) {
	f := newForeman([]*call{{line: &line{}}})
	for microbatch, isLost := range []bool{false, true, false} {
		for _, event := range []string{"forward", "backward"} {
			f.note(f.assign(event, &trainer.Task{Microbatch: uint64(microbatch)}), answer{Answer: trainer.Answer{Lost: isLost}})
		}
	}
	if finished := f.workers[0].finished; finished != 2 {
		t.Errorf("it has finished %d", finished)
	}
}

func TestTheGradientThatFollowsOneForAnotherOutputGoesToTheSameTrainerAndCountsOnce(t *testing.T) {
	f := newForeman([]*call{{line: &line{}}, {line: &line{}}})
	holder := f.assign("forward", &trainer.Task{}).worker
	f.note(f.assign("backward", &trainer.Task{}), answer{Answer: trainer.Answer{OtherOutput: true}})
	second := f.assign("backward", &trainer.Task{})
	if f.note(second, answer{}); second.worker != holder || f.workers[0].finished+f.workers[1].finished != 1 {
		t.Errorf("it goes to the holder: %v. They have finished %d and %d", second.worker == holder, f.workers[0].finished, f.workers[1].finished)
	}
}

func TestOneTrainersNeedlessCatchUpCostsTheOthersNothing(t *testing.T) {
	m := newMuster(2)
	asks(t, m, 0, on(3, "catch_up", 0), "")
	asks(t, m, 1, on(3, "average", 4), "0: current")
	asks(t, m, 0, on(3, "catch_up", 0), "0: current")
	asks(t, m, 0, on(3, "average", 4), "0: average 4, 1: average 4")

	asks(t, m, 0, on(4, "pipeline", 5), "")
	asks(t, m, 1, on(4, "pipeline", 5), "0: pipeline 5, 1: pipeline 5")
	asks(t, m, 1, on(4, "average", 5), "")
	asks(t, m, 0, on(4, "catch_up", 0), "1: stale") // its microbatches are lost
	asks(t, m, 1, on(4, "catch_up", 0), "0: catch_up 0, 1: catch_up 0")
	asks(t, m, 1, on(4, "catch_up", 0), "")
	asks(t, m, 0, on(4, "pipeline", 5), "1: current")
}
