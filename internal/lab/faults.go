package lab

import (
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
			d.faults.tasks.Go(func() { d.play(i) })
		}
	}
}

// awaitPlan schedules the faults that wait for a plan to be stored, if one is before the round ends.
func (d *director) awaitPlan(r *round) {
	holds := func(host int) bool { return d.own.HasPlanAfter(d.faults.ctx, host, r.step) }
	for over := false; !over && rig.Sleep(d.faults.ctx, 20*time.Millisecond); {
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
	rig.Poll(d.ctx, grace, func() bool { return d.faults.unfired.Load() == 0 })
	d.mu.Lock()
	d.faults.end()
	d.mu.Unlock()
	d.faults.tasks.Wait()
}

// play takes the scenario's fault number i from its moment to its end.
func (d *director) play(i int) {
	fault := d.Scenario.Faults[i]
	if !rig.Sleep(d.faults.ctx, scenario.Seconds(fault.AfterS)) {
		d.say("the run ended before faults[%d] could fire", i)
		return
	}
	strike := d.fire(i)
	d.faults.unfired.Add(-1)
	if fault.ForS > 0 {
		rig.Sleep(d.faults.ctx, scenario.Seconds(fault.ForS))
		d.undo(strike)
	}
}

// poison fires a round's poison faults before it opens, since the NaN must be in the hand-in. It returns who is hit.
func (d *director) poison(round int) (poisoned []int) {
	for i, fault := range d.Scenario.Faults {
		if fault.Round == round && fault.Do == scenario.Poison {
			poisoned = append(poisoned, d.fire(i).Hit...)
		}
	}
	return poisoned
}

func (d *director) fire(i int) cast.Strike {
	fault := d.Scenario.Faults[i]
	targets := d.survey(fault.Who, fault.From)
	random := rand.New(rand.NewPCG(d.Scenario.Seed, uint64(i)))

	d.faults.turn.Lock()
	defer d.faults.turn.Unlock()
	strike := cast.Strike{Fault: fault, Hit: d.cast.Pick(targets[0], d.sightings(), random)}
	if fault.From != "" {
		others := d.sightings()
		for _, host := range strike.Hit {
			others[host].Running = false
		}
		strike.From = d.cast.Pick(targets[1], others, random)
	}
	return d.strike(strike)
}

func (d *director) sightings() []cast.Sighting {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.seen)
}

// survey takes each who apart, and asks the swarm what is needed to resolve it.
func (d *director) survey(whos ...scenario.Who) (targets []scenario.Target) {
	for _, who := range whos {
		target, _ := d.Scenario.Target(who) // the scenario is valid, and an empty `from` is not used
		targets = append(targets, target)
		switch target.Kind {
		case scenario.TargetLargestOwner, scenario.TargetStage:
			d.surveyPeers()
		case scenario.TargetLeader:
			const election = 10 * time.Second
			rig.Poll(d.faults.ctx, election, d.surveyCoordinators)
		default:
		}
	}
	return targets
}

func (d *director) surveyPeers() {
	statuses := d.order(rig.Order{Verb: rig.Look})
	d.mu.Lock()
	defer d.mu.Unlock()
	for host := range d.seen {
		status, answered := statuses[host]
		d.seen[host].Share = status.Share
		if answered {
			d.seen[host].Stage = status.Stage
		}
	}
}

// surveyCoordinators reports whether one leads.
func (d *director) surveyCoordinators() bool {
	var asking sync.WaitGroup
	statuses := make([]rig.CoordinatorStatus, len(d.Scenario.CoordinatorSites))
	for _, host := range d.coordinatorsUnless(cast.Strikes.Paused) {
		asking.Go(func() { statuses[host], _ = d.own.CoordinatorStatus(d.ctx, host) }) // one that is silent does not lead
	}
	asking.Wait()
	d.mu.Lock()
	defer d.mu.Unlock()
	for host, status := range statuses {
		d.seen[host].Leading, d.seen[host].Connected = status.Leading, status.Peers
	}
	return slices.ContainsFunc(statuses, func(s rig.CoordinatorStatus) bool { return s.Leading })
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
	if strike.Fault.Do == scenario.Kill || strike.Fault.Do == scenario.Leave {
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
	if fault.ForS > 0 {
		text += fmt.Sprintf(" for %g s", fault.ForS)
	}
	if fault.Disk == scenario.DiskEmpty || fault.Disk == scenario.DiskOld {
		text += fmt.Sprintf(", back on an %s disk", fault.Disk)
	}
	return text
}

// churn kills peers at random times, and starts a spare of the same entry for each.
func (d *director) churn() {
	perS := d.Scenario.Churn.PercentPerMinute / 100 / 60 * float64(len(d.cast.JoiningAt(1)))
	spares := map[string][]int{}
	for _, host := range d.cast.Where(func(h cast.Host) bool { return h.Role == cast.Spare }) {
		spares[d.cast[host].Entry] = append(spares[d.cast[host].Entry], host)
	}
	random := rand.New(rand.NewPCG(d.Scenario.Seed, uint64(len(d.Scenario.Faults))))
	for next := time.Now(); perS > 0; {
		next = next.Add(scenario.Seconds(random.ExpFloat64() / perS))
		if !rig.Sleep(d.faults.ctx, time.Until(next)) {
			return
		}
		d.replaceOne(spares, rand.New(rand.NewPCG(random.Uint64(), 0)))
	}
}

func (d *director) replaceOne(spares map[string][]int, random *rand.Rand) {
	d.faults.turn.Lock()
	defer d.faults.turn.Unlock()
	seen := d.sightings()
	for i, host := range d.cast {
		seen[i].Running = seen[i].Running && len(spares[host.Entry]) > 0
	}
	hit := d.cast.Pick(scenario.Target{Kind: scenario.TargetAny}, seen, random)
	d.mu.Lock()
	fault := scenario.Fault{Round: int(d.round.step), Do: scenario.Kill, Who: "churn"}
	d.mu.Unlock()
	for _, victim := range d.strike(cast.Strike{Fault: fault, Hit: hit}).Hit {
		entry := d.cast[victim].Entry
		d.order(rig.Order{Verb: rig.Join, Hosts: spares[entry][:1], Invite: d.invite})
		spares[entry] = spares[entry][1:]
	}
}
