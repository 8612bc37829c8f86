package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Slow is not dead, and a hang costs little. The times are simulated.

const pacedDeadline = time.Minute

// A paced run is a pipeline that has settled, with workers on links of 8 Mbit/s. Churn's rules allow it no abort.
type paced struct {
	*world
	t      *testing.T
	stages troupe
}

func newPaced(t *testing.T, stages, width int, values uint64, pipeline *pb.Pipeline) paced {
	t.Helper()
	settings := &pb.Settings{Stages: uint32(stages), DeadlineMs: uint32(pacedDeadline.Milliseconds()), Values: values, Pipeline: pipeline}
	p := paced{newScripted(Churn, stormy, stages*width, settings), t, make(troupe, stages)}
	always := []span{{0, p.calmAt}}
	p.judge.disturbances, p.judge.weather, p.judge.throttles, p.dealsLong = always, always, always, true
	for _, m := range p.machines {
		m.computeTakes, m.delay, m.up.rate, m.down.rate = 200*time.Millisecond, 10*time.Millisecond, 1e6, 1e6
		m.peer.station.Trial(m.computeTakes)
		p.scripts[m.index].beatsWhileHung = true
	}
	if *tells {
		p.transcript = t.Output()
	}
	p.play(warmUp)
	for stage := range p.stages {
		for _, id := range p.ledger.placed(stage, 1) {
			p.stages[stage] = append(p.stages[stage], p.byID[id])
		}
	}
	p.openRound()
	p.commit(3)
	return p
}

// commit plays so many more steps, and returns the longest.
func (p paced) commit(steps int) (longest time.Duration) {
	p.t.Helper()
	for range steps {
		began, last := p.now, p.ledger.lastStep(0)
		for p.ledger.lastStep(0) == last {
			if broken := p.play(p.now + 50*time.Millisecond); broken != nil || p.now > p.calmAt/2 {
				p.t.Fatalf("in step %d: %v", p.ledger.openStep(0), broken)
			}
		}
		longest = max(longest, p.now-began)
	}
	return longest
}

func (p paced) all(do func(*machine)) {
	for _, m := range p.machines {
		do(m)
	}
}

// Nobody is told of the change, and all are equally slow.
func TestNoTimeUpToHalfTheDeadlineCostsAFenceOrAStep(t *testing.T) {
	t.Parallel()
	const parcelBytes = 1_000_000
	update := func(p paced, takes time.Duration) { p.all(func(m *machine) { m.habits.updateTakes = takes }) }
	slowdowns := map[string]func(paced, time.Duration){
		"a pass": func(p paced, takes time.Duration) { p.all(func(m *machine) { m.computeTakes = 2 * takes }) },
		"a parcel": func(p paced, takes time.Duration) {
			p.all(func(m *machine) { m.up.rate = parcelBytes / takes.Seconds() })
		},
		"a hand-in": func(p paced, takes time.Duration) { p.all(func(m *machine) { m.habits.handInTakes = takes }) },
		"an update": update,
		"one save or evaluation": func(p paced, takes time.Duration) {
			update(p, takes)
			p.commit(1)
			p.after(time.Second, func() { update(p, 0) })
		},
	}
	times, widths := []time.Duration{12 * time.Second, pacedDeadline / 2}, []int{2}
	if *seeds > usualSeeds {
		times, widths = append(times, time.Millisecond, 100*time.Millisecond, time.Second, 3*time.Second, 5*time.Second, 8*time.Second, 20*time.Second), []int{1, 2, 4}
	}
	for name, slowDown := range slowdowns {
		for _, takes := range times {
			for _, overlap := range []bool{false, true} {
				for _, width := range widths {
					t.Run(fmt.Sprintf("%s of %v, overlap %v, %d a stage", name, takes, overlap, width), func(t *testing.T) {
						t.Parallel()
						p := newPaced(t, 2, width, 512, &pb.Pipeline{Microbatches: uint32(3 * width), ActivationBytes: parcelBytes, Overlap: overlap})
						slowDown(p, takes)
						if p.commit(3); p.tally.Repaired > 0 {
							t.Errorf("%+v", p.tally.PipelineTally)
						}
					})
				}
			}
		}
	}
}

func TestAHangOrAFallenLineCostsAStepLittle(t *testing.T) {
	t.Parallel()
	const lasts = 25 * time.Second
	widths, moments := []int{2}, []time.Duration{2500 * time.Millisecond}
	if *seeds > usualSeeds {
		widths, moments = []int{2, 6}, []time.Duration{time.Second, 2500 * time.Millisecond, 4 * time.Second}
	}
	freeze := func(m *machine) { hang(m.w, m, m.w.now+lasts) }
	stop := func(m *machine) { m.w.scripts[m.index].beatsWhileHung = false; freeze(m) }
	fall := func(m *machine) { m.up.rate, m.down.rate = m.up.rate/20, m.down.rate/20 }
	inEachStage := func(strike func(*machine)) func(troupe) {
		return func(stages troupe) {
			for i, stage := range stages {
				strike(stage[i%len(stage)])
			}
		}
	}
	wholeStage := func(strike func(*machine)) func(troupe) {
		return func(stages troupe) {
			for _, m := range stages[1] {
				strike(m)
			}
		}
	}
	for name, c := range map[string]struct {
		strike func(troupe)
		most   time.Duration // beyond a calm step
	}{
		"one GPU hangs":                {func(s troupe) { freeze(s[1][1]) }, 12 * time.Second},
		"one hangs in each stage":      {inEachStage(freeze), 15 * time.Second},
		"one is stopped in each stage": {inEachStage(stop), 12 * time.Second},
		"a whole stage hangs":          {wholeStage(freeze), lasts + 3*time.Second},
		"a whole stage is stopped":     {wholeStage(stop), lasts + 3*time.Second},
		"a whole stage's peers sleep":  {wholeStage(func(m *machine) { m.w.strikeOne(m, sleep, 6*time.Second) }), 30 * time.Second},
		"one line falls":               {func(s troupe) { fall(s[1][1]) }, 15 * time.Second},
		"one falls in each stage":      {inEachStage(fall), 45 * time.Second},
	} {
		for _, overlap := range []bool{false, true} {
			for _, width := range widths {
				t.Run(fmt.Sprintf("%s, overlap %v, %d a stage", name, overlap, width), func(t *testing.T) {
					t.Parallel()
					var costs []time.Duration
					for _, after := range moments {
						p := newPaced(t, mostStages, width, 512, &pb.Pipeline{Microbatches: uint32(20 * width), ActivationBytes: 50_000, Overlap: overlap})
						calm := p.commit(1)
						p.after(after, func() { c.strike(p.stages) })
						cost := p.commit(3) - calm
						if costs = append(costs, cost.Round(100*time.Millisecond)); cost > c.most {
							t.Errorf("struck after %v, a step takes %v more than the calm %v", after, cost, calm)
						}
					}
					t.Log("the longest steps cost", costs)
				})
			}
		}
	}
}

// A vector of 128 kB takes 40 s on a line that has fallen, which is within the deadline. Parcels are too small to show it.
func TestASumThatTricklesIsComputedAgainUnlessAllDo(t *testing.T) {
	t.Parallel()
	const values, fallen = 32_000, 3200
	for _, overlap := range []bool{false, true} {
		for _, width := range []int{2, 4} {
			t.Run(fmt.Sprintf("overlap %v, %d a stage", overlap, width), func(t *testing.T) {
				t.Parallel()
				pipeline := &pb.Pipeline{Microbatches: uint32(10 * width), ActivationBytes: 100, Overlap: overlap}
				p := newPaced(t, 2, width, values, pipeline)
				calm := p.commit(1)
				p.stages[1][1].up.rate = fallen
				cost := p.commit(2) - calm
				if t.Log("the longest step costs", cost); cost > 20*time.Second {
					t.Error("that is too long")
				}
				p = newPaced(t, 2, width, values, pipeline)
				p.all(func(m *machine) { m.up.rate = 3 * fallen })
				if p.commit(2); p.tally.Fences[pb.Fault_FAULT_UNDELIVERED] > 0 {
					t.Errorf("all are slow, and %+v", p.tally.PipelineTally)
				}
			})
		}
	}
}
