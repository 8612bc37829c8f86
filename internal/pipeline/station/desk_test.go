package station

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// untilCounted runs until a node has some microbatches in its sum.
func (w *swarm) untilCounted(n *node) {
	for len(n.sum) < 3 {
		w.tick()
	}
}

func TestAFrozenTrainerIsFencedWithinSecondsAndWorksAgainOnceItWakes(t *testing.T) {
	for beats, within := range map[bool]time.Duration{true: 3500 * time.Millisecond, false: 7500 * time.Millisecond} {
		w := newSwarm(t, line, 2)
		n := w.nodes[2]
		n.beats = beats
		w.finish()
		w.finish()
		for w.untilCounted(n); n.task == nil; {
			w.tick()
		}
		n.frozenUntil = w.now.Add(time.Minute)
		w.run(within)
		w.wantFences(step.Failure)
		for w.now.Before(n.frozenUntil.Add(-10 * time.Second)) {
			w.finish()
		}
		if stuck, isSilent := n.TrainerStuck(); stuck < 45*time.Second || isSilent != beats {
			t.Errorf("it is stuck for %v, and silent: %v", stuck, isSilent)
		}
		w.run(10 * time.Second)
		w.finish()
		w.untilCounted(n)
	}
}

func TestAFrozenTrainersSilenceOutlastsItsRequestsUntilItMakesAnother(t *testing.T) {
	for name, end := range map[string]func(w *swarm, d *Sitting){
		"it is void": func(_ *swarm, d *Sitting) { d.void(anew) },
		"it is over": func(w *swarm, d *Sitting) { d.Rise(w.now) },
	} {
		w := newSwarm(t, line, 2)
		n := w.nodes[2]
		n.beats = true
		w.finish()
		w.untilCounted(n)
		n.frozenUntil = w.now.Add(time.Hour)
		w.run(5 * time.Second)
		end(w, n.sitting)
		w.run(10 * time.Second)
		if stuck, isSilent := n.TrainerStuck(); stuck < 15*time.Second || !isSilent {
			t.Errorf("%s, and the trainer has been stuck for %v", name, stuck)
		}
		if n.Attend(); n.pulse().Quiet > 0 {
			t.Errorf("%s, and the trainer is still silent", name)
		}
	}
}

func TestALoneSlowTrainerIsNotFailed(t *testing.T) {
	for _, c := range []struct {
		beats        bool
		trial, takes time.Duration
	}{{true, instant, 20 * time.Second}, {false, 20 * time.Second, 20 * time.Second}, {false, instant, 8 * time.Second}} {
		w := newSwarm(t, step.Shape{Stages: 1, Microbatches: 2}, 1)
		n := w.nodes[0]
		n.beats, n.takes = c.beats, c.takes
		n.Trial(c.trial)
		w.finish()
		if w.finish(); len(n.faults) > 0 {
			t.Errorf("%+v: it was told %q", c, n.faults)
		}
	}
}

func TestThePeersOwnPauseIsNotHeldAgainstAnybody(t *testing.T) {
	w := newSwarm(t, line, 1)
	w.finish()
	w.untilCounted(w.nodes[1])
	before := w.nodes[1].Report(w.now).Rate
	w.now = w.now.Add(time.Minute)
	if after := w.nodes[1].Report(w.now).Rate; after < 0.9*before {
		t.Errorf("its rate falls from %v to %v", before, after)
	}
	w.finish()
	w.wantFences()
}

func TestAGoodbyeCostsNoFenceAndNoPass(t *testing.T) {
	for _, contributes := range []bool{true, false} {
		w := newSwarm(t, line, 2)
		n := w.nodes[2]
		n.sitter = Sitter{Contributes: contributes, Repeats: true}
		w.untilCounted(n)
		if n.Leave(w.now); len(n.Report(w.now).Steps[0].Yielded) == 0 {
			t.Error("it yields nothing by itself")
		}
		for w.decided == 0 {
			if !n.HasStake() {
				t.Fatal("it would go before the commit")
			}
			w.tick()
		}
		if w.wantFences(); n.HasStake() || w.repeats() > 0 {
			t.Errorf("after the commit it stays: %v, and %d passes were repeated", n.HasStake(), w.repeats())
		}
	}
}

func TestATrainerThatGoesLosesOnlyWhatItHasNotContributed(t *testing.T) {
	for _, hasContributed := range []bool{true, false} {
		w := newSwarm(t, line, 2)
		n := w.nodes[4]
		for w.untilCounted(n); hasContributed && n.sitting.contributed == 0; {
			w.tick()
		}
		n.sitting.Rise(w.now)
		n.sitting, n.task = nil, nil
		if w.finish(); hasContributed {
			w.wantFences()
		} else {
			w.wantFences(step.Failure)
		}
	}
}

func TestAScriptThatCannotRepeatIsGivenNoSuchTask(t *testing.T) {
	w := newSwarm(t, line, 2)
	for _, n := range w.nodes {
		n.sitter, n.worker.KeptBytes = Sitter{}, 0
	}
	w.untilCounted(w.nodes[0])
	w.nodes[2].isDead = true
	if w.finish(); w.repeats() > 0 || !slices.Contains(w.nodes[0].faults, unable) {
		t.Errorf("%d passes were repeated, and it was told %q", w.repeats(), w.nodes[0].faults)
	}
}

func TestWhatATrainerSaysOfAPassReachesTheLeader(t *testing.T) {
	for name, c := range map[string]struct {
		say    func(*Answer)
		fences []step.Fault
	}{
		"lost":      {func(a *Answer) { a.IsLeftOut = true }, nil},
		"bad input": {func(a *Answer) { a.IsInputBad = true }, nil},
		"refused":   {func(a *Answer) { a.IsRefused = true }, []step.Fault{step.Refusal}},
	} {
		for _, n := range []int{2, 4} { // the last stage has two tasks for one of the worker's
			t.Run(name, func(t *testing.T) {
				w, isSaid := newSwarm(t, line, 2), false
				w.nodes[n].answer = func(task *Task, a *Answer) {
					if task.Microbatch == 3 && !isSaid {
						c.say(a)
						isSaid = true
					}
				}
				w.finish()
				w.wantFences(c.fences...)
				if other := w.nodes[n+1]; !slices.ContainsFunc(w.delivered[firstKey][other.stage], func(c step.Contribution) bool {
					return c.Worker == other.self && c.Cells.Has(3)
				}) {
					t.Error("the stage's other worker has not counted the microbatch")
				}
			})
		}
	}
}

var firstKey = step.Key{Step: 1, Plan: 1, Entry: 1}

// alone returns a station, and an order that gives it a step of one stage.
func alone(t *testing.T) (*swarm, *Station, *pb.WorkOrder) {
	w, all := newSwarm(t, line, 0), []uint32{0, 2}
	return w, New(9, 9, w), &pb.WorkOrder{Version: 1, Life: 9, Window: 1, Pipeline: &pb.Pipeline{Microbatches: 2}, Steps: []*pb.Assignment{{
		Key: &pb.StepKey{Step: 1, Plan: 1, Entry: 1}, Shape: &pb.StepShape{Stages: 1, Microbatches: 2}, Seat: 1, Holds: all, Owes: all,
	}}}
}

func TestNoTaskIsDoneOnAStateThatNoLeaderHasHeardOf(t *testing.T) {
	w, s, order := alone(t)
	d := s.Sit(w.now, 1, Sitter{State: &pb.Position{}, Sketch: &pb.Sketch{}})
	order.Steps[0].Cleared = s.Report(w.now).Asks[0].Showing - 1 // an earlier trainer's
	if s.Steer(w.now, 1, order); d.Task() != nil {
		t.Fatal("it has a task")
	}
	order.Steps[0].Cleared++
	if s.Steer(w.now, 1, order); d.Task() == nil {
		t.Error("it has none")
	}
}

func TestNoTaskIsDoneOnAnotherBaseOrStageOrPlan(t *testing.T) {
	for name, c := range map[string]struct {
		state *pb.Position
		plan  uint64
	}{"base": {&pb.Position{Step: 1}, 1}, "stage": {&pb.Position{Stage: 1}, 1}, "older plan": {nil, 2}, "newer plan": {nil, 0}} {
		w, s, order := alone(t)
		w.plan = c.plan
		d := s.Sit(w.now, 1, Sitter{State: c.state})
		if s.Steer(w.now, 1, order); d.Task() != nil {
			t.Errorf("it has a task on another %s", name)
		}
	}
}

func TestNoParcelLeavesUnderAnOlderPlanThanThePeerHasAcknowledged(t *testing.T) {
	w := newSwarm(t, line, 1)
	for !w.nodes[0].HasParcel() {
		w.tick()
	}
	w.plan++
	for _, n := range w.nodes {
		n.Steer(w.now, 1, nil)
	}
	w.tamper = func(_ uint64, f *wire.Frame) bool {
		t.Errorf("a frame of kind %d leaves", f.Kind)
		return false
	}
	w.run(time.Second)
}

func TestANewKeyOrSeatVoidsOnlyATrainerThatHasHadATask(t *testing.T) {
	for name, change := range map[string]func(*pb.WorkOrder) (epoch uint64){
		"key":    func(o *pb.WorkOrder) uint64 { o.Version, o.Steps[0].Key.Entry = 2, 2; return 1 },
		"seat":   func(o *pb.WorkOrder) uint64 { o.Version, o.Steps[0].Seat = 2, 2; return 1 },
		"ledger": func(o *pb.WorkOrder) uint64 { o.Version = 0; return 2 },
	} {
		for _, hasWorked := range []bool{true, false} {
			w, s, order := alone(t)
			d := s.Sit(w.now, 1, Sitter{})
			if !hasWorked {
				order.Steps[0].Holds, order.Steps[0].Owes = nil, nil
			}
			s.Steer(w.now, 1, order)
			_, _, order = alone(t)
			if s.Steer(w.now, change(order), order); (d.Fault() == anew) != hasWorked || (d.Task() == nil) != hasWorked {
				t.Errorf("another %s, after a task: %v, gives the fault %q", name, hasWorked, d.Fault())
			}
		}
	}
}

func TestAWeightOfZeroIsTakenOnlyForWeightlessMicrobatches(t *testing.T) {
	for _, isHeldOut := range []bool{false, true} {
		w, s, order := alone(t)
		d := s.Sit(w.now, 1, Sitter{Contributes: true})
		for s.Steer(w.now, 1, order); d.Task() != nil; {
			d.Done(w.now, Answer{IsWeightless: isHeldOut})
		}
		_, tally := d.Due()
		if c, _ := d.Contribution(0); (c != nil) != isHeldOut || tally.Finished != 2 {
			t.Errorf("held out: %v. The contribution is %+v, and the tally %+v", isHeldOut, c, tally)
		}
	}
}

func TestOnlyATrainerThatHasBeenQuickIsTriedAgain(t *testing.T) {
	for _, trial := range []time.Duration{time.Second, 100 * time.Second} {
		s, tries := New(1, 1, nil), 0
		s.Trial(trial)
		for range 100 {
			for range 20 {
				if s.trainer.timedS() < 90 { // it is given work, and is slow at it
					s.trainer.time(Forward, 100.0/3)
					s.trainer.time(Backward, 200.0/3)
					s.trainer.unused = 0
				}
			}
			if s.trainer.turn(); s.trainer.timedS() < 90 {
				tries++
			}
		}
		if (tries > 0) != (trial == time.Second) || tries > 7 {
			t.Errorf("after a trial of %v it is tried %d times in 100 steps", trial, tries)
		}
	}
}

func TestARateFollowsASlowdownButNoHiccupOrWarmUp(t *testing.T) {
	const usualS = 0.03
	var s speed
	work := func(microbatches int, eachS float64) float64 {
		for range microbatches {
			s.time(Forward, eachS/3)
			s.time(Backward, eachS*2/3)
		}
		return s.timedS() / usualS
	}
	work(1, 20)
	if times := work(50, usualS); times > 1.01 || s.steadyS > 1.01*usualS {
		t.Errorf("after a warm-up it seems %.2f times slower, and %v s in the long run", times, s.steadyS)
	}
	if times := work(1, 30*usualS); times > 1.3 {
		t.Errorf("after a hiccup it seems %.2f times slower", times)
	}
	if times := work(20, 10*usualS); times < 5 {
		t.Errorf("after 6 s at a tenth of its speed it seems %.2f times slower", times)
	}
	if times := work(200, usualS); times > 1.3 {
		t.Errorf("6 s after that it seems %.2f times slower", times)
	}
}

func TestATrainerThatIsOutOfMemoryCostsNoMicrobatchAndAsksForFew(t *testing.T) {
	w := newSwarm(t, step.Shape{Stages: 3, Microbatches: 64}, 2)
	full, sound := w.nodes[2], w.nodes[3]
	full.answer = func(_ *Task, a *Answer) { a.IsLeftOut = true }
	w.finish()
	counted := 0
	for _, c := range w.delivered[firstKey][1] {
		counted += c.Cells.CountWithout()
	}
	if own, others := full.Report(w.now).Rate, sound.Report(w.now).Rate; counted != 64 || own > others/5 {
		t.Errorf("the stage has counted %d microbatches, and its rates are %v and %v", counted, own, others)
	}
}

func TestNoTaskIsGivenOnceItsStepIsOver(t *testing.T) {
	w, s, order := alone(t)
	d := s.Sit(w.now, 1, Sitter{})
	s.Steer(w.now, 1, order)
	w.decided++
	if s.Steer(w.now, 1, nil); d.Task() != nil || len(s.trainer.tasks) > 0 {
		t.Error("it has one")
	}
}
