package rig

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wait"
)

// A backward pass takes twice as long as a forward one.
const forwardShare = 1.0 / 3

// A device is a trainee's GPU. It is locked for each pass and each update, so it does one at a time.
type device struct {
	sync.Mutex
	// graphs are the forward passes that it keeps, of all open steps together.
	graphs map[graph]bool
}

type graph struct{ step, microbatch uint64 }

// keep takes a forward pass's graph, unless it has the most already. A nil most is no limit.
func (d *device) keep(g graph, most *int) {
	if d.graphs == nil {
		d.graphs = map[graph]bool{}
	}
	if most == nil || len(d.graphs) < *most {
		d.graphs[g] = true
	}
}

// release reports whether the graph was kept.
func (d *device) release(g graph) bool {
	wasKept := d.graphs[g]
	delete(d.graphs, g)
	return wasKept
}

// dropGraphs is for the end of a step's request, when no pass holds the lock for it.
func (d *device) dropGraphs(step uint64) {
	d.Lock()
	defer d.Unlock()
	maps.DeleteFunc(d.graphs, func(g graph, _ bool) bool { return g.step == step })
}

// update takes the time of the optimizer's step.
func (t *trainee) update() {
	if updateS := t.rig.Scenario.Work.UpdateS; updateS > 0 {
		t.device.Lock()
		defer t.device.Unlock()
		t.labour(t.ctx, time.Now(), updateS)
	}
}

// labour does work that takes workS at speed 1, at whatever speeds the trainee has meanwhile. It returns the share
// that is done when ctx ends, or 1.
func (t *trainee) labour(ctx context.Context, since time.Time, workS float64) (done float64) {
	const glanceS = 0.1
	for leftS := workS; ; {
		if t.rig.inForce().Halted(t.host) && t.awaitThaw(ctx) {
			since = time.Now()
		}
		if leftS == 0 {
			return 1
		}
		speed := t.rig.inForce().Compute(t.rig.Cast, t.host)
		partS := min(leftS, glanceS*speed)
		if since = since.Add(scenario.Seconds(partS / speed)); !wait.For(ctx, time.Until(since)) {
			return 1 - leftS/workS
		}
		leftS -= partS
	}
}

// awake waits while the trainee is halted, and reports whether it is still alive.
func (t *trainee) awake() bool { return t.awaitThaw(t.ctx) }

func (t *trainee) awaitThaw(ctx context.Context) bool {
	for t.rig.inForce().Halted(t.host) && wait.For(ctx, 5*time.Millisecond) {
		continue
	}
	return ctx.Err() == nil
}
