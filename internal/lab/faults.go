package lab

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/rig"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wait"
)

// faults is what the director needs to fire them. Each has a goroutine, from its moment until it is undone.
type faults struct {
	// ctx ends soon after the last round. Faults that have not fired by then never do, and timed ones are undone.
	ctx     context.Context
	end     context.CancelFunc
	tasks   sync.WaitGroup
	unfired atomic.Int64
	// turn is held from the choice of a fault's victims until they are hit, so that none is chosen dead.
	turn   sync.Mutex
	lastID int
}

// scheduleFaults is called with d.mu held, when a round first reaches a moment.
func (d *director) scheduleFaults(round int, moment scenario.Moment) {
	for i, fault := range d.Scenario.Faults {
		if fault.Round == round && fault.At == moment && fault.Do != scenario.Poison && d.faults.ctx.Err() == nil {
			d.faults.unfired.Add(1)
			r := d.round
			d.faults.tasks.Go(func() { d.playFault(i, r) })
		}
	}
}

// awaitPlan schedules the faults that wait for a plan to be stored, if one is before the round ends.
func (d *director) awaitPlan(r *round) {
	holds := func(host int) bool { return d.own.HasPlanAfter(d.faults.ctx, host, r.step) }
	for over := false; !over && wait.For(d.faults.ctx, 20*time.Millisecond); {
		stored := slices.ContainsFunc(d.coordinatorsUnless(cast.Strikes.Away), holds)
		d.mu.Lock()
		if stored && d.round == r {
			d.scheduleFaults(int(r.step), scenario.AtPlan)
		} else if d.round != r {
			d.say("round %d ended without a new plan, so the faults that waited for one do not fire", r.step)
		}
		over = stored || d.round != r
		d.mu.Unlock()
	}
}

// endFaults leaves a little time for those that are timed from the last rounds: they can still cost a receipt.
func (d *director) endFaults() {
	const grace = 10 * time.Second
	wait.Until(d.ctx, grace, func() bool { return d.faults.unfired.Load() == 0 })
	d.mu.Lock()
	d.faults.end()
	d.mu.Unlock()
	d.faults.tasks.Wait()
}

// playFault takes the scenario's fault number i from its moment, which came in the round r, to its end.
func (d *director) playFault(i int, r *round) {
	fault := d.Scenario.Faults[i]
	var strike cast.Strike
	if fault.At == scenario.AtUpload {
		strike = d.fireAtUpload(i, r)
	} else if wait.For(d.faults.ctx, scenario.Seconds(fault.AfterS)) {
		strike = d.fire(i)
	}
	if strike.ID == 0 {
		d.say("the run ended before faults[%d] could fire", i)
		return
	}
	d.faults.unfired.Add(-1)
	if fault.ForS > 0 {
		wait.For(d.faults.ctx, scenario.Seconds(fault.ForS))
		d.undo(strike)
	}
}

// poison fires a round's poison faults before it opens, since the flaw must be in the hand-in. It returns who is hit.
func (d *director) poison(round int) map[int]scenario.Flaw {
	poisoned := map[int]scenario.Flaw{}
	for i, fault := range d.Scenario.Faults {
		if fault.Round == round && fault.Do == scenario.Poison {
			for _, host := range d.fire(i).Hit {
				poisoned[host] = cmp.Or(fault.With, scenario.NaN)
			}
		}
	}
	return poisoned
}

// fire chooses the victims of the scenario's fault number i, and strikes them.
func (d *director) fire(i int) cast.Strike {
	targets := d.survey(d.Scenario.Faults[i].Who, d.Scenario.Faults[i].From)
	d.faults.turn.Lock()
	defer d.faults.turn.Unlock()
	return d.strike(d.aim(i, targets))
}

// fireAtUpload must choose its victims before its moment, which is theirs. If other faults stop them first, it chooses anew.
// The strike has no ID if the run ends before.
func (d *director) fireAtUpload(i int, r *round) (strike cast.Strike) {
	fault := d.Scenario.Faults[i]
	for strike.ID == 0 {
		aimed := d.aim(i, d.survey(fault.Who, fault.From))
		for !d.isUploadDue(aimed, r) {
			if !wait.For(d.faults.ctx, 2*time.Millisecond) {
				return strike
			}
		}
		d.faults.turn.Lock()
		if running := d.stillRunning(aimed.Hit); len(running) > 0 || len(aimed.Hit) == 0 {
			aimed.Hit = running
			strike = d.strike(aimed)
		}
		d.faults.turn.Unlock()
	}
	return strike
}

// isUploadDue is also true if there is nobody left to wait for.
func (d *director) isUploadDue(aimed cast.Strike, r *round) bool {
	running := d.stillRunning(aimed.Hit)
	d.mu.Lock()
	defer d.mu.Unlock()
	at := r.uploadBy(d.cast.Names(running))
	return len(running) == 0 || !at.IsZero() && time.Since(at) >= scenario.Seconds(aimed.Fault.AfterS)
}

func (d *director) stillRunning(hosts []int) []int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(hosts), func(host int) bool { return !d.seen[host].Running })
}

// aim resolves the targets of the scenario's fault number i.
func (d *director) aim(i int, targets []scenario.Target) cast.Strike {
	random, seen := rand.New(rand.NewPCG(d.Scenario.Seed, uint64(i))), d.sightings()
	strike := cast.Strike{Fault: d.Scenario.Faults[i], Hit: d.cast.Pick(targets[0], seen, random)}
	if strike.Fault.From != "" {
		for _, host := range strike.Hit {
			seen[host].Running = false
		}
		strike.From = d.cast.Pick(targets[1], seen, random)
	}
	return strike
}

// strike records a resolved fault and applies it. The caller holds the turn.
func (d *director) strike(strike cast.Strike) cast.Strike {
	d.faults.lastID++
	strike.ID = d.faults.lastID
	d.record.Write(history.Event{
		Kind: history.FaultFired, FaultID: strike.ID, Fault: &strike.Fault,
		Hit: d.cast.Names(strike.Hit), From: d.cast.Names(strike.From),
	})
	d.mu.Lock()
	d.strikes = d.strikes.With(strike)
	d.markStruck(strike)
	if strike.Fault.Stops() {
		for _, host := range strike.Hit {
			d.seen[host].Running = false
		}
	}
	d.mu.Unlock()
	d.order(rig.Order{Verb: rig.Strike, Strike: strike})
	d.say("  fault %d: %s", strike.ID, d.describe(strike))
	return strike
}

func (d *director) markStruck(strike cast.Strike) {
	for _, name := range d.cast.Names(slices.Concat(strike.Hit, strike.From)) {
		d.round.struck[name] = true
	}
}

func (d *director) undo(strike cast.Strike) {
	d.faults.turn.Lock()
	defer d.faults.turn.Unlock()
	d.record.Write(history.Event{Kind: history.FaultEnded, FaultID: strike.ID})
	d.order(rig.Order{Verb: rig.Undo, Strike: strike})
	d.mu.Lock()
	defer d.mu.Unlock()
	d.strikes, d.relieved = d.strikes.Without(strike.ID), time.Now()
}

func (d *director) describe(strike cast.Strike) string {
	fault := strike.Fault
	text := fmt.Sprintf("%s %s", fault.Do, d.list(strike.Hit))
	if fault.From != "" {
		text += " from " + d.list(strike.From)
	}
	if fault.OneWay {
		text += " one way"
	}
	if fault.Do == scenario.Compete {
		text += fmt.Sprintf(" (%s, %s)", fault.Direction, fault.Congestion)
	}
	if fault.With != "" {
		text += fmt.Sprintf(" with %s", fault.With)
	}
	if fault.Do == scenario.Reroute {
		text += fmt.Sprintf(" by %g ms", fault.AddMs)
	}
	if fault.ForS > 0 {
		text += fmt.Sprintf(" for %g s", fault.ForS)
	}
	if fault.LosesDisk() {
		text += fmt.Sprintf(", back on an %s disk", fault.Disk)
	}
	return text
}
