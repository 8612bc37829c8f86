// Package timetable says where the time of a pipeline's steps went, by the trainers' records of a lab run.
package timetable

import (
	"cmp"
	"maps"
	"slices"

	"gonum.org/v1/gonum/stat"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// settlingSteps are left out, as in the lab's scores.
const settlingSteps = 3

// A Mark is a moment in a worker's step.
type Mark int

// The marks, in their order.
const (
	FirstPass Mark = iota
	LastForward
	Closed // its peer has said that the step's microbatches are over
	HandedIn
	Holds // its peer has the whole result
	Committed
	marks
)

// A shift is what one worker did in one committed step. Its times count from the step's first pass.
type shift struct {
	name         string
	atS          [marks]float64
	busyS        float64
	microbatches int
	goesOn       bool // its request does, after a contribution
}

type step struct {
	number   uint64
	shifts   []shift
	isStruck bool // a fault hit one of its workers, or the leader, while it was open
}

// A Tail is when half of a step's workers had passed a mark, nine in ten, and all.
type Tail struct{ HalfS, MostS, LastS float64 }

// Steps sum up steps of one kind.
type Steps struct {
	Count int
	// Tails are medians over the steps.
	Tails [marks]Tail
	// ComputingS and WaitingS are a worker's mean, until nine in ten had the committed average.
	// WaitingS is by the mark that it waited for.
	ComputingS float64
	WaitingS   [marks]float64
}

// A Timetable is that of a whole run.
type Timetable struct {
	Calm, Struck Steps
	// TypicalWaitS and SlowWaitS are the median and the p99 of the time from a hand-in to its average.
	TypicalWaitS, SlowWaitS float64
	Lines                   []Line
}

// Of takes a run's events in order of time.
func Of(s *scenario.Scenario, events []history.Event) Timetable {
	steps := stepsIn(events)
	var calm, struck []step
	var waitsS []float64
	for _, step := range steps {
		if step.isStruck {
			struck = append(struck, step)
		} else {
			calm = append(calm, step)
		}
		for _, shift := range step.shifts {
			waitsS = append(waitsS, shift.atS[Committed]-shift.atS[HandedIn])
		}
	}
	return Timetable{sumUp(calm), sumUp(struck), quantile(0.5, waitsS), quantile(0.99, waitsS), linesOf(s, events, steps)}
}

// stepsIn keeps the workers that saw their step through. After a retry, a peer's last try stands.
func stepsIn(events []history.Event) (steps []step) {
	shifts := map[uint64]map[string]*shift{}
	for _, e := range events {
		own := shifts[e.Step][e.Name]
		switch {
		case e.Kind == history.Worked && own != nil && own.goesOn:
			own.busyS, own.goesOn = own.busyS+e.Passes.BusyS, e.Serial > 0
			if e.Serial > 0 { // a repair
				own.microbatches += e.Microbatches
			}
		case e.Kind == history.Worked && e.Passes.BeganS > 0 && e.Step > settlingSteps:
			if shifts[e.Step] == nil {
				shifts[e.Step] = map[string]*shift{}
			}
			shifts[e.Step][e.Name] = &shift{e.Name, [marks]float64{e.Passes.BeganS, e.Passes.LastForwardS, e.AtS}, e.Passes.BusyS, e.Microbatches, e.Serial > 0}
		case own == nil || own.atS[Committed] > 0:
		case e.Kind == history.HandIn:
			own.atS[HandedIn] = cmp.Or(own.atS[HandedIn], e.AtS)
		case e.Kind == history.Holding:
			own.atS[Holds] = e.AtS
		case e.Kind == history.Reply && own.atS[HandedIn] > 0 && e.Code == "":
			own.atS[Holds], own.atS[Committed] = cmp.Or(own.atS[Holds], e.AtS), e.AtS
		}
	}
	for _, number := range slices.Sorted(maps.Keys(shifts)) {
		if step := stepOf(number, shifts[number], events); len(step.shifts) > 0 {
			steps = append(steps, step)
		}
	}
	return steps
}

func stepOf(number uint64, shifts map[string]*shift, events []history.Event) step {
	step, beganS, endedS := step{number: number}, 0.0, 0.0
	for _, name := range slices.Sorted(maps.Keys(shifts)) {
		if shift := shifts[name]; shift.atS[Committed] > 0 && shift.microbatches > 0 {
			step.shifts = append(step.shifts, *shift)
			beganS, endedS = min(cmp.Or(beganS, shift.atS[FirstPass]), shift.atS[FirstPass]), max(endedS, shift.atS[Committed])
		}
	}
	for i := range step.shifts {
		for mark := range marks {
			step.shifts[i].atS[mark] -= beganS
		}
	}
	leader := ""
	for _, e := range events {
		if e.Kind == history.Leader {
			leader = e.Name
		}
		matters := func(name string) bool { return name == leader || shifts[name] != nil }
		step.isStruck = step.isStruck || e.Kind == history.FaultFired && beganS <= e.AtS && e.AtS <= endedS && slices.ContainsFunc(e.Hit, matters)
	}
	return step
}

func (s step) tail(mark Mark) Tail {
	var timesS []float64
	for _, shift := range s.shifts {
		timesS = append(timesS, shift.atS[mark])
	}
	return Tail{quantile(0.5, timesS), quantile(0.9, timesS), slices.Max(timesS)}
}

func sumUp(steps []step) Steps {
	sum := Steps{Count: len(steps)}
	for mark := range marks {
		var halves, mosts, lasts []float64
		for _, step := range steps {
			tail := step.tail(mark)
			halves, mosts, lasts = append(halves, tail.HalfS), append(mosts, tail.MostS), append(lasts, tail.LastS)
		}
		sum.Tails[mark] = Tail{quantile(0.5, halves), quantile(0.5, mosts), quantile(0.5, lasts)}
	}
	for _, step := range steps {
		untilS, share := step.tail(Committed).MostS, 1/float64(len(steps)*len(step.shifts))
		for _, shift := range step.shifts {
			// The records do not say when each pass ran, so they count as spread evenly.
			busy, fromS := shift.busyS/(shift.atS[Closed]-shift.atS[FirstPass]), 0.0
			for mark, atS := range shift.atS {
				lengthS := max(0, min(atS, untilS)-fromS)
				fromS += lengthS
				if Mark(mark) == LastForward || Mark(mark) == Closed {
					sum.ComputingS += share * busy * lengthS
					lengthS *= 1 - busy
				}
				sum.WaitingS[mark] += share * lengthS
			}
		}
	}
	return sum
}

// quantile is 0 for no values.
func quantile(share float64, values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return stat.Quantile(share, stat.Empirical, slices.Sorted(slices.Values(values)), nil)
}
